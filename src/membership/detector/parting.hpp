// How two agents hang up on connections that neither needs, without the loss of a message.
//
// One that has written nothing for a while makes an offer, which follows all that it wrote and says
// how much it has read. The other resets both connections if that is all that it wrote. Any later
// write takes the offer back, and a reset is then mended as any other is.
#pragma once

#include "membership/detector/timing.hpp"
#include "membership/messages.hpp"

namespace relay::detector {

class Parting {
 public:
  /// The first message of a connection is read before it is accepted.
  void note_inbound_connection() { read_ = 1; }
  void note_outbound_connection() { written_ = 0; }
  /// Offers count for neither.
  void note_read() { ++read_; }
  void note_write(Time now) {
    ++written_;
    written_at_ = now;
    is_offered_ = false;
  }

  /// Longer than between the questions of a long wait, which would otherwise each cost a call.
  Time offer_at(const Timing& timing) const {
    return is_offered_ ? never : written_at_ + std::min<Duration>(2 * timing.keepalive, 6s);
  }
  HangUpOffer offer() {
    is_offered_ = true;
    return {read_};
  }
  void take_back_offer() { is_offered_ = false; }
  bool is_offered() const { return is_offered_; }
  bool loses_nothing(const HangUpOffer& offer) const { return offer.messages_read == written_; }

 private:
  std::uint64_t read_ = 0;
  std::uint64_t written_ = 0;
  Time written_at_{};
  bool is_offered_ = false;
};

}  // namespace relay::detector
