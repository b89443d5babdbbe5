#include "updates/hall_desk.hpp"

#include <utility>

namespace relay {
namespace {

/// Each process has one request out at most, so small buffers do.
ConveyorOptions with_small_buffers(ConveyorOptions options) {
  options.buffers = {
      .ring_bytes = 2048, .block_bytes = 512, .frame_bytes = 1024, .socket_bytes = 16384};
  return options;
}

}  // namespace

HallDesk::HallDesk(const Job& job, ConveyorOptions options, Assembly& assembly,
                   ConveyorClient* container)
    : container_(container),
      notes_(job, with_small_buffers(options), container != nullptr ? this : nullptr),
      assembly_(assembly) {}

void HallDesk::serve() {
  while (const auto note = notes_.pull()) {
    if (note->item.hall == no_hall) {
      waiting_.push(*note);
    } else {
      granted_ = static_cast<Hall>(note->item.hall);
    }
  }
  for (; !waiting_.empty(); waiting_.pop()) {
    const auto& [request, asker] = waiting_.front();
    const std::optional<Hall> hall = assembly_.find_hall(request.item_bytes);
    if (!hall || !notes_.push(asker, {request.item_bytes, *hall})) break;
    assembly_.lend_hall(*hall, request.item_bytes);
  }
}

std::optional<Hall> HallDesk::borrow_from(Rank target, std::size_t item_bytes) {
  if (!granted_) {
    has_asked_ =
        has_asked_ || notes_.push(target, {static_cast<std::uint32_t>(item_bytes), no_hall});
    return std::nullopt;
  }
  has_asked_ = false;
  return std::exchange(granted_, std::nullopt);
}

std::size_t HallDesk::memory_bytes() const {
  // Twice the requests and a page cover the queue's own blocks and their index.
  constexpr std::size_t page_bytes = 4096;
  const std::size_t queue_bytes = 2 * sizeof(Arrival<Note>) * notes_.job().size() + page_bytes;
  return notes_.statistics().memory_bound_bytes + queue_bytes;
}

}  // namespace relay
