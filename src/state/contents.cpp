#include "state/contents.hpp"

#include <algorithm>
#include <utility>

#include "state/placement.hpp"

namespace relay::state {

Keeper::Contents::Contents(Store& store, Updates& updates, detail::KeptValues values)
    : store_(store),
      updates_(updates),
      values_(std::move(values)),
      makers_(order_makers(nodes_of(updates.job()))),
      receipts_(makers_) {}

void Keeper::Contents::list_parts() {
  parts_.clear();
  parts_by_number_ = updates_.kept_parts();
  for (const auto& [number, part] : parts_by_number_) {
    if (!part->save) {
      throw MisuseError(
          "a State can keep only plain values, strings, and vectors of those. Give the container "
          "that has others the option is_scratch");
    }
    parts_.push_back(part);
  }
  types_ = KeptTypes{values_, parts_};
  if (!store_.options.directory.empty()) types_.require_listed_fields();
  parts_.push_back(&receipts_.part());
}

void Keeper::Contents::align_values(Exchange& exchange) const {
  if (!values_.align) return;
  values_.align([&](const Bytes& bytes) { return exchange.broadcast(bytes); });
}

void Keeper::Contents::require_unchanged() const {
  if (!is_of_last_restore()) {
    throw MisuseError(
        "another State has restored from the same Checkpoints since this one did. Go on with the "
        "newer State, or give each its own Checkpoints");
  }
  if (updates_.kept_parts() == parts_by_number_) return;
  throw MisuseError(
      "a container has been made or destroyed since the restore, and is not scratch. Make it "
      "before, or give it the option is_scratch");
}

void Keeper::Contents::require_types_of(const WrittenCommit& written) const {
  types_.require_same_as(written);
  if (!store_.options.trusts_old_structs) types_.require_structs_recorded(written.manifest);
  require_same_order(written.manifest.names);
}

/// A label may be added or changed between two jobs, but not leave its container for another.
void Keeper::Contents::require_same_order(std::span<const std::uint64_t> saved_names) const {
  if (saved_names.size() != parts_.size()) return;
  bool has_moved = false;
  for (std::size_t index = 0; index < parts_.size(); ++index) {
    const std::uint64_t left = saved_names[index];
    if (left == 0 || left == parts_[index]->name) continue;
    for (std::size_t other = 0; other < parts_.size(); ++other)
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
  std::uint64_t container = 0;
  for (const auto& [number, part] : parts_by_number_)
    digest += part->digest() * (detail::hash_key(++container) | 1);
  return digest;
}

FirstContents Keeper::Contents::sum_up() const {
  FirstContents own{digest()};
  for (const auto& [number, part] : parts_by_number_) {
    own.is_filled = own.is_filled || (!store_.options.directory.empty() && !part->is_as_made());
  }
  return own;
}

}  // namespace relay::state
