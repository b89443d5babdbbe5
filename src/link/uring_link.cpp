#include "link/uring_link.hpp"

#include <cerrno>
#include <utility>

namespace relay {
namespace {

bool is_worth_retrying(int result) {
  return result == -EAGAIN || result == -EINTR || result == -ENOBUFS || result == -ENOMEM;
}

}  // namespace

UringLink::UringLink(Channel::Remains connection, os::Uring& uring, const BufferSizes& sizes,
                     bool may_pack)
    : TcpLink(std::move(connection), sizes, may_pack), uring_(uring), lent_(outgoing_.size()) {}

UringLink::~UringLink() {
  uring_.cancel(sending_);
  uring_.cancel(receiving_);
}

std::span<std::byte> UringLink::reserve() {
  drain();
  if (!unsent_.empty() || fault_ != LinkFault::none) return {};
  return std::span{outgoing_}.subspan(frame_header_bytes + packing_headroom_bytes,
                                      full_payload_bytes_);
}

void UringLink::send(std::size_t bytes) {
  // With both frames full, the batch has waited long enough.
  if (sending_.is_pending) uring_.submit();
  TcpLink::send(bytes);
}

bool UringLink::drain() {
  if (sending_.is_pending) return false;
  if (const auto result = std::exchange(sending_.result, std::nullopt)) {
    if (*result > 0) {
      in_flight_ = in_flight_.subspan(*result);
      traffic_.wire_bytes += *result;
    } else if (!is_worth_retrying(*result)) {
      fault_ = LinkFault::reset;
    }
  }
  if (in_flight_.empty() && !unsent_.empty()) {
    in_flight_ = std::exchange(unsent_, {});
    std::swap(outgoing_, lent_);
  }
  if (in_flight_.empty()) return true;
  if (fault_ == LinkFault::none) uring_.send(sending_, socket_.descriptor(), in_flight_);
  return false;
}

bool UringLink::receive_until(std::size_t needed, std::size_t wanted) {
  if (receiving_.is_pending) return false;
  if (const auto result = std::exchange(receiving_.result, std::nullopt)) {
    if (*result > 0) unchecked_end_ += *result;
    if (*result == 0) fault_ = LinkFault::closed;
    if (*result < 0 && !is_worth_retrying(*result)) fault_ = LinkFault::reset;
  }
  if (unchecked_end_ - unchecked_start_ >= needed) return true;
  if (fault_ == LinkFault::none) uring_.receive(receiving_, socket_.descriptor(), room_for(wanted));
  return false;
}

}  // namespace relay
