// The accounts of a TCP link's flow control. A sender stays within a window of what it has heard
// was freed, and the window is less than the receiver's socket holds. So the receiver's kernel need
// never drop a packet, however long its process is paused. No I/O.
#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>

#include "link/footprint.hpp"
#include "link/frame.hpp"

namespace relay {

/// All counts run on for the life of the link, and wrap around.
class Credit {
 public:
  explicit Credit(const BufferSizes& sizes)
      : window_bytes_(credit_window_bytes(sizes)),
        patience_bytes_(
            std::min(window_bytes_ / 2,
                     window_bytes_ - charge_for(frame_header_bytes + sizes.frame_bytes))) {}

  // As a sender.

  bool covers(std::size_t bytes) const {
    return (spent_ - repaid_) + charge_for(bytes) <= window_bytes_;
  }

  /// Pays for one write, and returns what its first header is to say.
  CreditNote spend(std::size_t bytes) {
    spent_ += static_cast<std::uint32_t>(charge_for(bytes));
    return {announce().freed_bytes, static_cast<std::uint32_t>(charge_for(bytes) - bytes)};
  }

  /// Returns false if the note repays what was never spent.
  bool hear(const CreditNote& note) {
    if (note.freed_bytes - repaid_ > spent_ - repaid_) return false;
    repaid_ = note.freed_bytes;
    freed_ += note.surcharge_bytes;
    return true;
  }

  // As a receiver.

  /// These bytes of frames have left both the socket and the spill.
  void free(std::size_t bytes) { freed_ += static_cast<std::uint32_t>(bytes); }

  /// Whether credit is worth a packet of its own. A sender that is out of credit is always owed
  /// some once its reader has caught up.
  bool is_owed() const { return freed_ - announced_ > patience_bytes_; }

  CreditNote announce() { return {.freed_bytes = announced_ = freed_}; }

 private:
  std::size_t window_bytes_;
  /// How much may be freed without telling the sender.
  std::size_t patience_bytes_;
  std::uint32_t spent_ = 0;
  std::uint32_t repaid_ = 0;
  std::uint32_t freed_ = 0;
  std::uint32_t announced_ = 0;
};

}  // namespace relay
