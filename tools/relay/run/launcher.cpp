#include "run/launcher.hpp"

#include <algorithm>
#include <csignal>
#include <map>
#include <set>

#include "os/cores.hpp"
#include "os/log.hpp"
#include "os/process_status.hpp"

namespace relay::tool {
namespace {

/// For a process to see for itself that it has nothing to wait for, and say so.
constexpr Duration time_to_leave = 3s;
/// For one that was named lost to wake, and learn of that, once the job has ended.
constexpr Duration time_to_wake = 10s;
/// Nothing happens as a process passes the pause limit.
constexpr Duration hang_poll = 1s;
/// From SIGTERM to SIGKILL, and for what the children leave running.
constexpr Duration time_to_clean_up = 2s;
/// Processes that stop on one error end within this, and get one line that won't bury the error.
constexpr Duration time_to_gather_exits = 1s;
/// For what may have a program's output. A filter can hang, and the launcher must end.
constexpr Duration time_to_filter = 30s;
/// For what sleeps. Only time tells a monitor from a fork or a helper that has yet to do its work.
constexpr Duration time_to_begin_work = 10s;
/// A rank's helpers are at work until they were asleep this many times more often than awake.
constexpr int looks_asleep = 5;
/// Each look goes through all of /proc.
constexpr Duration leftover_poll = 200ms;

}  // namespace

Launcher::Launcher(RunOptions options)
    : options_(std::move(options)),
      cores_(os::allowed_cores()),
      history_(options_),
      signals_(poller_),
      agent_(poller_, agent_config(), Clock::now()),
      children_(options_.command, signals_) {}

int Launcher::run() {
  while (!agent_.placement() && !agent_.failure() && !ending_signal_) wait_and_step(never);
  if (agent_.placement()) {
    history_.note_placement(agent_.placement()->run_id);
  } else if (ending_signal_ == SIGINT) {
    history_.note_false_start();
  }
  if (!agent_.failure() && !ending_signal_) start_children();
  while (!children_.is_empty() || awaits_an_orphan()) {
    wait_and_step(std::min({dismissal_, report_due_, Clock::now() + hang_poll}));
    if (children_.is_empty() || Clock::now() >= report_due_) report_exits();
    replace_the_dead();
    dismiss_stragglers(Clock::now());
  }
  let_descendants_finish();
  const int code = exit_code();
  // The survivors may need this node's vote. One other node, which has had its time, is a quorum
  // by itself once this one has left.
  const bool may_go = is_dismissing_ && options_.node_count <= 2;
  while (agent_.is_needed() && !ending_signal_ && !may_go) wait_and_step(never);
  leave(code == 0);
  if (code == 0 && !await_programs()) return 128 + *ending_signal_;
  const std::vector<Leftover> unfinished = code == 0 ? await_helpers() : std::vector<Leftover>{};
  // They may keep a filter's input from ending.
  kill_leftovers(unfinished);
  await_filters();
  const bool is_whole = give_up_on_leftovers(unfinished, code != 0);
  if (code != 0 || is_whole) return code;
  return ending_signal_ ? 128 + *ending_signal_ : 1;
}

Agent::Config Launcher::agent_config() {
  Agent::Config config{.rendezvous = {.address = options_.address,
                                      .secret = options_.secret,
                                      .node = {.node_rank = options_.node_rank,
                                               .node_count = options_.node_count,
                                               .process_count = options_.process_count,
                                               .spare_count = options_.spare_count,
                                               .host = os::host_name(),
                                               .cores_key = os::cores_key()},
                                      .startup_timeout = [this](int job_size) {
                                        return startup_timeout(job_size);
                                      }}};
  config.rendezvous.node.identity = bootstrap::JobIdentity::of(options_.command);
  config.rendezvous.node.rendezvous = options_.address.to_string();
  config.rendezvous.node.turn = history_.turn();
  config.on_enrolled = [this](int serial) { take_census(serial); };
  config.is_ending_with_zero = [this](pid_t pid) { return children_.is_ending_with_zero(pid); };
  config.serial_of_process = [this](pid_t pid) { return children_.identify_caller(pid); };
  if (options_.node_rank == 0) config.rendezvous_listener = options_.address.listen();
  return config;
}

Duration Launcher::startup_timeout(int job_size) const {
  return options_.startup_timeout + job_size * options_.startup_timeout_per_process;
}

void Launcher::wait_and_step(Time limit) {
  poller_.wait_until(std::min(limit, agent_.deadline()));
  // A pause may have followed the wait, and a step must see all that happened before `now`.
  const Time now = Clock::now();
  poller_.wait(0s);
  bool has_exits = false;
  while (const auto signal = signals_.take()) {
    has_exits |= *signal == SIGCHLD;
    if (*signal != SIGCHLD) pass_on(*signal);
  }
  if (has_exits) reap_children();
  children_.forget_empty_groups();
  agent_.step(now);
  if (agent_.failure() && !std::exchange(has_reported_failure_, true)) {
    os::write_log_line(agent_.failure()->message);
  }
}

void Launcher::pass_on(int signal) {
  children_.signal_all(signal);
  if (signal == SIGTSTP) {
    ::raise(SIGSTOP);
    children_.signal_all(SIGCONT);
  } else if (Signals::is_request_to_end(signal)) {
    ending_signal_ = signal;
    // A stopped child would hold the signal, and the launcher with it, for ever.
    children_.signal_all(SIGCONT);
  }
}

void Launcher::start_children() {
  const bootstrap::Placement& placement = *agent_.placement();
  const Shape shape = Shape::even(options_.process_count, options_.emulated_nodes);
  std::vector<std::uint64_t> node_keys(options_.emulated_nodes);
  std::ranges::generate(node_keys, random_number);
  // With a core for each and none to spare, moving a process can only put it beside another.
  const bool fills_the_cores = options_.process_count == std::ssize(cores_) &&
                               placement.core_sharers == options_.process_count;
  const bool pins = options_.pin.value_or(fills_the_cores);

  for (int index = 0; index < options_.process_count + options_.spare_count; ++index) {
    const int spare = index - options_.process_count;
    const bool is_spare = spare >= 0;
    Post post{
        .launch_rank = is_spare ? placement.first_spare_rank + spare : placement.first_rank + index,
        .node_key = node_keys[is_spare ? spare % shape.node_count() : shape.node_of(index)]};
    if (pins) post.core = cores_[(placement.earlier_core_sharers + index) % cores_.size()];
    spawn(post, is_spare || placement.is_late);
  }
}

void Launcher::spawn(const Post& post, bool is_applicant) {
  bootstrap::Ticket ticket = agent_.expect(post.launch_rank, post.node_key, is_applicant);
  if (post.core) ticket.pinned_cores = static_cast<int>(cores_.size());
  posts_.push_back(post);
  is_running_.push_back(false);
  is_counted_.push_back(false);
  children_.spawn(ticket, post.core);
  is_running_.back() = true;
}

/// One look through /proc serves all that have enrolled.
void Launcher::take_census(int serial) {
  if (is_counted_[serial]) return;
  std::vector<int> serials;
  for (int each = 0; each < std::ssize(posts_); ++each) {
    if (is_counted_[each] || !agent_.program(each).has_joined) continue;
    is_counted_[each] = true;
    serials.push_back(each);
  }
  children_.take_census(serials);
}

void Launcher::reap_children() {
  while (const auto exit = children_.reap()) {
    agent_.note_exit(exit->serial, exit->describe());
    is_running_[exit->serial] = false;
    exits_.push_back(*exit);
    if (!is_dismissing_) {
      unreported_.push_back(*exit);
      report_due_ =
          std::min(report_due_, Clock::now() + (exit->signal == 0 ? time_to_gather_exits : 0s));
    }
    const bool is_job_ending = ending_signal_ || is_dismissing_;
    if (exit->signal != 0 && !is_job_ending &&
        posts_[exit->serial].restarts < options_.max_restarts) {
      // If it was a wrapper, its program must not run on beside the replacement.
      report_killing(children_.kill_remains(*exit));
      to_replace_.push_back(exit->serial);
    }
  }
}

void Launcher::report_exits() {
  report_due_ = never;
  std::map<std::string, std::vector<Rank>> ranks_by_cause;
  for (const Exit& exit : std::exchange(unreported_, {})) {
    const bool was_asked_for = exit.signal == ending_signal_;
    const bool was_not_needed = exit.signal == 0 && agent_.standing(exit.serial).is_applicant;
    if (exit.code == 0 || was_asked_for || was_not_needed) continue;
    ranks_by_cause[exit.describe()].push_back(posts_[exit.serial].launch_rank);
  }
  for (auto& [cause, ranks] : ranks_by_cause) {
    std::ranges::sort(ranks);
    os::write_log_line(concat(list_named("rank", ranks), " on ", os::host_name(), ' ', cause));
  }
}

void Launcher::replace_the_dead() {
  if (to_replace_.empty() || !agent_.roster()) return;
  const bool may_job_go_on = !ending_signal_ && (options_.node_count > 1 || has_running_member());
  for (const int serial : std::exchange(to_replace_, {})) {
    if (!may_job_go_on) break;
    // A spare that lets NotAdmitted escape dies of SIGABRT, and so would each of its successors.
    if (agent_.standing(serial).is_applicant && !agent_.has_members_left()) continue;
    Post post = posts_[serial];
    ++post.restarts;
    os::write_log_line(concat("restarting rank ", post.launch_rank, " (", post.restarts, " of ",
                              options_.max_restarts, " times)"));
    try {
      spawn(post, /*is_applicant=*/true);
    } catch (const Error& error) {
      // The survivors can do without it.
      os::write_log_line(error.what());
    }
    dismissal_ = never;
  }
}

bool Launcher::has_running_member() const {
  for (int serial = 0; serial < std::ssize(posts_); ++serial) {
    if (is_running_[serial] && !agent_.standing(serial).is_applicant && !is_hung(serial))
      return true;
  }
  return awaits_an_orphan();
}

bool Launcher::has_hung_child() const {
  for (int serial = 0; serial < std::ssize(posts_); ++serial) {
    if (is_running_[serial] && is_hung(serial)) return true;
  }
  return false;
}

bool Launcher::has_abandoned_child() const {
  for (int serial = 0; serial < std::ssize(posts_); ++serial) {
    if (is_running_[serial] && agent_.is_abandoned(serial, Clock::now())) return true;
  }
  return false;
}

/// A member whose wrapper has exited with 0 and left it at work.
bool Launcher::awaits_an_orphan() const {
  return !ending_signal_ && !is_dismissing_ &&
         std::ranges::any_of(exits_, [this](const Exit& exit) {
           return exit.code == 0 && agent_.program(exit.serial).is_present &&
                  !agent_.standing(exit.serial).is_applicant && !is_hung(exit.serial);
         });
}

/// Whether a replacement or a spare has applied, and the job still has a member that could admit
/// it.
bool Launcher::may_yet_be_admitted() const {
  if (ending_signal_) return false;
  // If all survivors hang, none waits for another, and so none is named.
  if (agent_.is_regroup_overdue(Clock::now() - options_.recovery_time)) return false;
  for (int serial = 0; serial < std::ssize(posts_); ++serial) {
    if (is_running_[serial] && agent_.program(serial).is_present)
      return agent_.has_members_left() && !agent_.have_all_gone();
  }
  return false;
}

void Launcher::dismiss_stragglers(Time now) {
  const auto patience = patience_with_stragglers();
  if (!patience) {
    dismissal_ = never;
  } else if (dismissal_ == never) {
    dismissal_ = now + patience->time;
  } else if (now >= dismissal_) {
    report_dismissal(*patience);
    children_.signal_all(is_dismissing_ ? SIGKILL : SIGTERM);
    children_.signal_all(SIGCONT);
    is_dismissing_ = true;
    dismissal_ = now + time_to_clean_up;
  }
}

/// Nothing while the children have a job to do, or are the first of this launcher to apply.
std::optional<Launcher::Patience> Launcher::patience_with_stragglers() const {
  if (is_dismissing_) return Patience{time_to_clean_up, "SIGTERM was not enough"};
  if (agent_.failure()) return Patience{time_to_leave, "the job did not start"};
  if (has_running_member()) return std::nullopt;
  const auto last_member = std::find_if(exits_.rbegin(), exits_.rend(), [this](const Exit& exit) {
    return !agent_.standing(exit.serial).is_applicant;
  });
  if (has_hung_child()) {
    // While the job runs elsewhere it may need this node's vote. An abandoned child is itself a
    // member, and the vote outlasts it as it does any that crashes.
    if (options_.node_count > 1 && agent_.has_members_left() && !has_abandoned_child())
      return std::nullopt;
    return Patience{
        .time = time_to_wake,
        .reason = "the job has ended, and a process that it named lost or left behind still hangs",
        .is_routine_for_spares = true};
  }
  if (last_member == exits_.rend()) return std::nullopt;
  const bool has_left_well = has_ended_well(*last_member);
  // A pause elsewhere may put off the regroup for any time.
  if (options_.node_count > 1 && may_yet_be_admitted()) return std::nullopt;
  if (options_.node_count == 1 || has_left_well) {
    return Patience{.time = time_to_leave,
                    .reason = "the job has ended here, and no replacement or spare is needed",
                    .is_routine_for_spares = has_left_well};
  }
  // A replacement may still be starting, or have yet to learn that the job has ended.
  return Patience{
      startup_timeout(agent_.placement()->job_size) + options_.recovery_time,
      "only replacements or spares are left here, and the job has admitted none. See the other "
      "hosts' logs for whether it still runs; a longer --startup-timeout gives it more time"};
}

void Launcher::report_dismissal(const Patience& patience) const {
  std::vector<Rank> ranks;
  for (int serial = 0; serial < std::ssize(posts_); ++serial) {
    const Rank rank = posts_[serial].launch_rank;
    const bool is_routine = patience.is_routine_for_spares && rank >= agent_.placement()->job_size;
    if (is_running_[serial] && !is_routine) ranks.push_back(rank);
  }
  if (ranks.empty()) return;
  std::ranges::sort(ranks);
  os::write_log_line(concat("sending ", is_dismissing_ ? "SIGKILL" : "SIGTERM", " to ",
                            list_named("rank", ranks), " on ", os::host_name(), " after ",
                            to_seconds(patience.time), " s: ", patience.reason));
}

/// A wrapper's program or a filter on its output may still be finishing. The poller reports
/// neither.
void Launcher::let_descendants_finish() {
  const Time limit = Clock::now() + time_to_clean_up;
  while (Clock::now() < limit && children_.has_descendants()) wait_and_step(Clock::now() + 5ms);
}

/// The other launchers may not have heard the last word yet, which the poller does not report.
void Launcher::leave(bool ended_well) {
  const Time limit = Clock::now() + time_to_clean_up;
  agent_.leave(ended_well, Clock::now());
  while (Clock::now() < limit ? !agent_.has_left() || !agent_.is_flushed()
                              : !agent_.has_left() && !ending_signal_) {
    wait_and_step(Clock::now() + 5ms);
  }
}

/// One that has left the job and outlives its wrapper may have yet to write its output, and would
/// die with the launcher. Returns false if a signal ends the wait.
bool Launcher::await_programs() {
  for (const Exit& exit : exits_) {
    const pid_t program = agent_.program(exit.serial).caller;
    const Rank rank = posts_[exit.serial].launch_rank;
    // The variable tells it from a stranger that has got its id since.
    const auto is_running = [&] {
      return children_.has_descendants(exit.serial) && !os::has_ended(program) &&
             os::was_started_with(program, concat("RELAY_RANK=", rank));
    };
    if (program == 0 || program == exit.pid || !has_ended_well(exit) || is_forgiven(exit.serial) ||
        agent_.standing(exit.serial).is_applicant || !is_running())
      continue;
    os::write_log_line(concat("waiting for the program of rank ", rank, " on ", os::host_name(),
                              ", which has left the job and outlives its wrapper"));
    while (is_running()) {
      if (ending_signal_) return false;
      wait_and_step(Clock::now() + leftover_poll);
    }
  }
  return true;
}

/// Anything may have been given the output, through a file or a socket or by fork(). Returns those
/// that it could not wait for, and that were not seen to be idle.
std::vector<Leftover> Launcher::await_helpers() {
  const Time start = Clock::now();
  // By serial. Once it is zero after the time to begin, it stays so.
  std::map<int, int> wakefulness;
  for (bool has_said_so = false;; has_said_so = true) {
    const bool may_begin = Clock::now() < start + time_to_begin_work;
    std::vector<Leftover> helpers = children_.leftovers();
    // One that has ended meanwhile must not pass for asleep.
    std::set<pid_t> at_work;
    std::erase_if(helpers, [&](const Leftover& each) {
      if (!is_at_work(each)) return os::has_ended(each.pid);
      at_work.insert(each.pid);
      return false;
    });
    // One that keeps forking and ending slips through that look. The next stops a group, which
    // wakes its sleepers, so it is only for those that seem to have nothing left to do.
    std::set<int> seen;
    for (const Leftover& each : helpers) {
      if (each.program != "sleep") seen.insert(each.serial);
    }
    std::ranges::copy(children_.all_leftovers(seen), std::back_inserter(helpers));
    // Whatever comes after a `sleep` is up to its script, which is a leftover too.
    std::erase_if(helpers, [&](const Leftover& each) {
      return each.role == Role::receiver || each.program == "sleep" ||
             !agent_.program(each.serial).has_joined || is_forgiven(each.serial);
    });
    std::map<int, bool> is_awake;
    for (const Leftover& helper : helpers)
      is_awake[helper.serial] |= !seen.contains(helper.serial) || at_work.contains(helper.pid);
    for (const auto& [serial, awake] : is_awake) {
      int& level = wakefulness[serial];
      if (may_begin || level > 0) level = std::clamp(level + (awake ? 1 : -1), 0, looks_asleep);
    }
    std::erase_if(helpers, [&](const Leftover& each) {
      return !may_begin && wakefulness[each.serial] == 0 && !each.may_hold_output;
    });
    if (helpers.empty() || ending_signal_ || Clock::now() >= start + time_to_filter) return helpers;
    if (!has_said_so) {
      os::write_log_line(concat("the ranks on ", os::host_name(), " have ended. Waiting for ",
                                describe(helpers), ", for ", to_seconds(time_to_begin_work),
                                " s if idle. A script that ends its monitors saves that time"));
    }
    const Time next_look = Clock::now() + leftover_poll;
    while (Clock::now() < next_look) wait_and_step(next_look);
  }
}

/// As a shell waits for a pipeline: sort or a compressor may do most of its work only now.
void Launcher::await_filters() {
  const Time limit = Clock::now() + time_to_filter;
  const auto those_in = [](Role role, std::vector<Leftover> leftovers) {
    std::erase_if(leftovers, [&](const Leftover& leftover) { return leftover.role != role; });
    return leftovers;
  };
  // A monitor that shares a rank's output would keep a filter's input from ending.
  const std::vector<Leftover> first = children_.leftovers();
  if (!those_in(Role::receiver, first).empty()) kill_leftovers(those_in(Role::bystander, first));

  bool has_said_so = false;
  // One look may fall between a filter's end and the moment that the next one's input closes.
  for (int looks_in_vain = 0; looks_in_vain < 2 && !ending_signal_;) {
    if (Clock::now() >= limit) return;
    std::vector<Leftover> filters = those_in(Role::receiver, children_.leftovers());
    // One that keeps forking and ending slips through that look.
    if (filters.empty()) filters = those_in(Role::receiver, children_.all_leftovers());
    if (!filters.empty() && !std::exchange(has_said_so, true)) {
      os::write_log_line(concat("the ranks on ", os::host_name(), " have ended. Waiting for ",
                                describe(filters), " to finish with their output, for up to ",
                                to_seconds(time_to_filter), " s"));
    }
    looks_in_vain = filters.empty() ? looks_in_vain + 1 : 0;
    const Time next_look = Clock::now() + leftover_poll;
    while (Clock::now() < next_look && (!filters.empty() || children_.has_descendants()))
      wait_and_step(next_look);
  }
  // What came after a filter in its script gets the usual time.
  if (has_said_so) let_descendants_finish();
}

/// Returns whether the job is whole without them.
bool Launcher::give_up_on_leftovers(const std::vector<Leftover>& unfinished, bool has_failed) {
  const auto complain = [&](int serial, const std::string& what) {
    os::write_log_line(concat("the job is not complete: rank ", posts_[serial].launch_rank,
                              " left ", what,
                              ". A script must wait for what it starts, or end it"));
    return false;
  };
  // It may be the program itself, in any process group. That may even have failed since.
  const auto came_too_late = [&](int serial) {
    return !has_failed &&
           (children_.has_tried_to_join(serial) || agent_.program(serial).has_called_in_vain);
  };
  std::optional<int> late;
  for (int serial = 0; serial < std::ssize(posts_) && !late; ++serial) {
    if ((children_.has_descendants(serial) || came_too_late(serial)) &&
        !agent_.program(serial).has_joined && !agent_.standing(serial).is_applicant &&
        !is_forgiven(serial))
      late = serial;
  }
  std::vector<Leftover> tied;
  std::vector<Leftover> holders = unfinished;
  for (const Leftover& leftover : children_.all_leftovers()) {
    if (!leftover.has_strayed) tied.push_back(leftover);
    if (leftover.may_hold_output && !is_forgiven(leftover.serial)) holders.push_back(leftover);
  }
  kill_leftovers(tied);
  if (late) return complain(*late, "a process running before it had joined");
  if (!has_failed && children_.has_detached_program()) {
    os::write_log_line(
        concat("the job is not complete: a rank on ", os::host_name(),
               " detached a process before it had joined. A script must wait for what it starts"));
    return false;
  }
  for (const Exit& exit : exits_) {
    const Agent::Program program = agent_.program(exit.serial);
    if (!has_failed && program.has_joined && program.process_id != exit.pid &&
        program.has_called_in_vain && !agent_.standing(exit.serial).is_applicant &&
        !is_forgiven(exit.serial))
      return complain(exit.serial, "a second program running, which could not join");
  }
  if (holders.empty()) return true;
  return complain(holders.front().serial,
                  describe({holders.front()}) + " running, which may have held its output");
}

void Launcher::kill_leftovers(const std::vector<Leftover>& leftovers) const {
  report_killing(leftovers);
  for (const Leftover& leftover : leftovers) ::kill(leftover.pid, SIGKILL);
}

void Launcher::report_killing(const std::vector<Leftover>& leftovers) const {
  if (leftovers.empty()) return;
  std::set<Rank> ranks;
  for (const Leftover& leftover : leftovers) ranks.insert(posts_[leftover.serial].launch_rank);
  os::write_log_line(concat("killing what ",
                            list_named("rank", std::vector(ranks.begin(), ranks.end())), " on ",
                            os::host_name(), " left running: ", describe(leftovers)));
}

int Launcher::exit_code() const {
  bool has_had_member = false;
  for (const Exit& exit : exits_) {
    if (agent_.standing(exit.serial).is_applicant) continue;
    has_had_member = true;
    if (has_ended_well(exit) || is_forgiven(exit.serial)) continue;
    if (exit.code != 0) return exit.code;
    os::write_log_line(concat("the job failed, although rank ", posts_[exit.serial].launch_rank,
                              " exited with code 0: ", shortcoming_of(exit)));
    return 1;
  }
  if (agent_.failure()) return 1;
  if (has_had_member) return 0;
  if (ending_signal_) return 128 + *ending_signal_;
  os::write_log_line("the job was already running, and admitted none of this launcher's processes");
  return 1;
}

bool Launcher::has_ended_well(const Exit& exit) const {
  return exit.code == 0 && shortcoming_of(exit) == nullptr;
}

/// What an exit code of 0 would hide, or null. The code may be that of a wrapper, or of a pipe's
/// last command.
const char* Launcher::shortcoming_of(const Exit& exit) const {
  const Agent::Program program = agent_.program(exit.serial);
  if (!program.has_joined) {
    const bool has_tried = program.has_called_in_vain || children_.has_tried_to_join(exit.serial);
    return has_tried ? "its program could not join" : nullptr;
  }
  if (agent_.standing(exit.serial).has_failed) return "it had been told of a failure";
  if (program.has_unfinished_epoch) return "its program did not finish an epoch that it began";
  if (program.process_id != exit.pid && !program.has_chosen_to_end)
    return "that was a wrapper, and its program neither left the job nor called exit()";
  if (program.process_id != exit.pid && program.has_called_in_vain)
    return "that was a wrapper, and a second program in it could not join. Give each its own "
           "`relay run`";
  return nullptr;
}

/// The job went on here without it. Those that went on answer for themselves.
bool Launcher::is_forgiven(int serial) const {
  const int generation = agent_.standing(serial).generation;
  for (int other = 0; other < std::ssize(posts_); ++other) {
    if (agent_.standing(other).generation > generation) return true;
  }
  return false;
}

}  // namespace relay::tool
