#include "world.hpp"

#include <fmt/ranges.h>

#include <algorithm>

#include "leaving/hand_over.hpp"
#include "state/store.hpp"

namespace relay::sim {
namespace {

/// Long enough for the others to regroup, restore and commit.
constexpr int longest_pause = 8000;
constexpr Turn turns_in_hang = 10 * longest_pause;

}  // namespace

World::World(const Scenario& scenario, bool is_traced)
    : scenario_(scenario),
      is_traced_(is_traced),
      random_(~scenario.seed),
      plan_(scenario.slices, scenario.slice_updates) {
  if (scenario.state.has_directory) disk_.emplace();
  plan_.keeps_owners = scenario.keeps_owners;
  plan_.has_slow_changes = scenario.has_slow_changes;
  plan_.are_slow_changes_late = scenario.are_slow_changes_late;
  current = this;
}

World::~World() {
  current = nullptr;
}

/// With a directory, new jobs follow until one gets to the end. After that, a power cut and one
/// more job show that its last commit is safe.
chaos::Report World::run() {
  start_job(scenario_.nodes);
  for (bool is_last = !disk_; run_job() && !is_last;
       start_job(draw_nodes(random_, scenario_.is_small))) {
    // The next job would be told the same.
    if (latest().failure && !latest().aborts.empty() && !has_disk_failed_) break;
    is_last = has_finished_;
    if (is_last || is_power_cut_) {
      disk_->cut_power(is_last ? 0 : random_.pick({0, 50, 50, 80}), random_);
    }
  }
  check();
  return std::move(report_);
}

void World::start_job(const std::vector<int>& nodes) {
  has_disk_failed_ = is_power_cut_ = has_finished_ = false;
  std::vector<Process*> members;
  for (const int count : nodes) {
    for (int index = 0; index < count; ++index) members.push_back(&start_process(nodes_used_));
    ++nodes_used_;
  }
  form_generation(members, nullptr);
}

bool World::run_job() {
  const auto is_running = [](const auto& process) { return process->is_running(); };
  const auto first_of_job = static_cast<long>(processes_.size() - latest().members.size());
  const auto is_over = [&] {
    return std::none_of(processes_.begin() + first_of_job, processes_.end(), is_running);
  };
  for (; !is_over() && now_ < last_step_at_ + turns_in_hang; ++now_) {
    if (!latest().failure && latest().settles_at && now_ >= *latest().settles_at) settle(latest());
    const auto& chosen = processes_[random_.between(first_of_job, processes_.size() - 1)];
    if (!chosen->is_running() || now_ < chosen->paused_until) continue;
    running_ = chosen;
    running_->fiber->resume();
    running_.reset();
  }
  const bool has_ended = is_over();
  if (!has_ended) report_.add("hang", fmt::format("nothing happened after step {}", steps_));
  for (auto process = processes_.begin() + first_of_job; process != processes_.end(); ++process) {
    (*process)->is_killed = true;
    running_ = *process;
    (*process)->fiber.reset();
  }
  running_.reset();
  return has_ended;
}

Process& World::start_process(int node) {
  Process& process = *processes_.emplace_back(std::make_shared<Process>());
  process.id = processes_.size();
  process.node = node;
  process.fiber.emplace([this] {
    try {
      live();
    } catch (const RegroupRefused&) {
      // It was cut off while it waited.
    }
  });
  return process;
}

void World::form_generation(const std::vector<Process*>& members, const Generation* before) {
  const auto generation = generations_.emplace_back(std::make_shared<Generation>());
  generation->number = before != nullptr ? before->number + 1 : 0;
  generation->serial = generations_.size() - 1;
  generation->members = members;
  generation->has_disk_failed = has_disk_failed_;
  std::map<int, int> numbers;
  std::vector<std::string> names;
  for (Process* const member : members) {
    const int node =
        has_plant(Plant::false_nodes) ? static_cast<int>(member->id % 2) : member->node;
    generation->nodes.push_back(numbers.try_emplace(node, numbers.size()).first->second);
    generation->hosts.push_back(fmt::to_string(node));
    generation->previous_ranks.emplace_back();
    if (member->generation) generation->previous_ranks.back() = before->rank_of(*member);
    generation->records.push_back({.process = member->id, .node = fmt::to_string(member->node)});
    if (!member->generation) member->first_generation = generation->number;
    generation->begins_with_catch_up |=
        before != nullptr && (!member->generation || member->custody.awaits_catch_up);
    if (member->custody.has_no_room && !member->was_refused)
      report_.add("P11",
                  fmt::format("p{} declines its share, though it was refused nothing", member->id));
    generation->records.back().is_heir =
        !member->asks_for_hand_over && !member->custody.has_no_room;
    generation->leavers += member->asks_for_hand_over ? 1 : 0;
    member->generation = generation;
    member->is_regrouping = false;
    member->conveyors_made = 0;
    if (member->is_lost()) halt(*generation);
    names.push_back(fmt::format("p{}@{}", member->id, member->node));
  }
  trace("generation {} is {}", generation->serial, fmt::join(names, " "));
}

namespace {

/// Has each commit of slices claim that many more than it has.
void shift_finished_slices(const state::Custody& custody, int more) {
  for (const std::weak_ptr<state::Store>& known : custody.stores) {
    const std::shared_ptr<state::Store> store = known.lock();
    if (!store) continue;
    for (auto& [serial, commit] : store->commits) {
      state::HalfDone shifted = commit.manifest.half_done;
      if (shifted.finished.empty()) continue;
      shifted.finished.back().end += more;
      if (shifted.is_sound()) commit.manifest.half_done = shifted;
    }
  }
}

}  // namespace

/// The program of every process.
void World::live() {
  Process& self = *running_;
  CheckpointOptions options{.copies = scenario_.state.copies,
                            .may_start_afresh = scenario_.state.may_start_afresh};
  options.large_part_bytes = scenario_.large_part_bytes.value_or(options.large_part_bytes);
  // The others commit or take snapshots when Relay sees fit.
  if (scenario_.seed % 2 != 0) options.commit_interval = std::chrono::milliseconds{0};
  if (disk_) options.directory = disk_->root() / "not" / "yet";
  // Only a job that follows another may go on from commits that are not its own.
  if (disk_ && self.generation->serial != static_cast<std::uint64_t>(self.generation->number)) {
    options.name = "again";
    options.subfolder = ".";
    options.resume = Resume::any();
  }
  std::optional<Checkpoints> checkpoints{options};
  bool holds_phases = false;
  for (Job job = Job::join();; job = job.regroup()) {
    if (has_plant(Plant::forgotten_copies)) {
      self.custody.names.clear();
      self.custody.folders.clear();
      checkpoints.emplace(options);
    }
    if (has_plant(Plant::slice_twice)) shift_finished_slices(self.custody, -1);
    if (has_plant(Plant::slice_never)) shift_finished_slices(self.custody, +1);
    if (scenario_.has_weights) checkpoints->set_weight(random_.pick({1, 30, 100, 100, 250}));
    Generation& generation = *self.generation;
    auto& record = generation.records[job.rank()];
    chaos::Phases phases{job, *checkpoints, plan_, generation.serial, [](chaos::Moment) {}};
    for (auto seen = call_library(phases, true); seen; seen = call_library(phases, false)) {
      if (std::exchange(self.has_untold_error, false)) {
        report_.add("P11",
                    fmt::format("p{} carried on, and nobody was told of its error", self.id));
      }
      trace("p{} has {} phase {}", self.id, seen->is_restore ? "restored" : "committed",
            seen->phase);
      record.seen.push_back(*seen);
      holds_phases = seen->phase > 0;
      if (std::cmp_greater_equal(seen->phase, scenario_.phases)) {
        has_finished_ = true;
        return;
      }
      if (self.has_notice && !scenario_.leaves_at_commits) return leave(job, holds_phases);
    }
    const Failure failure = job.failure().value();
    trace("p{} failed when {}: {}", self.id, name_of(phases.step()), failure.message);
    if (job.rank() == 0) {
      ++report_.state_counts[fmt::format("failures when {}", name_of(phases.step()))];
    }
    if (failure.reason == Reason::aborted || failure.reason == Reason::misuse) {
      self.has_untold_error = false;
      const bool is_for_refusal = scenario_.refused_allocation > 0 &&
                                  failure.message.find("too little memory") != std::string::npos;
      if (!is_for_refusal) record.abort = failure.message;
    }
    if (record.abort || self.is_cut_off) return;
    if (self.has_notice) return leave(job, holds_phases);
  }
}

void World::leave(Job job, bool holds_phases) {
  Process& self = *running_;
  const Job first = job;
  const auto regroup = [&] {
    self.asks_for_hand_over = true;
    return job = job.regroup();
  };
  if (self.has_handed_over) ++report_.state_counts["leavers at a commit"];
  bool was_refused = false;
  try {
    const InLibrary in_library{true};
    if (!has_plant(Plant::no_hand_over) && !self.has_handed_over)
      state::hand_over(first, self.custody, /*has_finished=*/true, regroup);
  } catch (const std::exception& error) {
    trace("p{} was told: {}", self.id, error.what());
    was_refused = true;
  }
  trace("p{} has left", self.id);
  Generation& generation = *self.generation;
  const bool is_alone = generation.leavers == generation.members.size();
  const bool is_needed = holds_phases && !disk_ && !scenario_.state.may_start_afresh;
  // Only these excuse a process that has not handed over.
  const bool is_in_order = !self.is_lost() && generation.aborts.empty() && !self.has_untold_error;
  if (is_alone && is_needed && is_in_order && !was_refused) {
    report_.add("P11", fmt::format("p{} left in silence, though nobody stayed", self.id));
  }
  generation.records[job.rank()].has_left = is_in_order;
  generation.records[job.rank()].has_seen_hand_over |= is_in_order && self.asks_for_hand_over;
  ++report_.state_counts[was_refused ? "leavers refused" : "leavers"];
  self.has_left = true;
  halt(generation);
}

std::optional<chaos::CommitSeen> World::call_library(chaos::Phases& phases, bool is_restore) {
  try {
    const InLibrary in_library{true};
    return is_restore ? phases.restore() : phases.run_next();
  } catch (const std::bad_alloc&) {
    strike(Fault::Kind::crash, *running_);
  }
  while (true) wait();
}

bool World::refuses_allocation() {
  if (!running_ || !running_->is_in_library || running_->is_killed) return false;
  if (++allocations_ != scenario_.refused_allocation) return false;
  const InLibrary in_library{false};
  trace("p{} is refused an allocation", running_->id);
  running_->was_refused = true;
  running_->has_untold_error = !running_->can_do_without;
  const auto is_another = [&](const Process* member) {
    return member != running_.get() && member->is_running() && !member->is_lost();
  };
  const auto victim = std::ranges::find_if(latest().members, is_another);
  if (scenario_.is_refusal_outrun && victim != latest().members.end()) {
    strike(Fault::Kind::crash, **victim);
    if (!latest().failure) settle(latest());
  }
  return true;
}

Turn World::draw_arrival() {
  return now_ + random_.between(0, scenario_.longest_delay >> random_.below(6));
}

void World::wait() {
  running_->fiber->yield();
}

void World::step() {
  if (!running_->is_killed) {
    last_step_at_ = now_;
    ++steps_;
    for (const Fault& fault : scenario_.faults) {
      if (fault.step == steps_) strike(fault.kind, *running_);
    }
  }
  wait();
}

void World::strike(Fault::Kind kind, Process& victim) {
  using enum Fault::Kind;
  trace("{} at p{}", name_of(kind), victim.id);
  const auto pause_for_a_while = [&](Process& process) {
    process.paused_until = now_ + random_.below(longest_pause >> random_.below(5));
  };
  if (kind == pause) return pause_for_a_while(victim);
  if (kind == notice) {
    for (const auto& process : processes_) process->has_notice |= process->node == victim.node;
    return;
  }
  if (kind == disk_error) {
    latest().has_disk_failed = has_disk_failed_ = true;
    return;
  }
  is_power_cut_ |= kind == power_cut;
  bool is_member_struck = kind == broken_link;
  for (const auto& process : processes_) {
    const bool is_on_node = process->node == victim.node;
    const bool was_lost = process->is_lost();
    if (!process->is_running()) continue;
    if (kind == cut && is_on_node) {
      process->is_cut_off = true;
      if (random_.one_in(2)) pause_for_a_while(*process);
    }
    process->is_killed = kind == job_killed || kind == power_cut ||
                         (kind == node_crash && is_on_node) ||
                         (kind == crash && process.get() == &victim);
    is_member_struck |= !was_lost && process->is_lost();
  }
  if (is_member_struck) halt(latest());
}

void World::halt(Generation& generation) {
  if (!generation.settles_at) generation.settles_at = draw_arrival() + random_.below(100);
}

/// P6: those who stay agree, and follow any one of them that has been told `done`.
void World::settle(Generation& generation) {
  const auto stays = [](const Process* process) { return !process->is_lost(); };
  for (auto& [name, epoch] : generation.epochs) {
    epoch.is_done_for_survivors =
        epoch.is_complete && (std::ranges::any_of(epoch.told_done, stays) || random_.one_in(2));
  }
  Failure failure;
  for (const Process* const member : generation.members) {
    if (member->is_lost()) failure.lost.push_back(generation.rank_of(*member));
    generation.told_at.push_back(draw_arrival());
  }
  failure.reason = failure.lost.empty() ? Reason::broken_link : Reason::lost;
  failure.message = fmt::format("ranks {} were lost", failure.lost);
  // Nobody need hear of an abort by one that is lost.
  std::erase_if(generation.aborts, [&](const auto& abort) { return !stays(abort.first); });
  if (!generation.aborts.empty()) {
    failure.reason = generation.aborts.front().second.reason;
    failure.message = generation.aborts.front().second.message;
  }
  generation.failure = failure;
  last_step_at_ = now_;
}

void World::regroup_if_all_are_ready() {
  const Generation& before = latest();
  const auto is_awaited = [](const Process* member) {
    return member->is_running() && !member->is_lost() && !member->is_regrouping;
  };
  if (std::ranges::any_of(before.members, is_awaited)) return;

  std::vector<Process*> members;
  for (Process* const member : before.members) {
    // One that died after it had asked may be counted in.
    if (member->is_regrouping && !member->is_cut_off && (!member->is_killed || random_.one_in(2))) {
      members.push_back(member);
    } else if (random_.below(100) < scenario_.replacement_percent) {
      const bool is_on_new_node = member->is_cut_off || random_.one_in(4);
      members.push_back(&start_process(is_on_new_node ? nodes_used_++ : member->node));
    }
  }
  if (scenario_.grows && members.size() < 16 && random_.one_in(3)) {
    members.push_back(&start_process(nodes_used_++));
  }
  form_generation(members, &before);
}

void World::check() {
  std::vector<chaos::StateRecord> records;
  for (const auto& generation : generations_) {
    records.push_back({fmt::format("generation {}", generation->serial), generation->records,
                       generation->has_disk_failed});
  }
  chaos::check_commits(records, scenario_.state, report_);
}

}  // namespace relay::sim
