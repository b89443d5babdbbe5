#include "state/contents.hpp"

#include <algorithm>
#include <utility>

#include "state/placement.hpp"

namespace relay::state {
namespace {

constexpr const char* has_other_containers =
    "a container has been made or destroyed since the restore, and is not scratch. Make it before, "
    "or call keep_new_containers() once it is made, or give it the option is_scratch. One that was "
    "made before the restore must stay";

void require_savable(const detail::KeptPart& part) {
  if (part.save) return;
  throw MisuseError(
      "a State can keep only plain values, strings, and vectors of those. Give the container "
      "that has others the option is_scratch");
}

}  // namespace

Keeper::Contents::Contents(Store& store, Updates& updates, detail::KeptValues values)
    : store_(store),
      updates_(updates),
      values_(std::move(values)),
      makers_(order_makers(nodes_of(updates.job()))),
      receipts_(makers_) {}

void Keeper::Contents::list_parts() {
  // A State restores a second time if a replay has failed.
  if (!parts_.empty()) return;
  parts_by_number_ = updates_.kept_parts();
  for (const auto& [number, part] : parts_by_number_) {
    require_savable(*part);
    parts_.push_back(part);
  }
  types_ = KeptTypes{values_, parts_};
  if (!store_.options.directory.empty()) types_.require_listed_fields();
  parts_.push_back(&receipts_.part());
  later_.set_place(parts_.size());
}

void Keeper::Contents::list_later_parts() {
  parts_.resize(parts_by_number_.size() + 1);
  later_.append_parts(parts_);
}

std::vector<std::size_t> Keeper::Contents::containers() const {
  std::vector<std::size_t> places;
  for (std::size_t place = 0; place < parts_.size(); ++place) {
    if (parts_[place] != &receipts_.part() && parts_[place] != &LaterContainers::stand_in())
      places.push_back(place);
  }
  return places;
}

void Keeper::Contents::take_up(const RestorePlan::Choice& choice) {
  later_.take_up(choice.manifest.later);
  list_later_parts();
}

std::vector<std::size_t> Keeper::Contents::add_new(Exchange& exchange) {
  const LaterContainers::PartsByNumber added = find_new_parts();
  std::vector<const detail::KeptPart*> all;
  for (const auto& [number, part] : updates_.kept_parts()) {
    require_savable(*part);
    all.push_back(part);
  }
  const KeptTypes types{values_, all};
  if (!store_.options.directory.empty()) types.require_listed_fields();

  std::vector<std::size_t> places;
  for (const auto& [number, part] : added) places.push_back(later_.add(number, *part));
  list_later_parts();
  restored_.deal(exchange, store_, parts_, later_.take_unfilled(), Stage::start_of_phase,
                 *updates_.partition_map());
  return places;
}

void Keeper::Contents::take_in_slices(Exchange& exchange) {
  std::vector<bool> is_dealt(parts_.size());
  for (const std::size_t container : containers())
    is_dealt[container] = restored_.has_slices_in(container);
  restored_.deal(exchange, store_, parts_, std::move(is_dealt), Stage::with_slices,
                 *updates_.partition_map());
}

void Keeper::Contents::align_values(Exchange& exchange) const {
  if (!values_.align) return;
  values_.align([&](const Bytes& bytes) { return exchange.broadcast(bytes); });
}

LaterContainers::PartsByNumber Keeper::Contents::find_new_parts() {
  if (!is_of_last_restore()) {
    throw MisuseError(
        "another State has restored from the same Checkpoints since this one did. Go on with the "
        "newer State, or give each its own Checkpoints");
  }
  LaterContainers::PartsByNumber others = later_.find_others(updates_.kept_parts());
  list_later_parts();
  for (const auto& [number, part] : parts_by_number_) {
    if (others.erase(number) == 0) throw MisuseError(has_other_containers);
  }
  return others;
}

void Keeper::Contents::require_unchanged() {
  if (!find_new_parts().empty()) throw MisuseError(has_other_containers);
}

void Keeper::Contents::require_types_of(const WrittenCommit& written) const {
  types_.require_same_as(written);
  if (!store_.options.trusts_old_structs) types_.require_structs_recorded(written.manifest);
  require_same_order(written.manifest.names);
}

/// A label may be added or changed between two jobs, but not leave its container for another.
void Keeper::Contents::require_same_order(std::span<const std::uint64_t> saved_names) const {
  const std::size_t count = parts_by_number_.size();
  if (saved_names.size() <= count) return;
  bool has_moved = false;
  for (std::size_t index = 0; index < count; ++index) {
    const std::uint64_t left = saved_names[index];
    if (left == 0 || left == parts_[index]->name) continue;
    for (std::size_t other = 0; other < count; ++other)
      has_moved |= parts_[other]->name == left && saved_names[other] != left;
  }
  if (!has_moved) return;
  throw MisuseError(
      "the containers are made in another order than for the last commit, as their labels show. "
      "Make them in the same order, or use another directory");
}

std::size_t Keeper::Contents::index_of(const detail::KeptPart& part) const {
  return std::ranges::find(parts_, &part) - parts_.begin();
}

std::uint64_t Keeper::Contents::digest_of_places() const {
  std::uint64_t digest = 0;
  for (const auto& [number, part] : parts_by_number_) {
    digest = detail::hash_key(digest + 1) ^ (number + 1);
  }
  return digest;
}

std::uint64_t Keeper::Contents::digest() const {
  std::uint64_t digest = 0;
  for (const std::size_t container : containers())
    digest += parts_[container]->digest() * (detail::hash_key(container + 1) | 1);
  return digest;
}

std::uint64_t Keeper::Contents::digest_of_values() const {
  Bytes bytes;
  values_.save(bytes);
  return checksum_of(bytes);
}

FirstContents Keeper::Contents::sum_up() const {
  const auto has_entries = [](const detail::KeptPart* part) { return part->plain_bytes() > 0; };
  FirstContents own{.digest = digest(), .has_entries = std::ranges::any_of(parts_, has_entries)};
  for (const auto& [number, part] : parts_by_number_) {
    own.is_filled = own.is_filled || (!store_.options.directory.empty() && !part->is_as_made());
  }
  return own;
}

}  // namespace relay::state
