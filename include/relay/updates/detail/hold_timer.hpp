// Says when updates have been held for long enough, since somebody may be waiting for them.
#pragma once

#include <chrono>

namespace relay::detail {

class HoldTimer {
 public:
  using Clock = std::chrono::steady_clock;

  static constexpr std::chrono::milliseconds longest_lull{50};
  static constexpr std::chrono::seconds longest_hold{1};

  /// Another update is held.
  void note_news() { has_news_ = true; }

  /// Ask in each turn while any are held. After true, the next update starts a new wait.
  bool is_due(Clock::time_point now) {
    if (!is_running_) started_at_ = now;
    if (!is_running_ || has_news_) news_at_ = now;
    has_news_ = false;
    is_running_ = now < news_at_ + longest_lull && now < started_at_ + longest_hold;
    return !is_running_;
  }

 private:
  bool is_running_ = false;
  bool has_news_ = false;
  Clock::time_point started_at_;
  Clock::time_point news_at_;
};

}  // namespace relay::detail
