#include "run/launcher.hpp"

#include <sysexits.h>

#include <algorithm>
#include <csignal>
#include <map>
#include <set>

#include "os/cores.hpp"
#include "os/log.hpp"
#include "os/process_status.hpp"
#include "run/core_binding.hpp"
#include "run/job_settings.hpp"

namespace relay::tool {
namespace {

/// For a process to see for itself that it has nothing to wait for, and say so.
constexpr Duration time_to_leave = 3s;
/// For one that was named lost to wake, and learn of that, once the job has ended.
constexpr Duration time_to_wake = 10s;
/// Nothing happens as a process passes the pause limit.
constexpr Duration hang_poll = 1s;
/// From SIGTERM to SIGKILL, and for what the children leave running before it is spoken of.
constexpr Duration time_to_clean_up = 2s;
/// Processes that stop on one error end within this, and get one line that won't bury the error.
constexpr Duration time_to_gather_exits = 1s;
/// It grows with each try, so that ten outlast a shortage of over a minute.
constexpr Duration pause_after_failed_spawn = 2s;
/// A line names no more processes than this.
constexpr std::size_t most_named = 8;

/// A pod's name may come later. But if it is misspelt, node rank 0 learns only that nobody calls.
void warn_if_unknown(const bootstrap::RendezvousAddress& rendezvous) {
  try {
    rendezvous.resolve();
  } catch (const Error& error) {
    os::log(os::LogLevel::warn, error.what(), ". Node rank 0 waits for the others all the same");
  }
}

}  // namespace

Launcher::Launcher(RunOptions options)
    : options_(std::move(options)),
      cores_(os::allowed_cores()),
      signals_(poller_),
      agent_(poller_, agent_config(), Clock::now()),
      children_(options_.command, signals_) {}

int Launcher::run() {
  while (!agent_.placement() && !agent_.failure() && !ending_signal_) wait_and_step(never);
  if (!agent_.failure() && !ending_signal_) start_children();
  // The children start meanwhile, and can't enrol until the next step.
  if (!children_.is_empty()) leave_records();
  if (options_.is_joining && !children_.is_empty()) {
    os::write_log_line(concat(os::host_name(),
                              " has found the job, and applies for its next commit or regroup, "
                              "with those ranks of node rank ",
                              options_.node_rank, " that no other launcher has"));
  }
  show_progress();
  while (!children_.is_empty() || awaits_an_orphan()) {
    wait_and_step(std::min({dismissal_, report_due_, next_spawn_, Clock::now() + hang_poll}));
    if (children_.is_empty() || Clock::now() >= report_due_) report_exits();
    replace_the_dead();
    dismiss_stragglers(Clock::now());
  }
  progress_line_.reset();
  const Time ranks_ended = Clock::now();
  await_leftovers(ranks_ended + std::min(time_to_clean_up, options_.exit_timeout),
                  /*heeds_signals=*/false);
  const int code = exit_code();
  // The survivors may need this node's vote. One other node, which has had its time, is a quorum
  // by itself once this one has left.
  const bool may_go = is_dismissing_ && options_.node_count <= 2;
  for (bool has_said_so = false; agent_.is_needed() && !ending_signal_ && !may_go;) {
    if (agent_.is_a_bridge_without_members() && !std::exchange(has_said_so, true)) {
      os::write_log_line(concat(os::host_name(), " has no process left, but its launcher stays: ",
                                "other hosts reach each other only through it"));
    }
    wait_and_step(never);
  }
  // The job has not ended for a host that was drained, which may return.
  leave(code == 0 && !notice_.is_drained());
  if (code == 0 && notice_.is_drained())
    os::write_log_line(concat(os::host_name(), " has handed over, and the job goes on without it"));
  const bool has_killed = end_leftovers(ranks_ended + options_.exit_timeout);
  if (code != 0) return code;
  if (has_killed) return ending_signal_ ? 128 + *ending_signal_ : 1;
  // A program may have failed during the wait.
  return exit_code();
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
  options_.naming.apply_to(config.rendezvous);
  config.rendezvous.node.min_nodes = options_.min_nodes;
  config.rendezvous.node.settings = read_job_settings();
  if (options_.node_count > 1) config.rendezvous.node.rendezvous = options_.address.to_string();
  config.rendezvous.adopt_settings = adopt_job_settings;
  config.is_ending_with_zero = [this](pid_t pid) { return children_.is_ending_with_zero(pid); };
  config.serial_of_process = [this](pid_t pid) { return children_.serial_of_process(pid); };
  config.expects_replacement = [this] { return expects_replacement(); };
  config.rendezvous.node.is_joining = options_.is_joining;
  config.recovery_time = options_.recovery_time;
  config.own_port = options_.join_port;
  if (options_.node_rank == 0 && !options_.is_joining) {
    config.rendezvous_listener = options_.address.listen();
    warn_if_unknown(options_.address);
  }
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
    if (*signal == SIGTERM && !ending_signal_ && Signals::is_request_to_end(SIGTERM) &&
        notice_.take_sigterm(now))
      continue;
    if (*signal != SIGCHLD) pass_on(*signal);
  }
  if (has_exits) reap_children();
  children_.forget_empty_groups();
  agent_.step(now);
  if (!ending_signal_ && notice_.step(now)) pass_on(SIGTERM);
  if (agent_.failure() && !std::exchange(has_reported_failure_, true)) {
    os::write_log_line(agent_.failure()->message);
  }
}

void Launcher::pass_on(int signal) {
  children_.signal_all(signal);
  if (signal == SIGTSTP) {
    progress_line_.reset();
    ::raise(SIGSTOP);
    children_.signal_all(SIGCONT);
    show_progress();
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
  const auto bindings = choose_bindings(options_, placement, cores_);

  const int spare_count = std::min(options_.spare_count, placement.most_spares);
  if (spare_count < options_.spare_count) {
    os::write_log_line(concat("the job started without ", os::host_name(),
                              ", and has kept room for ", spare_count, " of its ",
                              options_.spare_count, " spares"));
  }
  for (int index = 0; index < options_.process_count + spare_count; ++index) {
    const int spare = index - options_.process_count;
    const bool is_spare = spare >= 0;
    Post post{
        .launch_rank = is_spare ? placement.first_spare_rank + spare : placement.first_rank + index,
        .node_key = node_keys[is_spare ? spare % shape.node_count() : shape.node_of(index)]};
    post.cores = bindings[index];
    spawn(post, is_spare || placement.is_late);
  }
}

void Launcher::show_progress() {
  if (options_.shows_progress && !children_.is_empty() && ProgressLine::is_possible())
    progress_line_.emplace();
}

void Launcher::leave_records() const {
  if (options_.node_rank >= options_.node_count) {
    options_.naming.record_added_host(options_.node_rank);
  } else if (options_.node_rank == 0 && !agent_.placement()->is_late) {
    options_.naming.record_new_job();
  }
}

void Launcher::spawn(const Post& post, bool is_applicant) {
  bootstrap::Ticket ticket = agent_.expect(post.launch_rank, post.node_key, is_applicant);
  if (!post.cores.empty()) ticket.pinned_cores = static_cast<int>(cores_.size());
  posts_.push_back(post);
  is_running_.push_back(false);
  children_.spawn(ticket, post.cores);
  is_running_.back() = true;
}

void Launcher::reap_children() {
  while (const auto exit = children_.reap()) {
    if (exit->serial == Exit::orphan) {
      note_orphans_exit(*exit);
      continue;
    }
    if (is_dismissing_) dismissed_.insert(exit->serial);
    agent_.note_exit(exit->serial, exit->describe());
    is_running_[exit->serial] = false;
    exits_.push_back(*exit);
    if (!is_dismissing_) {
      unreported_.push_back(*exit);
      report_due_ =
          std::min(report_due_, Clock::now() + (exit->signal == 0 ? time_to_gather_exits : 0s));
    }
    if ((exit->signal != 0 || has_starved_after_progress(exit->serial)) &&
        may_restart(exit->serial)) {
      kill_remains(*exit);
      to_replace_.push_back(exit->serial);
    }
  }
}

/// No wrapper is left to pass on the exit code of a program that has outlived its own.
void Launcher::note_orphans_exit(const Exit& exit) {
  if (exit.code == 0) return;
  for (int serial = 0; serial < std::ssize(posts_); ++serial) {
    if (agent_.program(serial).caller == exit.pid) failed_as_orphans_.insert(serial);
  }
}

/// If it was a wrapper, its program must not run on beside the replacement.
void Launcher::kill_remains(const Exit& exit) const {
  if (::kill(-exit.pid, 0) != 0) return;
  if (const std::vector<pid_t> remains = living_members_of(exit.pid); !remains.empty()) {
    os::write_log_line(concat("killing what rank ", posts_[exit.serial].launch_rank, " on ",
                              os::host_name(), " left running: ", describe(remains)));
  }
  ::kill(-exit.pid, SIGKILL);
}

void Launcher::report_exits() {
  report_due_ = never;
  std::map<std::string, std::vector<Rank>> ranks_by_cause;
  for (const Exit& exit : std::exchange(unreported_, {})) {
    const bool was_asked_for = exit.signal == ending_signal_;
    const bool was_not_needed = exit.signal == 0 && agent_.standing(exit.serial).is_applicant;
    if (exit.code == 0 || was_asked_for || was_not_needed || agent_.program(exit.serial).is_drained)
      continue;
    ranks_by_cause[exit.describe()].push_back(posts_[exit.serial].launch_rank);
  }
  for (auto& [cause, ranks] : ranks_by_cause) {
    std::ranges::sort(ranks);
    os::write_log_line(concat(list_named("rank", ranks), " on ", os::host_name(), ' ', cause));
  }
}

/// The successor of one that has starved before any progress would only cost the job a regroup.
bool Launcher::has_starved_after_progress(int serial) const {
  const Agent::Program program = agent_.program(serial);
  return program.has_starved && program.has_seen_progress;
}

/// The limit is for a rank that always dies, and not for a long job on bad machines.
int Launcher::fruitless_restarts(int serial) const {
  return agent_.program(serial).has_seen_progress ? 0 : posts_[serial].restarts;
}

bool Launcher::may_restart(int serial) const {
  return !ending_signal_ && !is_dismissing_ && !(agent_.has_notice() && agent_.drain().is_over()) &&
         !agent_.was_removed() && !agent_.program(serial).has_another_build &&
         fruitless_restarts(serial) < options_.max_restarts;
}

/// A regroup waits for it. See journal/130-whom-a-regroup-waits-for.md.
bool Launcher::expects_replacement() const {
  if (options_.max_restarts == 0) return false;
  for (int serial = 0; serial < std::ssize(posts_); ++serial) {
    if (!is_running_[serial]) continue;
    const Agent::Program program = agent_.program(serial);
    const bool is_starting = !program.has_joined && agent_.standing(serial).is_applicant;
    // The kernel may take seconds to free a large process, and only then says how it died.
    const bool is_dying = program.has_joined && !program.is_present && !program.has_chosen_to_end;
    if (is_starting || ((is_dying || has_starved_after_progress(serial)) && may_restart(serial)))
      return true;
  }
  return !to_replace_.empty();
}

void Launcher::replace_the_dead() {
  if (Clock::now() >= next_spawn_) {
    next_spawn_ = never;
    for (const int serial : std::exchange(not_spawned_, {})) {
      if (may_restart(serial)) to_replace_.push_back(serial);
    }
  }
  if (to_replace_.empty() || !agent_.roster()) return;
  const bool may_job_go_on = !ending_signal_ && (options_.node_count > 1 || has_running_member());
  for (const int serial : std::exchange(to_replace_, {})) {
    if (!may_job_go_on) break;
    // A spare that lets NotAdmitted escape dies of SIGABRT, and so would each of its successors.
    if (agent_.standing(serial).is_applicant && !agent_.has_members_left()) continue;
    Post post = posts_[serial];
    post.restarts = fruitless_restarts(serial) + 1;
    os::write_log_line(concat("restarting rank ", post.launch_rank, " (", post.restarts, " of ",
                              options_.max_restarts, " times)"));
    try {
      spawn(post, /*is_applicant=*/true);
    } catch (const Error& error) {
      // The survivors can do without it meanwhile. The next try counts as another restart.
      os::write_log_line(error.what());
      not_spawned_.push_back(static_cast<int>(posts_.size()) - 1);
      next_spawn_ = std::min(next_spawn_, Clock::now() + post.restarts * pause_after_failed_spawn);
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
  if (agent_.is_regroup_overdue(Clock::now())) return false;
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
    signal_stragglers(is_dismissing_ ? SIGKILL : SIGTERM);
    signal_stragglers(SIGCONT);
    is_dismissing_ = true;
    dismissal_ = now + time_to_clean_up;
  } else if (notice_.is_drained()) {
    // Its spares get less time than its members had.
    dismissal_ = std::min(dismissal_, now + patience->time);
  }
}

/// A wrapper such as `timeout` takes its program out of the rank's process group.
void Launcher::signal_stragglers(int signal) const {
  children_.signal_all(signal);
  for (int serial = 0; serial < std::ssize(posts_); ++serial) {
    const Agent::Program program = agent_.program(serial);
    if (program.is_present && program.caller > 0 && !children_.is_in_a_group(program.caller))
      ::kill(program.caller, signal);
  }
}

/// Nothing while the children have a job to do, or are the first of this launcher to apply.
std::optional<Launcher::Patience> Launcher::patience_with_stragglers() const {
  if (is_dismissing_) return Patience{time_to_clean_up, "SIGTERM was not enough"};
  if (agent_.failure()) return Patience{time_to_leave, "the job did not start"};
  if (notice_.is_drained() && has_running_member()) {
    return Patience{
        options_.exit_timeout,
        "this host has handed over. If its ranks need longer to end, raise --exit-timeout"};
  }
  if (notice_.is_drained())
    return Patience{time_to_leave, "this host has handed over, and is leaving"};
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

/// The last of them to end is a child by then, so its end wakes the poller.
void Launcher::await_leftovers(Time limit, bool heeds_signals) {
  while (Clock::now() < limit && !(heeds_signals && ending_signal_) &&
         children_.leftovers().exist())
    wait_and_step(limit);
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

/// Gives them until `limit`, or a signal. Returns whether it had to kill any.
bool Launcher::end_leftovers(Time limit) {
  const Leftovers& leftovers = children_.leftovers();
  reap_children();
  if (!leftovers.exist()) return false;
  if (Clock::now() < limit && !ending_signal_) {
    os::write_log_line(concat("the ranks on ", os::host_name(), " have ended. Waiting for ",
                              describe(leftovers.list()), ", for up to ",
                              to_seconds(options_.exit_timeout), " s"));
    await_leftovers(limit, /*heeds_signals=*/true);
    if (!leftovers.exist()) return false;
  }
  os::write_log_line(concat("the job is not complete: killing what the ranks on ", os::host_name(),
                            " left running: ", describe(leftovers.list()),
                            ". A script must end what it starts, or wait for it. For what only "
                            "needs more time, raise --exit-timeout"));
  // One may be another user's, or be stuck in the kernel.
  const Time last_try = Clock::now() + time_to_clean_up;
  while (leftovers.exist() && Clock::now() < last_try) {
    leftovers.kill_orphans();
    wait_and_step(Clock::now() + 5ms);
  }
  if (leftovers.exist()) os::write_log_line("could not end " + describe(leftovers.list()));
  return true;
}

/// Such as "sort (process 312 of rank 0), gzip (process 313) and 6 more".
std::string Launcher::describe(const std::vector<pid_t>& processes) const {
  if (processes.empty()) return "a process that /proc does not show";
  const std::size_t named = std::min(processes.size(), most_named);
  std::string text;
  for (std::size_t index = 0; index < named; ++index) {
    const pid_t pid = processes[index];
    const std::optional<int> serial = children_.serial_of_process(pid);
    text += concat(index > 0 ? ", " : "", os::program_of(pid), " (process ", pid,
                   serial ? concat(" of rank ", posts_[*serial].launch_rank) : "", ')');
  }
  return named < processes.size() ? concat(text, " and ", processes.size() - named, " more") : text;
}

int Launcher::exit_code() const {
  bool has_had_member = false;
  for (const Exit& exit : exits_) {
    if (agent_.standing(exit.serial).is_applicant) continue;
    has_had_member = true;
    if (owes_a_result(exit)) return EX_TEMPFAIL;
    if (has_ended_well(exit) || has_any_worked_after(agent_.standing(exit.serial).generation))
      continue;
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

/// The one exit code of a drained program that counts: whoever reads its output gets too little.
bool Launcher::owes_a_result(const Exit& exit) const {
  const Agent::Program program = agent_.program(exit.serial);
  return program.is_drained && (exit.code == EX_TEMPFAIL || program.exit_code == EX_TEMPFAIL);
}

bool Launcher::has_ended_well(const Exit& exit) const {
  // Its program was told of a failure, so that it would not take its part for the result.
  if (agent_.program(exit.serial).is_drained) return !dismissed_.contains(exit.serial);
  return exit.code == 0 && shortcoming_of(exit) == nullptr;
}

/// What an exit code of 0 would hide, or null. The code may be that of a wrapper, or of a pipe's
/// last command.
const char* Launcher::shortcoming_of(const Exit& exit) const {
  const Agent::Program program = agent_.program(exit.serial);
  if (!program.has_joined) {
    return program.has_called_in_vain
               ? "its program could not join"
               : "it ended before it had joined. A wrapper must wait for its program. Start one "
                 "that does not call Job::join(), as with --help, without `relay run`";
  }
  if (agent_.has_notice() && agent_.drain().was_sent_away())
    return "this host had to hand over and leave, since its program may not fit the job";
  if (agent_.standing(exit.serial).has_failed) return "it had been told of a failure";
  if (program.has_unfinished_epoch) return "its program did not finish an epoch that it began";
  if (program.has_left_work_undone)
    return "its program left after a failure or within an epoch, and no process went on";
  if (!has_any_worked_after(program.generation_after_loss - 1))
    return "its program regrouped after a loss, and then finished no epoch or left its phases "
           "undone";
  if (program.process_id != exit.pid && !program.has_chosen_to_end)
    return "that was a wrapper, and its program neither left the job nor called exit()";
  if (program.has_called_in_vain)
    return "a second program in it could not join. Give each its own `relay run`";
  if (failed_as_orphans_.contains(exit.serial))
    return "that was a wrapper, and its program outlived it and then failed";
  if (program.process_id != exit.pid && program.exit_code != 0) {
    return "that was a wrapper or a pipe, and its program's exit code was not 0. A program that "
           "has finished must exit with 0";
  }
  if (dismissed_.contains(exit.serial)) return "the launcher had to end it";
  return nullptr;
}

/// That makes up for the generation's losses. Those that went on answer for themselves.
bool Launcher::has_any_worked_after(int generation) const {
  for (int serial = 0; serial < std::ssize(posts_); ++serial) {
    if (agent_.program(serial).working_generation > generation) return true;
  }
  return false;
}

}  // namespace relay::tool
