// ByteMailbox, and the channel behind it, which sends each item as a run of cells.
#include "relay/updates/byte_mailbox.hpp"

#include <limits>
#include <optional>
#include <string>
#include <utility>

#include "relay/conveyor.hpp"
#include "relay/updates/detail/channel.hpp"
#include "updates/assembly.hpp"
#include "updates/hall_desk.hpp"

namespace relay {
namespace {

std::size_t checked_maximum(std::size_t max_item_bytes) {
  if (max_item_bytes <= std::numeric_limits<std::uint32_t>::max()) return max_item_bytes;
  throw MisuseError("a ByteMailbox's items must be smaller than 4 GiB");
}

}  // namespace

class SizedChannel final : public detail::Channel {
 public:
  SizedChannel(Updates& updates, std::size_t max_item_bytes, ByteMailbox::Handler handler,
               const UpdateOptions& options)
      : Channel(updates, detail::Reach::own_and_earlier, options),
        max_item_bytes_(checked_maximum(max_item_bytes)),
        handler_(std::move(handler)),
        assembly_(updates.job().size(), max_item_bytes, options.assembly_bytes),
        cells_(updates.job(), options.conveyor) {
    if (assembly_.has_halls()) desk_.emplace(updates.job(), options.conveyor, assembly_);
  }

  void send(Rank target, std::span<const std::byte> item) {
    if (item.size() > max_item_bytes_) {
      throw MisuseError("send: an item of " + std::to_string(item.size()) +
                        " bytes, but this mailbox was made for up to " +
                        std::to_string(max_item_bytes_));
    }
    send_bytes(target, item);
  }

  std::size_t room_bytes() const { return assembly_.room_bytes(); }

 private:
  void begin(Ending ending) override {
    cells_.begin(ending);
    if (desk_) desk_->begin();
  }

  Offer offer(Rank target, std::span<const std::byte> item) override {
    if (item.size() > room_bytes() && hall_ == no_hall) {
      hall_ = desk_->borrow_from(target, item.size()).value_or(no_hall);
      if (hall_ == no_hall) return Offer::started;
    }
    while (cells_.push(target, cutter_.front(item, hall_))) {
      if (!cutter_.pop(item.size())) continue;
      hall_ = no_hall;
      return Offer::taken;
    }
    return cutter_.is_at_start() && hall_ == no_hall ? Offer::refused : Offer::started;
  }

  Status advance(bool no_more_pushes) override {
    const Status status = cells_.advance(no_more_pushes);
    if (!desk_ || status == Status::failed) return status;
    return desk_->advance(/*closes=*/status == Status::done);
  }

  void deliver() override {
    if (desk_) desk_->serve();
    while (const auto cell = cells_.pull()) {
      const auto item = assembly_.add(cell->from, cell->item);
      if (!item) continue;
      handler_(*item, cell->from);
      if (should_yield()) break;
    }
  }

  std::size_t transport_bytes() const override {
    return cells_.statistics().memory_bound_bytes + assembly_.memory_bytes() +
           (desk_ ? desk_->memory_bytes() : 0);
  }

  std::size_t max_item_bytes_;
  ByteMailbox::Handler handler_;
  Assembly assembly_;
  Conveyor<Cell> cells_;
  std::optional<HallDesk> desk_;

  // The item that is being sent.
  Cutter cutter_;
  Hall hall_ = no_hall;
};

ByteMailbox::ByteMailbox(Updates& updates, std::size_t max_item_bytes, Handler handler,
                         const UpdateOptions& options)
    : channel_(
          std::make_unique<SizedChannel>(updates, max_item_bytes, std::move(handler), options)) {}

ByteMailbox::~ByteMailbox() = default;

void ByteMailbox::send(Rank target, std::span<const std::byte> item) {
  channel_->send(target, item);
}

std::size_t ByteMailbox::max_unasked_bytes() const {
  return channel_->room_bytes();
}

std::size_t ByteMailbox::memory_bound_bytes() const {
  return channel_->memory_bound_bytes();
}

}  // namespace relay
