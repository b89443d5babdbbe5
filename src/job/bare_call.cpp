#include "job/bare_call.hpp"

namespace relay {

BareCall::BareCall(os::Poller& poller, const os::Address& address) : address_(address) {
  try {
    socket_ = os::Socket::open(address);
    socket_.reset_on_close();
    answer_ = socket_.connect(address);
    // Only now, because a socket that is not yet connecting polls as hung up.
    readiness_.emplace(poller, socket_.descriptor(), os::Readiness::Interest::reading_and_writing);
  } catch (const os::Exhausted&) {
    answer_ = os::Connecting::unreachable;
  }
}

os::Connecting BareCall::answer() {
  // To ask again after a failure would start another attempt.
  if (answer_ == os::Connecting::in_progress) answer_ = socket_.connect(address_);
  return answer_;
}

}  // namespace relay
