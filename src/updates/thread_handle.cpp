#include "relay/updates/thread_handle.hpp"

#include <cstring>
#include <mutex>
#include <utility>

namespace relay {
namespace detail {
namespace {

/// While one exists and is true, the container is not destroyed.
class Visit {
 public:
  explicit Visit(HandleAnchor::Shared& anchor) : anchor_(anchor) { ++anchor_.visitors; }
  Visit(const Visit&) = delete;
  Visit& operator=(const Visit&) = delete;
  ~Visit() { --anchor_.visitors; }

  explicit operator bool() const { return !anchor_.is_gone; }

 private:
  HandleAnchor::Shared& anchor_;
};

}  // namespace

void ThreadBatch::reject_orphan() {
  throw MisuseError(
      "this ThreadHandle's container has been destroyed. Make a new handle for each container");
}

void ThreadBatch::count_as_holding(int change) {
  anchor_->handles_with_updates += change;
  updates_.handles_with_updates_ += change;
}

void ThreadBatch::take_step() {
  const Visit visit{*anchor_};
  if (!visit) reject_orphan();
  // What a handler gathered during finish() would miss the phase.
  if (own_marks.inside.load(std::memory_order_relaxed) == &updates_.thread_guard_) {
    throw MisuseError("a handler can't use a ThreadHandle. Let it use the container itself");
  }
  if (size_ >= step_ * steps) {
    flush();
  } else if (size_ > 0) {
    // Gathering more is better than waiting.
    std::unique_lock turn{updates_.handles_turn_, std::try_to_lock};
    if (turn) hand_over(std::move(turn));
  }
  if (limit_ == 0) count_as_holding(1);
  limit_ = size_ + step_;
}

void ThreadBatch::hand_over() noexcept {
  if (limit_ == 0) return;
  const Visit visit{*anchor_};
  // In a forked child, the updates are its parent's to send.
  if (!visit || updates_.thread_guard_.is_inherited()) return;
  hand_over(std::unique_lock{updates_.handles_turn_});
}

void ThreadBatch::hand_over(std::unique_lock<std::recursive_mutex> turn) noexcept {
  limit_ = 0;
  // A refusal fails the phase.
  if (const ThreadGuard::Entry entry{updates_.thread_guard_}) {
    try {
      send_all();
    } catch (...) {
      fail_phase();
    }
  } else {
    drop_all();
  }
  turn.unlock();
  if (std::exchange(is_applier_, false)) {
    try {
      apply_after_turn();
      --updates_.appliers_;
    } catch (...) {
      // First, since the thread whose turn it is may be waiting for that.
      --updates_.appliers_;
      turn.lock();
      if (const ThreadGuard::Entry entry{updates_.thread_guard_}) fail_phase();
    }
  }
  size_ = 0;
  count_as_holding(-1);
}

void ThreadBatch::fail_phase() {
  if (updates_.has_given_up_) return;
  updates_.give_up_for_exception("lost the updates of a ThreadHandle");
}

}  // namespace detail

using ItemHeader = detail::Addressed<std::size_t>;

void ThreadHandle<ByteMailbox>::send(Rank target, std::span<const std::byte> item) {
  require_container();
  if (!make_room()) return;
  const ItemHeader header{item.size(), target};
  bytes_.resize(std::max(bytes_.size(), size() + sizeof header + item.size()));
  std::byte* const place = bytes_.data() + grow(sizeof header + item.size());
  std::memcpy(place, &header, sizeof header);
  std::ranges::copy(item, place + sizeof header);
}

void ThreadHandle<ByteMailbox>::send_all() {
  for (auto rest = std::span{bytes_}.first(size()); !rest.empty();) {
    ItemHeader header{};
    std::memcpy(&header, rest.data(), sizeof header);
    const auto [item_bytes, target] = header;
    mailbox_.send(target, rest.subspan(sizeof header, item_bytes));
    rest = rest.subspan(sizeof header + item_bytes);
  }
}

}  // namespace relay
