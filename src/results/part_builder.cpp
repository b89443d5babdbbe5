#include "results/part_builder.hpp"

#include <algorithm>
#include <array>
#include <bit>
#include <cstring>
#include <functional>
#include <utility>

namespace relay::results {
namespace {

using detail::Bytes;
using detail::Columns;

/// At least, and at most twice as many.
constexpr std::size_t slots_a_change = 2;

/// Both lists begin with their counts. The first lies in `values`, from `start` to the end.
void extend_list(Bytes& values, std::size_t start, std::string_view more) {
  Reader added{more};
  const auto count = detail::decode<std::uint64_t>(std::string_view{values}.substr(start)) +
                     added.take<std::uint64_t>();
  std::memcpy(&values[start], &count, sizeof count);
  values.append(added.rest());
}

/// Copies a column in order, and gives the system the pages that it has passed.
class ColumnMover {
 public:
  ColumnMover(Bytes& from, Bytes& to) : from_(from), to_(to) {}

  /// `end` is a place in the old column.
  void move_up_to(std::size_t end) {
    while (next_ < end) {
      const std::size_t bytes = std::min(end - next_, step_bytes);
      to_.append(from_, next_, bytes);
      skip(bytes);
    }
  }
  void skip(std::size_t bytes) {
    next_ += bytes;
    if (next_ < freed_ + step_bytes) return;
    detail::discard_pages(&from_[freed_], next_ - freed_);
    freed_ = next_;
  }

 private:
  static constexpr std::size_t step_bytes = std::size_t{1} << 20;

  Bytes& from_;
  Bytes& to_;
  std::size_t next_ = 0;
  std::size_t freed_ = 0;
};

}  // namespace

PartBuilder::PartBuilder(const RecordLayout& layout, std::size_t plain_bytes) : layout_(layout) {
  if (layout.list_depth > 0) {
    entries_.values.reserve(plain_bytes);
    return;
  }
  const std::size_t record_bytes = layout.element_bytes + (layout.is_array ? 0 : layout.key_bytes);
  entries_.keys.reserve(plain_bytes / record_bytes * layout.key_bytes);
  entries_.values.reserve(plain_bytes / record_bytes * layout.element_bytes);
}

void PartBuilder::add(bool is_of_first_piece, Section kind, std::string_view plain) {
  if (kind == Section::appended && layout_.list_depth == 0)
    throw Error("a commit appends to values that are no lists");
  if (is_of_first_piece && kind == Section::entries) {
    return for_each_record(layout_, kind, plain, [&](std::string_view key, std::string_view value) {
      entries_.keys.append(key);
      entries_.values.append(value);
    });
  }
  for_each_record(layout_, kind, plain, [&](std::string_view key, std::string_view value) {
    changes_.push_back({changed_bytes_.size(), value.size(), none, kind});
    changed_bytes_.append(key).append(value);
  });
  constexpr std::size_t least_merged_bytes = std::size_t{1} << 20;
  const std::size_t bytes =
      changed_bytes_.size() + changes_.size() * (sizeof(Change) + slots_a_change * sizeof(Slot));
  if (bytes > least_merged_bytes + (entries_.keys.size() + entries_.values.size()) / 3)
    merge_changes();
}

std::string_view PartBuilder::key_of(const Change& change) const {
  return {&changed_bytes_[change.offset], layout_.key_bytes};
}

PartBuilder::Slot& PartBuilder::slot_of(std::string_view key, std::uint64_t hash) {
  const auto tag = static_cast<std::uint16_t>(hash >> 48);
  for (std::size_t place = hash;; ++place) {
    Slot& slot = slots_[place & (slots_.size() - 1)];
    if (slot.is_used == 0) slot.tag = tag;
    if (slot.tag == tag && (slot.is_used == 0 || key_of(changes_[slot.first_change]) == key))
      return slot;
  }
}

/// In batches, so that a batch's slots come from memory together, and then their changes.
void PartBuilder::for_each_slot(std::size_t count, auto key_at, auto visit) {
  std::array<std::uint64_t, 64> hashes{};
  for (std::size_t first = 0; first < count; first += hashes.size()) {
    const std::size_t batch = std::min(hashes.size(), count - first);
    for (std::size_t index = 0; index < batch; ++index) {
      hashes[index] = std::hash<std::string_view>{}(key_at(first + index));
      __builtin_prefetch(&slots_[hashes[index] & (slots_.size() - 1)]);
    }
    for (std::size_t index = 0; index < batch; ++index) {
      const Slot slot = slots_[hashes[index] & (slots_.size() - 1)];
      __builtin_prefetch(&changes_[slot.tag == hashes[index] >> 48 ? slot.first_change : 0]);
    }
    for (std::size_t index = 0; index < batch; ++index)
      visit(first + index, slot_of(key_at(first + index), hashes[index]));
  }
}

/// From the last to the first, so that each goes in front of its key's later ones.
void PartBuilder::index_changes() {
  slots_.resize(std::bit_ceil(slots_a_change * changes_.size()));
  const std::size_t last = changes_.size() - 1;
  const auto key_at = [&](std::size_t place) { return key_of(changes_[last - place]); };
  for_each_slot(changes_.size(), key_at, [&](std::size_t place, Slot& slot) {
    Change& change = changes_[last - place];
    change.is_due = true;
    if (slot.is_used != 0) {
      change.next = slot.first_change;
      changes_[change.next].is_due = false;
    }
    slot.is_used = 1;
    slot.first_change = last - place;
  });
}

Columns PartBuilder::finish() && {
  if (!changes_.empty()) merge_changes();
  return std::move(entries_);
}

void PartBuilder::merge_changes() {
  index_changes();
  Columns columns;
  // More entries may follow, and room that is not touched takes no memory.
  columns.keys.reserve(std::max(entries_.keys.capacity(),
                                entries_.keys.size() + changes_.size() * layout_.key_bytes));
  columns.values.reserve(
      std::max(entries_.values.capacity(), entries_.values.size() + changed_bytes_.size()));
  Reader values{entries_.values};
  const auto key_at = [&](std::size_t place) {
    return std::string_view{&entries_.keys[place * layout_.key_bytes], layout_.key_bytes};
  };
  // Entries without changes are copied in runs.
  ColumnMover key_mover{entries_.keys, columns.keys};
  ColumnMover value_mover{entries_.values, columns.values};
  const std::size_t count = entries_.keys.size() / layout_.key_bytes;
  for_each_slot(count, key_at, [&](std::size_t place, const Slot& slot) {
    const std::string_view value = take_value(values, layout_.element_bytes, layout_.list_depth);
    if (slot.is_used == 0) return;
    key_mover.move_up_to(place * layout_.key_bytes);
    key_mover.skip(layout_.key_bytes);
    value_mover.move_up_to(entries_.values.size() - values.rest().size());
    apply_changes(slot.first_change, columns.values.size() - value.size(), columns);
  });
  key_mover.move_up_to(entries_.keys.size());
  value_mover.move_up_to(entries_.values.size());
  for (std::size_t first = 0; first < changes_.size(); ++first) {
    if (changes_[first].is_due) apply_changes(first, columns.values.size(), columns);
  }
  // An assignment could leave a string its memory.
  std::swap(entries_, columns);
  changed_bytes_.clear();
  changes_.clear();
  slots_.clear();
}

void PartBuilder::apply_changes(std::size_t first, std::size_t start, Columns& columns) {
  changes_[first].is_due = false;
  for (std::size_t place = first; place != none; place = changes_[place].next) {
    const Change& change = changes_[place];
    const std::string_view given = std::string_view{changed_bytes_}.substr(
        change.offset + layout_.key_bytes, change.value_bytes);
    if (change.kind == Section::appended && columns.values.size() > start) {
      extend_list(columns.values, start, given);
    } else {
      columns.values.resize(start);
      columns.values.append(given);
    }
  }
  // No value is without bytes, so one that has none was erased.
  if (columns.values.size() > start) columns.keys.append(key_of(changes_[first]));
}

}  // namespace relay::results
