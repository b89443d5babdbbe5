#include "state/later_containers.hpp"

#include <algorithm>
#include <utility>

#include "os/text.hpp"
#include "relay/updates/detail/registration.hpp"

namespace relay::state {
namespace {

bool is_same_container(const LaterContainer& one, const LaterContainer& other) {
  return one.description == other.description && one.label == other.label;
}

bool has_gained_name(const LaterContainer& saved, const LaterContainer& made) {
  return saved.description == made.description && saved.given_name.empty() &&
         (saved.label == 0 || !made.given_name.empty());
}

/// `is_known` if the commit has such a container in any place.
void require_same(const LaterContainer& saved, const LaterContainer& made, bool is_known) {
  const bool has_other_operation = !detail::may_follow_operation(saved.operation, made.operation);
  const bool is_same = is_known ? is_same_container(saved, made) : has_gained_name(saved, made);
  if (is_same && !has_other_operation) return;
  const std::string difference = saved.description != made.description ? made.description
                                 : has_other_operation ? "one with another operation"
                                                       : "one with another name or label";
  throw MisuseError(concat("keep_new_containers: the last commit has ", saved.description,
                           " next, where the program has made ", difference,
                           ". Make the same containers in the same order in every attempt, also "
                           "for the phases that it skips"));
}

}  // namespace

const detail::KeptPart& LaterContainers::stand_in() {
  static const auto* const part = new detail::KeptPart{[] {
    detail::KeptPart empty;
    empty.plain_bytes = [] { return 0; };
    empty.save = [](std::size_t /*shard*/, std::size_t /*shards*/, Bytes& /*bytes*/) {};
    return empty;
  }()};
  return *part;
}

std::vector<LaterContainer> LaterContainers::records(bool keeps_start) const {
  std::vector<LaterContainer> records;
  for (const Slot& slot : slots_) {
    LaterContainer& record = records.emplace_back(slot.record);
    if (!keeps_start) record.is_restored = !record.is_destroyed;
  }
  return records;
}

void LaterContainers::append_parts(std::vector<const detail::KeptPart*>& parts) const {
  for (const Slot& slot : slots_) parts.push_back(slot.part != nullptr ? slot.part : &stand_in());
}

void LaterContainers::take_up(const std::vector<LaterContainer>& saved) {
  // A State restores a second time if a replay has failed.
  slots_.resize(made_);
  for (std::size_t index = made_; index < saved.size(); ++index) {
    slots_.push_back({.record = saved[index], .awaits_filling = saved[index].is_restored});
    slots_.back().record.is_destroyed = !saved[index].is_restored;
  }
}

bool LaterContainers::is_new_in_phase(std::size_t container) const {
  return container >= first_place_ && !slots_[container - first_place_].record.is_restored;
}

bool LaterContainers::is_unmade(std::size_t container) const {
  return container >= first_place_ + made_;
}

LaterContainers::PartsByNumber LaterContainers::find_others(PartsByNumber existing) {
  for (Slot& slot : slots_) {
    if (slot.part == nullptr || existing.erase(slot.number) > 0) continue;
    slot = {.record = slot.record};
    slot.record.is_destroyed = true;
  }
  return existing;
}

std::size_t LaterContainers::add(std::size_t number, const detail::KeptPart& part) {
  const detail::StoredType type = part.stored_type();
  const LaterContainer record{type.description, type.operation, part.given_name, part.name};
  for (const Slot& earlier : std::span{slots_}.first(made_)) {
    if (!is_same_container(earlier.record, record)) continue;
    throw MisuseError(concat("keep_new_containers: the State has kept another ", type.description,
                             " with that label, so a restore could mix them up. ",
                             detail::advice_on_labels));
  }
  if (made_ == slots_.size()) slots_.push_back({.record = record});
  Slot& slot = slots_[made_];
  const auto is_like = [&](const Slot& any) { return is_same_container(any.record, record); };
  require_same(slot.record, record, std::ranges::any_of(slots_, is_like));
  slot = {record, &part, number, slot.awaits_filling,
          !slot.awaits_filling && part.plain_bytes() > 0};
  slot.record.is_restored = slot.awaits_filling;
  return first_place_ + made_++;
}

std::vector<bool> LaterContainers::take_unfilled() {
  std::vector<bool> is_unfilled(first_place_ + slots_.size());
  for (std::size_t index = 0; index < made_; ++index)
    is_unfilled[first_place_ + index] = std::exchange(slots_[index].awaits_filling, false);
  return is_unfilled;
}

void LaterContainers::note_commit(bool keeps_start) {
  for (Slot& slot : slots_) {
    slot.has_uncommitted_start = false;
    if (!keeps_start) slot.record.is_restored = !slot.record.is_destroyed;
  }
}

bool LaterContainers::can_be_restored() const {
  return std::ranges::none_of(slots_, &Slot::has_uncommitted_start);
}

}  // namespace relay::state
