#include "job/process.hpp"

#include <unistd.h>

#include "bootstrap/late_files.hpp"
#include "bootstrap/listening.hpp"
#include "job/exit_witness.hpp"
#include "os/environment.hpp"
#include "os/lack.hpp"
#include "os/log.hpp"
#include "os/text.hpp"

namespace relay {
namespace {

/// Runs before any member opens a descriptor.
int prepare_this_process() {
  os::reserve_standard_streams();
  Observer::prepare();
  return ::getpid();
}

}  // namespace

Process::Process(const JobOptions& options, const std::optional<Group>& group)
    : options_(options),
      timeouts_(bootstrap::timeouts_from(options)),
      process_id_(prepare_this_process()),
      agent_(options, group),
      waiter_(doorbell_, ledger_memory_->header().attendance, agent_.crowding()) {}

Process::~Process() {
  if (is_inherited()) static_cast<void>(control_.release());
  leave({.is_implicit = true});
}

void Process::show_life() {
  if (!is_inherited()) ledger_memory_->header().attendance.last_call.store(Clock::now());
}

bool Process::is_inherited() const {
  return ::getpid() != process_id_;
}

std::shared_ptr<Generation> Process::join() {
  auto generation = await_admission(enrol());
  first_generation_ = generation->roster.generation;
  if (first_generation_ > 0) bootstrap::note_late_arrival();
  pause_limit_ = pause_limit_from(generation->roster.pause_limit_ms());
  if (pause_limit_) detail::OwnWork::watch();
  if (timeouts_.pause_limit && (!pause_limit_ || *pause_limit_ > *timeouts_.pause_limit + 1ms)) {
    os::log(os::LogLevel::warn, "rank ", generation->self,
            " asks for a shorter pause limit than the job began with, and does not get it");
  }
  return generation;
}

bootstrap::Enrolled Process::enrol() {
  const std::uint64_t incarnation = random_number();
  std::vector<os::Socket> listeners;
  const os::Address suggested = os::Address::resolve(agent_.suggested_ip(), 0);
  const auto chosen = bootstrap::chosen_address(options_, agent_.launch_rank());
  listeners.push_back(bootstrap::listen_at(chosen.value_or(suggested), options_));
  listeners.front().avoid_pacing();
  listeners.push_back(os::Socket::listen(local_address_of(incarnation)).value());
  const os::Address address = listeners.front().own_address();
  const std::string ip = address.is_wildcard() ? agent_.suggested_ip() : address.ip();

  conduct().process_id = process_id_;
  // The wait for the others may be long, and there is no control thread yet.
  std::optional<SharedLedger::Vigil> vigil{std::in_place, *ledger_memory_};
  bootstrap::Enrolled enrolled =
      agent_.enrol(incarnation, ip, address.port(), timeouts_, *ledger_memory_);
  vigil.reset();
  witness_exit(ledger_memory_);
  if (agent_.is_launcher()) witness_exit_code(*ledger_memory_);
  observer_.note_run(agent_.secret(), enrolled.member);
  control_ = std::make_unique<ControlThread>(
      agent_.secret(), timeouts_, *ledger_memory_, has_worked_,
      ControlPlane::Parts{enrolled.member, std::move(listeners), agent_.release(), ledger_memory_,
                          doorbell_, observer_, /*is_member=*/!enrolled.applies_to});
  return enrolled;
}

std::shared_ptr<Generation> Process::await_admission(const bootstrap::Enrolled& enrolled) {
  const Member& self = enrolled.member;
  if (enrolled.applies_to) {
    os::log(os::LogLevel::info, "launch rank ", self.launch_rank,
            " waits for a regroup to admit it. The job is in generation ", *enrolled.applies_to);
  }
  std::shared_ptr<Generation> generation;
  control_->run([&](ControlPlane& plane, Time) {
    generation = plane.generation();
    if (generation || !plane.refusal()) return generation != nullptr;
    throw NotAdmitted(concat("rank ", self.launch_rank, " was not admitted: ", *plane.refusal()));
  });
  latest_generation_ = generation->roster.generation;
  custody_.awaits_catch_up = generation->roster.begins_with_catch_up;
  recovery_.enter(generation);
  observer_.open(agent_.secret(), generation);
  return generation;
}

std::shared_ptr<Generation> Process::regroup(Generation& generation, const RegroupOptions& options,
                                             RegroupNews news) {
  if (!control_) throw MisuseError("regroup: this process has left the job");
  const std::optional<Duration> chosen =
      options.replacement_wait
          ? std::optional{bounded(*options.replacement_wait)}
          : std::optional<Duration>{os::seconds_from_environment("RELAY_REPLACEMENT_WAIT_S")};
  const Duration wait = chosen.value_or(time_to_start_a_replacement);
  news.has_progressed = generation.has_progressed;
  news.goes_on = !news.asks_for_hand_over;
  news.has_checkpoints = custody_.knows_of_checkpoints();
  news.needs_catch_up |= !bootstrap::known_late_files().empty();
  news.awaits_catch_up = custody_.awaits_catch_up;
  const RegroupRequest request{static_cast<std::uint64_t>(std::max<Duration>(wait, 0s) / 1ms),
                               options.allow_minority, news,
                               /*waits_only_for_expected=*/!chosen};
  generation.part_with_connections();
  control_->run([&](ControlPlane& plane, Time) {
    if (plane.generation().get() != &generation) {
      throw MisuseError("regroup: this job has been regrouped. Use the job that was returned then");
    }
    plane.ask_to_regroup(request);
    return true;
  });

  std::shared_ptr<Generation> next;
  std::optional<std::string> refusal;
  control_->run([&](ControlPlane& plane, Time) {
    next = plane.generation();
    refusal = plane.refusal();
    return next.get() != &generation || refusal;
  });
  if (next.get() == &generation) {
    note_failure(generation);
    throw RegroupRefused(
        concat("rank ", generation.self, " can't regroup: ", *refusal, generation.own_shortage()));
  }
  if (next->roster.has_only_leavers && !generation.roster.has_only_leavers) {
    conduct().has_left_work_undone = !has_finished();
  }
  const std::optional<Verdict> verdict = generation.ledger.verdict();
  if (news.goes_on && verdict && verdict->lost != verdict->left)
    conduct().generation_after_loss = next->roster.generation;
  has_successors_ = news.asks_for_hand_over && !next->roster.has_only_leavers;
  latest_generation_ = next->roster.generation;
  earlier_working_generation_ = conduct().working_generation;
  conduct().unfinished = 0;
  custody_.awaits_catch_up = next->roster.begins_with_catch_up;
  recovery_.enter(next);
  observer_.enter(next);
  if (lasting_shortage_) report_for_good(*next, *lasting_shortage_);
  return next;
}

std::shared_ptr<Generation> Process::latest_generation() {
  std::shared_ptr<Generation> latest;
  if (!control_ || is_inherited()) return latest;
  control_->run([&](ControlPlane& plane, Time) {
    latest = plane.generation();
    return true;
  });
  return latest;
}

bool Process::has_finished() {
  return conduct().unfinished == 0 && last_failure_reported_ < latest_generation_ &&
         !conduct().has_left_work_undone;
}

void Process::leave(Leave notice) {
  if (!control_ || is_inherited()) return;
  conduct().has_chosen_to_end = true;
  logbook().catch_up();
  observer_.close(has_finished());
  control_->set_notice(notice);
  control_.reset();
  observer_.write_figures();
}

std::optional<std::map<LinkId, LinkParts>> Process::connect_links(
    Generation& generation, ConveyorId conveyor, std::uint64_t plan,
    const std::vector<LinkOrder>& links, const std::function<Duration()>& meanwhile) {
  std::optional<std::map<LinkId, LinkParts>> parts;
  // That covers a generation that this process has left or regrouped from.
  if (generation.ledger.is_halted()) return parts;

  generation.ledger.begin_connecting(conveyor);
  control_->run([&](ControlPlane& plane, Time now) {
    plane.link_broker().order(conveyor, plan, links, now);
    return true;
  });
  const auto collect = [&](ControlPlane& plane, Time now) {
    if (generation.ledger.is_halted()) return true;
    parts = plane.link_broker().collect(now);
    return parts.has_value();
  };
  control_->run(collect, meanwhile);
  generation.ledger.finish_connecting(conveyor);
  if (!parts) return parts;
  std::vector<std::pair<Rank, os::SocketGauge>> connections;
  for (const auto& [link, own] : *parts) {
    if (own.is_remote() &&
        generation.roster.members[link.peer].agent != generation.own_entry().agent)
      connections.emplace_back(link.peer, own.socket().descriptor());
  }
  observer_.watch_connections(std::move(connections));
  return parts;
}

std::shared_ptr<const Doorbell> Process::doorbell_of(const Member& neighbour, LinkParts& parts) {
  std::weak_ptr<const Doorbell>& known = neighbours_doorbells_[neighbour.incarnation];
  std::shared_ptr<const Doorbell> doorbell = known.lock();
  if (!doorbell) {
    doorbell = std::make_shared<Doorbell>(parts.doorbell_memory, std::move(parts.doorbell_bell));
    known = doorbell;
  }
  return doorbell;
}

void Process::count_unfinished(Generation& generation, int change) {
  // Every other process is bound to come to this epoch, so none can end its phase unaware.
  if (change > 0 && recovery_.should_admit())
    generation.ledger.raise_alarm({Reason::regrouping, "new processes wait to be admitted"});
  if (generation.roster.generation != latest_generation_) return;
  if (change > 0) ++conduct().epochs_begun;
  conduct().unfinished += change;
  if (change < 0) note_work();
}

void Process::note_work() {
  if (has_successors_ || !recovery_.flags().is_regrouping)
    conduct().working_generation = latest_generation_;
}

void Process::note_phases_left(const Generation& generation, bool are_any) {
  if (generation.roster.generation == latest_generation_)
    conduct().working_generation = are_any ? earlier_working_generation_ : latest_generation_;
}

void Process::note_phase_done() {
  note_work();
  earlier_working_generation_ = conduct().working_generation;
}

void Process::note_progress() {
  conduct().has_seen_progress = true;
  conduct().has_progressed = true;
  note_work();
  recovery_.publish();
}

void Process::report_failed_hand_over(const std::string& why) {
  control_->run([&](ControlPlane& plane, Time) {
    plane.tell_agent(FailedHandOver{why});
    return true;
  });
}

void Process::report_partners(Generation& generation, RankSet partners) {
  if (!control_ || is_inherited() || partners == generation.partners) return;
  generation.partners = std::move(partners);
  control_->run([&](ControlPlane& plane, Time) {
    if (plane.generation().get() == &generation) plane.tell_agent(Partners{generation.partners});
    return true;
  });
}

bool Process::report_through(Generation& generation,
                             const std::function<bool(ControlPlane&)>& report) {
  if (!control_ || is_inherited()) return generation.is_starved;
  bool is_reported = false;
  control_->run([&](ControlPlane& plane, Time) {
    is_reported = plane.generation().get() != &generation || report(plane);
    return true;
  });
  if (is_reported) note_failure(generation);
  return is_reported;
}

bool Process::report_lack(Generation& generation, const char* resource,
                          const std::string& message) {
  return report_through(generation,
                        [&](ControlPlane& plane) { return plane.report_lack(resource, message); });
}

void Process::report_for_good(Generation& generation, const Shortage& shortage) {
  const auto report = [&](ControlPlane& plane) { return plane.report_shortage(shortage); };
  if (report_through(generation, report)) lasting_shortage_ = shortage;
}

void Process::drop_out_as_a_stray(Generation& generation) {
  const std::string why = concat(
      ProgramPlace::words_for_a_stray,
      ", and would mix earlier work with the job's. Have newcomers skip what precedes that call, "
      "as by a test of generation(), or run all phases in one call");
  // Its loss does not count against the others' limit on regroups.
  recovery_.flags().would_give_up = false;
  report_for_good(generation, {{Reason::lost, why}, why});
  if (!generation.is_starved) abort(generation, {Reason::misuse, why});
}

void Process::abort_for(Generation& generation, const std::exception& error) {
  const std::string message =
      concat(name_ranks(generation.roster, {generation.self}), ' ', error.what());
  const char* const resource = os::lack_behind(error);
  if (resource == nullptr || !report_lack(generation, resource, message))
    generation.ledger.raise_alarm({Reason::aborted, message});
}

void Process::abort(Generation& generation, const Cause& cause) {
  if (generation.ledger.withhold(cause)) return;
  generation.ledger.raise_alarm(cause);
  if (control_) {
    control_->run([&](ControlPlane& plane, Time) {
      if (plane.generation().get() == &generation) plane.tell_agent(Abort{cause});
      return true;
    });
  }
  note_failure(generation);
}

void Process::note_failure(const Generation& generation) {
  if (generation.roster.generation <= last_failure_reported_) return;
  last_failure_reported_ = generation.roster.generation;
  logbook().catch_up();
  observer_.look_for_failure();
  if (!control_) return;
  control_->run([&](ControlPlane& plane, Time) {
    if (plane.generation().get() == &generation) plane.tell_agent(FailureSeen{});
    return true;
  });
}

}  // namespace relay
