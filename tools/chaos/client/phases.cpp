#include "client/phases.hpp"

#include <algorithm>
#include <tuple>
#include <utility>

#include "record/item.hpp"

namespace chaos {
namespace {

using relay::Status;

constexpr std::uint64_t list_count = 23;

/// A plain phase updates all three containers, and a resumable one just one.
enum class Kind { plain, of_array, of_lists, of_map };

Kind kind_of(std::uint64_t phase, const PhasePlan& plan) {
  using enum Kind;
  if (plan.has_slow_changes) return phase % 5 == 4 ? of_array : plain;
  constexpr std::array cycle{plain, of_array, of_lists, plain, of_lists, of_map, of_array};
  return cycle[phase % cycle.size()];
}

std::uint64_t plain_phases_among(std::uint64_t phases, const PhasePlan& plan) {
  std::uint64_t count = 0;
  for (std::uint64_t phase = 0; phase < phases; ++phase)
    count += kind_of(phase, plan) == Kind::plain ? 1 : 0;
  return count;
}

/// Three in ten go to one key.
std::uint64_t key_of(std::uint64_t number, std::uint64_t keys) {
  const std::uint64_t draw = mix(number + 1);
  return draw % 10 < 3 ? keys - 1 : (draw >> 8) % keys;
}

/// It is odd, as stamps are, so their product is never zero. In every other stretch nearly all are
/// alike, so that those updates travel in narrow blocks.
std::uint64_t weight_of(std::uint64_t number) {
  const std::uint64_t draw = mix(~number);
  return number / 20'000 % 2 == 1 && draw % 256 != 0 ? 1 : draw | 1;
}

std::uint64_t first_value(std::uint64_t index) {
  return mix(index) + 1;
}

/// Whether a process has all the keys that it owns and that are in use, and no other.
bool has_just(const auto& map, relay::Rank rank, std::uint64_t keys, auto is_used, auto is_right) {
  std::size_t owned = 0;
  for (std::uint64_t key = 0; key < keys; ++key) {
    if (!is_used(key) || map.owner(key) != rank) continue;
    ++owned;
    const auto* const value = map.local().find(key);
    if (value == nullptr || !is_right(key, *value)) return false;
  }
  return owned == map.local().size();
}

}  // namespace

PhasePlan::PhasePlan(std::uint64_t slice_count, std::uint64_t updates_in_slice)
    : slices(slice_count),
      slice_updates(updates_in_slice),
      total_weights(slices * slice_updates / 2 + 1),
      list_lengths(list_count) {
  for (std::uint64_t number = 0; number < slices * slice_updates; ++number) {
    total_weights[key_of(number, total_weights.size())] += weight_of(number);
    ++list_lengths[key_of(number, list_count)];
  }
}

void Phases::AppendOrRenew::operator()(std::vector<ListEntry>& list, const ListEntry& entry) const {
  if (!list.empty() && list.back().stamp != entry.stamp) list.clear();
  list.push_back(entry);
}

Phases::Phases(const relay::Job& job, relay::Checkpoints& checkpoints, const PhasePlan& plan,
               std::uint64_t attempt, std::function<void(Moment)> pass)
    : plan_(plan),
      attempt_(attempt),
      pass_(std::move(pass)),
      updates_(job),
      array_(updates_, plan.total_weights.size(), {.keeps_owners = plan.keeps_owners}),
      map_(updates_),
      lists_(updates_),
      state_(checkpoints, updates_, tally_) {
  array_.local().fill(first_value);
  if (plan.has_slow_changes && !plan.are_slow_changes_late)
    slow_.emplace(updates_, plan.keeps_owners);
}

std::optional<CommitSeen> Phases::restore() {
  enter(Moment::restoring);
  if (state_.restore() == Status::failed) return std::nullopt;
  if (plan_.are_slow_changes_late) {
    slow_.emplace(updates_, plan_.keeps_owners);
    if (state_.keep_new_containers() == Status::failed) return std::nullopt;
  }
  return look(/*is_restore=*/true);
}

Status Phases::run_resumable(auto& container, auto update_of) {
  step_ = Moment::resumable;
  const auto make = [](std::uint64_t slice, auto update, const Phases& self, const auto& numbered) {
    const PhasePlan& plan = self.plan_;
    for (std::uint64_t place = 0; place < plan.slice_updates; ++place) {
      if (slice >= plan.slices / 2 && place == plan.slice_updates / 2) self.pass_(self.step_);
      std::apply(update, numbered(slice * plan.slice_updates + place));
    }
  };
  const Status status = state_.run_resumable(container, relay::Phase{state_.phase()}, plan_.slices,
                                             make, *this, update_of);
  // In a large job, some have made no slice of the second half.
  if (status == Status::done && plan_.slices / 2 + updates_.job().size() > plan_.slices) {
    pass_(step_);
  }
  return status;
}

std::optional<CommitSeen> Phases::run_next() {
  const Kind kind = kind_of(tally_.phases, plan_);
  // A resumable phase must make the same updates in every attempt.
  const std::uint64_t stamp = mix(tally_.stamp + 1 + (kind == Kind::plain ? mix(attempt_) : 0)) | 1;
  ++tally_.phases;
  tally_.previous_stamp = std::exchange(tally_.stamp, stamp);
  if (kind == Kind::plain || kind == Kind::of_array) tally_.of_array += stamp;
  if (kind == Kind::plain || kind == Kind::of_map) tally_.of_map += stamp;
  if (kind == Kind::plain || kind == Kind::of_lists) tally_.of_lists = stamp;

  const auto addition = [&](std::uint64_t number) {
    return std::pair{key_of(number, plan_.total_weights.size()), stamp * weight_of(number)};
  };
  const auto list_entry = [&](std::uint64_t number) {
    return std::pair{key_of(number, list_count), ListEntry{stamp, number}};
  };
  const Status status = kind == Kind::plain      ? run_plain()
                        : kind == Kind::of_array ? run_resumable(array_, addition)
                        : kind == Kind::of_map   ? run_resumable(map_, addition)
                                                 : run_resumable(lists_, list_entry);
  if (status == Status::failed) return std::nullopt;
  return look(/*is_restore=*/false);
}

Status Phases::run_plain() {
  enter(Moment::updating);
  if (slow_) slow_->take_step(plain_phases_among(tally_.phases - 1, plan_));
  const relay::Job& job = updates_.job();
  for (std::uint64_t slice = job.rank(); slice < plan_.slices; slice += job.size()) {
    for (std::uint64_t place = 0; place < plan_.slice_updates; ++place) {
      const std::uint64_t number = slice * plan_.slice_updates + place;
      const std::uint64_t key = key_of(number, plan_.total_weights.size());
      array_.add(key, tally_.stamp * weight_of(number));
      map_.add(key, tally_.stamp * weight_of(number));
      lists_.update(key_of(number, list_count), {tally_.stamp, number});
    }
  }
  if (updates_.finish() == Status::failed) return Status::failed;
  enter(Moment::committing);
  return state_.commit();
}

void Phases::enter(Moment step) {
  step_ = step;
  pass_(step);
}

CommitSeen Phases::look(bool is_restore) const {
  CommitSeen seen{is_restore, state_.phase(), tally_.stamp, tally_.previous_stamp};
  const auto note = [&](bool is_right, const char* name, bool may_have_part_of_next) {
    if (is_right) return;
    if (is_restore && may_have_part_of_next) {
      seen.has_part_of_next = true;
    } else {
      seen.error += (seen.error.empty() ? "" : ", ") + std::string{name};
    }
  };
  note(tally_.phases == seen.phase, "the kept value", false);
  note(is_array_right(), "the array", kind_of(seen.phase, plan_) == Kind::of_array);
  note(is_map_right(), "the map", kind_of(seen.phase, plan_) == Kind::of_map);
  note(are_lists_right(), "the lists", kind_of(seen.phase, plan_) == Kind::of_lists);
  if (slow_) note(slow_->is_as_after(plain_phases_among(seen.phase, plan_)), "the chains", false);
  return seen;
}

bool Phases::is_array_right() const {
  bool is_right = true;
  array_.local().for_each([&](std::uint64_t index, std::uint64_t value) {
    is_right &= value == first_value(index) + tally_.of_array * plan_.total_weights[index];
  });
  return is_right;
}

bool Phases::is_map_right() const {
  const std::vector<std::uint64_t>& weights = plan_.total_weights;
  return has_just(
      map_, updates_.job().rank(), weights.size(),
      [&](std::uint64_t key) { return tally_.phases > 0 && weights[key] != 0; },
      [&](std::uint64_t key, std::uint64_t value) {
        return value == tally_.of_map * weights[key];
      });
}

/// Slices may come in any order, but the updates of one may not.
bool Phases::are_lists_right() const {
  const auto is_right = [&](std::uint64_t key, const std::vector<ListEntry>& list) {
    std::vector<std::uint64_t> least_by_slice(plan_.slices);
    for (const auto& [stamp, number] : list) {
      const std::uint64_t slice = number / plan_.slice_updates;
      if (stamp != tally_.of_lists || slice >= plan_.slices) return false;
      if (key_of(number, list_count) != key || number < least_by_slice[slice]) return false;
      least_by_slice[slice] = number + 1;
    }
    return list.size() == plan_.list_lengths[key];
  };
  return has_just(
      lists_, updates_.job().rank(), list_count,
      [&](std::uint64_t key) { return tally_.phases > 0 && plan_.list_lengths[key] > 0; },
      is_right);
}

}  // namespace chaos
