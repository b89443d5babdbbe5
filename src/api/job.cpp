#include "relay/job.hpp"

#include <algorithm>

#include "api/abort_for_exception.hpp"
#include "bootstrap/launch.hpp"
#include "job/process.hpp"
#include "os/encryption_key.hpp"
#include "os/text.hpp"

namespace relay {
namespace {

Rank checked(Rank rank, const Generation& generation) {
  if (rank >= 0 && rank < generation.roster.size()) return rank;
  throw MisuseError(concat("there is no rank ", rank, " in a job of ", generation.roster.size()));
}

/// A program may abort through a copy of its Job from before a regroup.
std::shared_ptr<Generation> latest_or(Process& process, const std::shared_ptr<Generation>& own) {
  const std::shared_ptr<Generation> latest = process.latest_generation();
  return latest ? latest : own;
}

}  // namespace

Job::Job(std::shared_ptr<Process> process, std::shared_ptr<Generation> generation)
    : process_(std::move(process)), generation_(std::move(generation)) {}

Job Job::join(const JobOptions& options) {
  try {
    const os::KeyFixing key;
    const auto process = std::make_shared<Process>(options);
    Job job = enter(process, process->join());
    process->forget_work();
    return job;
  } catch (const std::exception&) {
    bootstrap::show_failure_to_join();
    throw;
  }
}

Job Job::join(const Group& group, const JobOptions& options) {
  if (group.rank < 0 || group.rank >= group.size || !group.broadcast) {
    throw MisuseError(
        concat("join: a group needs a broadcast, and a rank from 0 to its size less "
               "one. This is rank ",
               group.rank, " of ", group.size));
  }
  const os::KeyFixing key;
  auto process = std::make_shared<Process>(options, group);
  auto generation = process->join();
  return enter(std::move(process), std::move(generation));
}

std::optional<Rank> Job::rank_from_launcher() {
  if (const auto ticket = bootstrap::Ticket::from_environment()) return ticket->launch_rank;
  if (const auto launch = bootstrap::Launch::from_environment()) return launch->rank;
  return std::nullopt;
}

Rank Job::rank() const {
  return generation_->self;
}

int Job::size() const {
  return generation_->roster.size();
}

int Job::node_count() const {
  return generation_->shape.node_count();
}

int Job::node_of(Rank rank) const {
  return generation_->shape.node_of(checked(rank, *generation_));
}

const std::string& Job::host_of(Rank rank) const {
  return generation_->roster.members.host_of(checked(rank, *generation_));
}

std::uint64_t Job::kernel_of(Rank rank) const {
  return generation_->roster.members.kernel_key_of(rank);
}

bool Job::has_several_addresses() const {
  return generation_->roster.members.has_several_addresses();
}

int Job::generation() const {
  return generation_->roster.generation;
}

const std::atomic<bool>& Job::halt_flag() const {
  return generation_->ledger.halt_flag();
}

bool Job::lacks_quorum() const {
  return generation_->roster.lacks_quorum;
}

int Job::first_generation() const {
  return process_->first_generation();
}

std::uint64_t Job::run_key() const {
  return process_->agent().run_id();
}

std::vector<std::uint64_t>& Job::claims_heard() {
  return process_->claims_heard();
}

std::atomic<bool>* Job::work_flag() const {
  return process_->work_flag();
}

Rank Job::launch_rank(Rank rank) const {
  return generation_->roster.members.launch_rank_of(checked(rank, *generation_));
}

std::vector<Rank> Job::missing_ranks() const {
  RankSet present;
  for (Rank rank = 0; rank < size(); ++rank) {
    const Rank at_launch = launch_rank(rank);
    if (at_launch >= 0 && at_launch < generation_->roster.launch_size) present.insert(at_launch);
  }
  std::vector<Rank> missing;
  for (Rank rank = 0; rank < generation_->roster.launch_size; ++rank) {
    if (!present.contains(rank)) missing.push_back(rank);
  }
  return missing;
}

std::optional<Rank> Job::previous_rank(Rank rank) const {
  const Rank previous = generation_->roster.previous_ranks[checked(rank, *generation_)];
  if (previous == Roster::newcomer) return std::nullopt;
  return previous;
}

std::optional<Rank> Job::rank_of_previous(Rank previous) const {
  const std::span<const Rank> previous_ranks = generation_->roster.previous_ranks;
  const auto found = std::ranges::find(previous_ranks, previous);
  if (previous < 0 || found == previous_ranks.end()) return std::nullopt;
  return static_cast<Rank>(found - previous_ranks.begin());
}

std::optional<Failure> Job::failure() const {
  const auto verdict = generation_->ledger.verdict();
  if (verdict) {
    generation_->has_told_failure = true;
    Failure failure = explain(*verdict, generation_->roster);
    if (failure.reason == Reason::excluded) failure.message += generation_->own_shortage();
    return failure;
  }
  // A destructor asks only in order to learn whether it has anything to report.
  if (std::uncaught_exceptions() == 0) generation_->ledger.raise_withheld();
  // To ask for a verdict that is on its way is to wait for it, which is no pause.
  if (generation_->ledger.is_halted()) process_->show_life();
  return std::nullopt;
}

void Job::abort(const std::string& message, Reason reason) {
  if (reason != Reason::aborted && reason != Reason::misuse && reason != Reason::overflow) {
    throw MisuseError(
        concat("abort: give aborted, misuse or overflow as the reason, not ", to_string(reason)));
  }
  const auto latest = latest_or(*process_, generation_);
  if (process_->is_inherited() || latest->is_starved) return;
  process_->abort(*latest, {reason, message});
}

void Job::abort_for_memory(const std::string& message, Reason reason) {
  abort_for_lack("memory", message, reason);
}

void Job::abort_for_lack(const char* resource, const std::string& message, Reason reason) {
  if (!process_->report_lack(*latest_or(*process_, generation_), resource, message))
    abort(message, reason);
}

void Job::report_lack_in(const std::function<void()>& work, bool spares_a_sound_job) {
  // The work may assign to this Job.
  const std::shared_ptr<Generation> generation = generation_;
  const Ledger::Unwinding unwinding{generation->ledger};
  try {
    work();
  } catch (const std::exception& error) {
    if (spares_a_sound_job && !generation->ledger.is_halted()) throw;
    if (os::lack_behind(error) != nullptr) abort_for_exception(*this, "lacks a resource");
    throw;
  }
}

void Job::interrupt(const std::string& message) {
  generation_->ledger.raise_alarm({Reason::regrouping, message});
}

void Job::report_mismatch(const std::string& message) {
  if (generation_->roster.generation == 0) return abort(message, Reason::misuse);
  // An abort would outlast the loss of newcomers. The job's own mismatch comes again without them.
  generation_->ledger.raise_alarm({Reason::misuse, message});
}

void Job::drop_out(const std::string& message) {
  const Cause cause{Reason::lost, concat("could not join the state: ", message)};
  process_->report_for_good(*generation_, {cause, message});
}

void Job::note_phases_left(bool are_any) {
  process_->note_phases_left(*generation_, are_any);
}

void Job::leave() {
  hand_over();
  process_->leave();
}

void Job::leave_at_exit() {
  process_->leave({.is_implicit = true});
}

}  // namespace relay
