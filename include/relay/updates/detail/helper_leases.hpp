// Who helps whom in one phase. A helper passes updates on, so it must not close its conveyor before
// its clients have sent their last. It does no I/O: signals come in and go out.
//
//   client                helper
//     ask      ------>    ignored if it has closed
//              <------    accept; it stays open from now on
//     updates  ------>
//     release  ------>    follows the client's updates, since a conveyor keeps their order
//
// So a phase in which nobody asks ends as if there were no helpers.
#pragma once

#include <cstddef>
#include <cstdint>
#include <deque>
#include <functional>
#include <vector>

#include "relay/base/rank.hpp"
#include "relay/updates/detail/record_kind.hpp"

namespace relay::detail {

class HelperLeases {
 public:
  using Signal = RecordKind;

  HelperLeases(Rank ranks, Rank self) : self_(self), is_helper_(ranks), is_client_(ranks) {}

  /// The update that begins a phase comes before this, and may have asked.
  void begin_phase() {
    stage_ = Stage::has_not_asked;
    outbox_.clear();
  }

  /// Once a phase.
  bool may_ask() const { return stage_ == Stage::has_not_asked; }
  void ask_all_but(Rank spared);
  /// This process has sent its last update of the phase.
  void release_all();

  [[gnu::always_inline]] bool is_helper(Rank rank) const { return is_helper_[rank] != 0; }
  bool has_clients() const { return clients_ > 0; }
  /// Whether this process must not close yet.
  bool is_pending() const {
    return stage_ == Stage::has_asked || has_clients() || !outbox_.empty();
  }

  void hear(Rank from, Signal signal, bool has_closed);
  /// Offers the signals that wait, in order, until one is refused.
  void send(const std::function<bool(Rank target, Signal signal)>& offer);
  bool has_signals() const { return !outbox_.empty(); }

  std::size_t memory_bytes() const { return is_helper_.size() * (2 + 3 * sizeof(Outgoing)); }

 private:
  enum class Stage : std::uint8_t { has_not_asked, has_asked, has_released };

  struct Outgoing {
    Rank target;
    Signal signal;
  };

  void tell_all(Signal signal);

  Rank self_;
  Stage stage_ = Stage::has_released;
  Rank spared_ = 0;
  /// Both by rank.
  std::vector<std::uint8_t> is_helper_;
  std::vector<std::uint8_t> is_client_;
  std::size_t clients_ = 0;
  std::deque<Outgoing> outbox_;
};

}  // namespace relay::detail
