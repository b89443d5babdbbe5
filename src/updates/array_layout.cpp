#include "relay/updates/detail/array_layout.hpp"

#include <algorithm>
#include <bit>
#include <utility>

#include "os/text.hpp"
#include "relay/base/error.hpp"

namespace relay::detail {

ArrayLayout::ArrayLayout(SharedPartitionMap map, Rank rank, std::uint64_t array_size)
    : owners_(std::move(map), array_size),
      rank_(rank),
      rank_bits_(std::countr_zero(step())),
      array_size_(array_size) {
  const PartitionMap& partitions = *owners_.map();
  const auto rows_of = [&](std::uint64_t home) {
    return array_size / step() + (home < array_size % step() ? 1 : 0);
  };
  if (partitions.is_fresh()) {
    shifted_indices_ = std::has_single_bit(step()) ? array_size : 0;
    quick_indices_ = std::min(array_size, owners_.homes().dividend_limit());
    add_rows(rank, rank, 0, rows_of(rank));
  } else {
    offsets_.resize(partitions.cells());
    std::vector<std::uint64_t> sizes(partitions.ranks());
    const std::uint64_t per_home = std::uint64_t{1} << partitions.partition_bits();
    for (std::uint64_t home = 0; home < step(); ++home) {
      const std::uint64_t per_cell = partitions.is_shared(home) ? 1 : per_home;
      for (std::uint64_t place = 0; place < per_home; place += per_cell) {
        const std::uint64_t partition = home * per_home + place;
        const Rank owner = partitions.owner_of_partition(partition);
        const std::uint64_t first = std::min(rows_of(home), owners_.first_row_of(place));
        const std::uint64_t end = std::min(rows_of(home), owners_.first_row_of(place + per_cell));
        offsets_[partitions.cell_of(partition)] = sizes[owner] - first;
        sizes[owner] += end - first;
        add_rows(owner, home, first, end - first);
      }
    }
  }
  if (runs_.empty()) runs_.emplace_back();
  longest_run_ = *std::ranges::max_element(runs_, {}, &Run::count);
}

void ArrayLayout::add_rows(Rank owner, std::uint64_t home, std::uint64_t first_row,
                           std::uint64_t count) {
  if (owner != rank_ || count == 0) return;
  const std::uint64_t first_index = first_row * step() + home;
  if (runs_.empty()) {
    runs_.push_back({first_index, 0, count});
  } else if (runs_.back().first_index + runs_.back().count * step() == first_index) {
    runs_.back().count += count;
  } else {
    runs_.push_back({first_index, local_size(), count});
  }
}

Place<std::uint64_t> ArrayLayout::look_up(std::uint64_t index) const noexcept {
  const PartitionMap& partitions = *owners_.map();
  const std::uint64_t partition = owners_.partition_of(index);
  const std::uint64_t offset = offsets_.empty() ? 0 : offsets_[partitions.cell_of(partition)];
  return {partitions.owner_of_partition(partition), owners_.row_of(index) + offset};
}

const ArrayLayout::Run& ArrayLayout::run_of(std::uint64_t local) const noexcept {
  return *(std::ranges::upper_bound(runs_, local, {}, &Run::first_local) - 1);
}

void ArrayLayout::reject(std::uint64_t index) const {
  throw MisuseError(concat("rank ", rank_, " used index ", index, " of an array of ", array_size_));
}

}  // namespace relay::detail
