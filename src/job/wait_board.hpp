// Where the application's thread says that it stands still, for the control thread to pass on.
#pragma once

#include <atomic>
#include <cstdint>
#include <functional>
#include <mutex>
#include <optional>
#include <utility>

#include "job/wait.hpp"
#include "os/clock.hpp"

namespace relay {

class WaitBoard {
 public:
  /// The process was seen in this wait, with nothing moving, from one time to the other.
  struct Notice {
    Wait wait;
    Time since;
    Time until;
  };

  /// `wake` wakes the control thread. Only one that calls the roll needs that for a notice.
  WaitBoard(std::function<void()> wake, bool calls_the_roll)
      : wake_(std::move(wake)), calls_the_roll_(calls_the_roll) {}

  void post(std::optional<Notice> notice) {
    const bool is_news = notice.has_value();
    {
      const std::scoped_lock lock{mutex_};
      notice_ = std::move(notice);
    }
    if (is_news && calls_the_roll_) wake_();
  }

  std::optional<Notice> read() const {
    const std::scoped_lock lock{mutex_};
    return notice_;
  }

  void give_relief(Relief relief) { relief_ = relief; }
  Relief take_relief() { return relief_.exchange(Relief::none); }

  /// Starts a PresenceCheck, in place of any that is under way, and returns its ticket.
  std::uint64_t ask_for_presence() {
    const std::uint64_t ticket = ++presence_ticket_;
    wake_();
    return ticket;
  }
  std::uint64_t presence_ticket() const { return presence_ticket_; }
  void confirm_presence(std::uint64_t ticket) { confirmed_ticket_ = ticket; }
  bool is_presence_confirmed(std::uint64_t ticket) const { return ticket <= confirmed_ticket_; }

 private:
  std::atomic<std::uint64_t> presence_ticket_ = 0;
  std::atomic<std::uint64_t> confirmed_ticket_ = 0;
  std::atomic<Relief> relief_ = Relief::none;
  std::function<void()> wake_;
  bool calls_the_roll_;
  mutable std::mutex mutex_;
  std::optional<Notice> notice_;
};

}  // namespace relay
