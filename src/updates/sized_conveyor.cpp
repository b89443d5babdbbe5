#include "updates/sized_conveyor.hpp"

#include <cstdint>
#include <limits>

#include "relay/updates/detail/label.hpp"

namespace relay {
namespace {

std::size_t checked_maximum(std::size_t max_item_bytes) {
  if (max_item_bytes <= std::numeric_limits<std::uint32_t>::max()) return max_item_bytes;
  throw MisuseError("items of variable size must be smaller than 4 GiB");
}

}  // namespace

/// All must agree on who asks for a hall, and on whether there is a desk. Without halls, only an
/// item beyond its target's bound does harm, and that is caught as it arrives. But a plain
/// conveyor must never take cells for items.
SizedConveyor::SizedConveyor(const Job& job, std::size_t max_item_bytes,
                             const ConveyorOptions& options, std::size_t assembly_bytes,
                             detail::ConveyorClient* client)
    : max_item_bytes_(checked_maximum(max_item_bytes)),
      assembly_(job.size(), max_item_bytes, assembly_bytes),
      cells_(job,
             assembly_.has_halls() ? detail::labelled<Assembly>({.conveyor = options},
                                                                {max_item_bytes, assembly_bytes})
                                         .conveyor
                                   : detail::labelled<Assembly>({.conveyor = options}, {}).conveyor,
             client) {
  if (assembly_.has_halls()) desk_.emplace(job, options, assembly_, client);
}

void SizedConveyor::begin(Ending ending) {
  cells_.begin(ending);
  if (desk_) desk_->begin();
}

Status SizedConveyor::advance(bool no_more_pushes) {
  // Others may be queueing for that hall, so the item's last cells wait for no company.
  if (std::exchange(has_filled_hall_, false)) cells_.flush();
  const Status status = cells_.advance(no_more_pushes);
  if (!desk_ || status == Status::failed) return status;
  return desk_->advance(/*closes=*/status == Status::done);
}

void SizedConveyor::serve() {
  if (desk_) desk_->serve();
}

Statistics SizedConveyor::statistics() const {
  Statistics statistics = cells_.statistics();
  statistics.memory_bound_bytes += assembly_.memory_bytes() + (desk_ ? desk_->memory_bytes() : 0);
  // The desk's epoch ends last, and may still fail after that of the cells is done.
  if (desk_) statistics.epochs_done = desk_->epochs_done();
  return statistics;
}

}  // namespace relay
