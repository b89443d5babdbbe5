#include "bootstrap/paced_broadcast.hpp"

#include <algorithm>
#include <utility>

namespace relay::bootstrap {
namespace {

/// A poller does not report acknowledgements.
constexpr Duration time_between_looks = 1ms;

}  // namespace

PacedBroadcast::PacedBroadcast(int count, std::size_t message_bytes, Receivers receivers)
    : count_(count),
      most_in_flight_(std::max<std::size_t>(window_bytes / (message_bytes + 1), 2)),
      receivers_(std::move(receivers)) {}

void PacedBroadcast::step(Time now) {
  while (!is_done()) {
    if (flights_.size() == most_in_flight_) {
      std::erase_if(flights_, [&](const Flight& flight) {
        return now >= flight.since + patience || receivers_.is_served(flight.receiver);
      });
    }
    if (flights_.size() == most_in_flight_) break;
    receivers_.send_to(next_);
    flights_.push_back({next_++, now});
  }
  next_look_ = now + time_between_looks;
}

}  // namespace relay::bootstrap
