// Tells a process that is far behind with its slices to leave the rest to others.
//
// Each process tells rank 0 when it has made its share, or as many as it must before a first stop.
// Once half have, rank 0 tells the others. These are only hints on when to stop, so no result
// depends on them. They travel in an epoch of the Exchange, which the turns of the Updates advance.
// See journal/1871-slices-of-a-slow-host.md.
#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <vector>

#include "os/clock.hpp"
#include "state/exchange.hpp"

namespace relay::state {

class StragglerWatch {
 public:
  /// Begins the epoch. `each_turn` is the hook of the Updates, which this holds until finish().
  StragglerWatch(Exchange& exchange, std::function<void()>& each_turn);
  StragglerWatch(const StragglerWatch&) = delete;
  StragglerWatch& operator=(const StragglerWatch&) = delete;
  ~StragglerWatch();

  /// Call between two slices, with the count of this process's share and of those that it has made.
  bool should_give_up(std::uint64_t made, std::uint64_t share);
  bool have_half_stopped() const { return usual_time_.has_value(); }
  void note_stop();
  /// Ends the epoch. Throws EpochFailed.
  void finish();

 private:
  void receive(Rank from, std::uint64_t tag, const detail::Bytes& bytes);
  void poll();
  void tell_stragglers();

  Exchange& exchange_;
  std::function<void()>& each_turn_;
  const Time began_ = Clock::now();
  Time polled_at_ = began_;
  /// How long half of the job took for its shares, once this process has been told.
  std::optional<Duration> usual_time_;
  // In rank 0.
  std::vector<bool> has_made_share_;
  int shares_made_ = 0;
  bool has_told_ = false;
};

/// Whether others would end the rest of a share sooner, although that takes a stop of the whole
/// job.
bool is_far_behind(std::uint64_t made, std::uint64_t share, Duration time, Duration usual_time);

}  // namespace relay::state
