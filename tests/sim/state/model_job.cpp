// The members of Job that a State and its containers use, on the model.
#include <algorithm>

#include "api/job_access.hpp"
#include "leaving/hand_over.hpp"
#include "relay/job.hpp"
#include "world.hpp"

namespace relay {

using sim::World;

Rank Generation::rank_of(const Process& process) const {
  return static_cast<Rank>(std::ranges::find(members, &process) - members.begin());
}

std::int64_t state::number_new_checkpoints(const std::string& /*name*/) {
  return ++World::current->running()->checkpoints_made;
}

std::int64_t state::checkpoints_made() {
  return World::current->running()->checkpoints_made;
}

/// A process keeps its Checkpoints until it has left.
void state::note_checkpoints_destroyed(std::int64_t /*number*/) {}
bool state::were_checkpoints_destroyed(std::int64_t /*number*/) {
  return false;
}
std::map<std::int64_t, std::string> state::names_of_unused_checkpoints() {
  return {};
}

/// A process is in one job only.
void state::note_checkpoints_used(std::int64_t /*number*/) {}
std::int64_t state::last_checkpoints_used() {
  return 0;
}

Job::Job(std::shared_ptr<Process> process, std::shared_ptr<Generation> generation)
    : process_(std::move(process)), generation_(std::move(generation)) {}

Job Job::enter(std::shared_ptr<Process> process, std::shared_ptr<Generation> generation) {
  Job job{std::move(process), std::move(generation)};
  const Generation& entered = *job.generation_;
  job.custody().awaits_catch_up = entered.begins_with_catch_up;
  if (entered.number == 0) job.custody().is_new = false;
  const bool catches_up =
      entered.begins_with_catch_up && !World::current->has_plant(sim::Plant::no_catch_up);
  if ((entered.leavers > 0 || catches_up) && !job.process_->asks_for_hand_over) {
    const sim::InLibrary in_library{true};
    job.generation_->records[job.rank()].has_seen_hand_over =
        state::take_part_in_hand_over(job, job.custody(), /*is_leaving=*/false).outcome !=
        state::HandOver::Outcome::interrupted;
  }
  // That is what the program is promised, whatever the library has done.
  const bool has_newcomers = std::ranges::count(entered.previous_ranks, std::optional<Rank>{}) > 0;
  if (has_newcomers && !job.process_->asks_for_hand_over && !job.failure())
    job.generation_->records[job.rank()].has_seen_hand_over = true;
  return job;
}

Job Job::join(const JobOptions& /*options*/) {
  const std::shared_ptr<Process>& self = World::current->running();
  return enter(self, self->generation);
}

state::Custody& Job::custody() {
  return process_->custody;
}

/// The model's program regroups without limit.
void Job::note_progress() {}

/// It has no agents to tell.
void Job::note_secured(const state::Store& /*store*/) {}
void Job::note_hand_over(const std::vector<Rank>& /*leavers*/, bool /*has_any_declined*/) {}
void Job::note_commit() {}
void Job::drop_out(const std::string& /*message*/) {}
void state::JobAccess::expect_commit(Duration /*notice_wait*/, Time /*due*/, Time /*overdue*/) {}

Duration state::JobAccess::age_of_notice() const {
  return {};
}

bool state::JobAccess::leaves_at_commit() const {
  return job.process_->has_notice && World::current->scenario().leaves_at_commits;
}

void state::JobAccess::see_leavers_off(Exchange& exchange) {
  const bool is_leaving = leaves_at_commit();
  const HandOver::Outcome outcome = hand_over_in_place(exchange, custody(), is_leaving).outcome;
  job.process_->has_handed_over = is_leaving && outcome == HandOver::Outcome::done;
  if (outcome != HandOver::Outcome::interrupted) interrupt({});
  const sim::InLibrary in_library{false};
  while (!job.failure()) World::current->wait();
}

/// Nobody reads it.
insight::ProgressBoard& state::JobAccess::progress() {
  static insight::ProgressBoard board;
  return board;
}

void state::JobAccess::do_if_there_is_room(const std::function<void()>& work) noexcept {
  job.process_->can_do_without = true;
  try {
    work();
  } catch (const std::bad_alloc&) {
    // The model has refused it.
  }
  job.process_->can_do_without = false;
}

/// Rumours come and go, so that processes stop after different numbers of slices.
bool state::JobAccess::is_any_host_leaving() const {
  Process& process = *job.process_;
  return sim::scramble(process.id << 32 | ++process.looks_for_notice) % 8 == 0;
}

void Job::report_mismatch(const std::string& message) {
  abort(message, Reason::misuse);
}

/// Its program does not use run_with_recovery().
void Job::abort_for_memory(const std::string& message, Reason reason) {
  abort(message, reason);
}

void Job::abort_for_lack(const char* /*resource*/, const std::string& message, Reason reason) {
  abort(message, reason);
}

/// Nor State::run().
void Job::note_phases_left(bool /*are_any*/) {}
void Job::report_lack_in(const std::function<void()>& work, bool /*spares_a_sound_job*/) {
  work();
}

/// It waits as abort() does.
void Job::interrupt(const std::string& /*message*/) {
  const sim::InLibrary in_library{false};
  process_->has_untold_error = false;
  World::current->halt(*generation_);
  World::current->step();
  while (!failure()) World::current->wait();
}

Rank Job::rank() const {
  return generation_->rank_of(*process_);
}

int Job::size() const {
  return static_cast<int>(generation_->members.size());
}

int Job::node_count() const {
  return std::ranges::max(generation_->nodes) + 1;
}

int Job::node_of(Rank rank) const {
  return generation_->nodes.at(rank);
}

const std::string& Job::host_of(Rank rank) const {
  return generation_->hosts.at(rank);
}

std::uint64_t Job::kernel_of(Rank rank) const {
  return node_of(rank);
}

int Job::generation() const {
  return generation_->number;
}

int Job::first_generation() const {
  return process_->first_generation;
}

bool Job::has_several_addresses() const {
  return false;
}

/// A claim shows only its upper bits.
std::uint64_t Job::run_key() const {
  return (generation_->serial - generation_->number + 1) << 40;
}

const std::atomic<bool>& Job::halt_flag() const {
  static const std::atomic<bool> always = true;
  return always;
}

bool Job::lacks_quorum() const {
  return false;
}

std::vector<std::uint64_t>& Job::claims_heard() {
  return process_->claims_heard;
}

std::atomic<bool>* Job::work_flag() const {
  return nullptr;
}

std::optional<Rank> Job::previous_rank(Rank rank) const {
  return generation_->previous_ranks.at(rank);
}

std::optional<Failure> Job::failure() const {
  const auto is_told = [&] {
    return generation_->failure && World::current->now() >= generation_->told_at[rank()];
  };
  if (!is_told()) return std::nullopt;
  if (process_->is_cut_off) return Failure{Reason::excluded, {rank()}, "it was left behind"};
  return generation_->failure;
}

/// It waits to be told, since its callers would do that by the real clock.
void Job::abort(const std::string& message, Reason reason) {
  const sim::InLibrary in_library{false};
  generation_->aborts.emplace_back(process_.get(), Failure{reason, {}, message});
  World::current->halt(*generation_);
  World::current->step();
  while (!failure()) World::current->wait();
}

Job Job::regroup(const RegroupOptions& /*options*/) {
  const sim::InLibrary in_library{false};
  World::current->halt(*generation_);
  while (!generation_->failure) World::current->wait();
  process_->is_regrouping = true;
  World::current->step();
  while (process_->generation == generation_) {
    if (process_->is_cut_off) throw RegroupRefused("it was left behind");
    World::current->regroup_if_all_are_ready();
    World::current->wait();
  }
  return enter(process_, process_->generation);
}

}  // namespace relay
