// What the processes of a resumable phase learn of each other's progress without a stop.
//
// Some tell rank 0 now and then how long their slices take, until that tells all when to stop
// first. Each tells it when it has made its share. Once half have, rank 0 tells the others, and one
// that is far behind leaves its rest to them. The other stragglers hear of that too. These are only
// hints on when to stop, so no result depends on them. They travel in an epoch of the Exchange,
// which the turns of the Updates advance.
// See journal/2023-the-pace-of-stops.md and journal/2241-when-to-deal-slices-again.md.
#pragma once

#include <array>
#include <cstdint>
#include <functional>
#include <map>
#include <optional>
#include <vector>

#include "os/clock.hpp"
#include "state/commit_pace.hpp"
#include "state/exchange.hpp"

namespace relay::state {

struct PaceSample {
  std::uint64_t number = 0;
  std::uint64_t made = 0;
  Duration time{};
  Duration slice_time{};
};

class ProgressWatch {
 public:
  /// Begins the epoch. `each_turn` is the hook of the Updates, which this holds until finish().
  /// Each process has about `share` slices to make.
  ProgressWatch(Exchange& exchange, std::function<void()>& each_turn, const CommitPace& pace,
                std::uint64_t share, bool may_stop_on_time);
  ProgressWatch(const ProgressWatch&) = delete;
  ProgressWatch& operator=(const ProgressWatch&) = delete;
  ~ProgressWatch();

  /// Call it after each slice, with how many this process has made.
  void note_progress(std::uint64_t made, bool is_share_made);
  /// The first slices only fill the buffers, so it goes by the later ones.
  Duration slice_time() const;
  bool is_time_to_stop() const;
  /// Whether the others are to make the slices that are left of this process's share.
  bool gives_up_share(std::uint64_t left);
  /// Ends the epoch. Throws EpochFailed.
  void finish();

 private:
  struct Progress {
    std::uint64_t made = 0;
    Duration time{};
  };

  void send_sample_if_due();
  void receive(Rank from, std::uint64_t tag, const detail::Bytes& bytes);
  void poll();
  void plan_first_stop(const PaceSample& sample);
  void tell_stragglers(std::uint64_t tag);

  Exchange& exchange_;
  std::function<void()>& each_turn_;
  const CommitPace& pace_;
  std::uint64_t share_;
  const Time began_ = Clock::now();
  Time polled_at_ = began_;
  /// From the beginning. Nothing until it is known.
  std::optional<Duration> stop_after_;
  /// Every so many ranks, one tells how long a slice takes.
  Rank sample_step_;
  std::uint64_t samples_sent_ = 0;
  Progress now_;
  /// At the last two counts that were powers of two.
  std::array<Progress, 2> marks_{};
  /// How long half of the job took for its shares, once this process has been told.
  std::optional<Duration> usual_time_;
  Progress when_told_;
  bool is_stop_certain_ = false;
  // In rank 0.
  /// By number.
  std::map<std::uint64_t, std::vector<PaceSample>> samples_;
  std::optional<PaceSample> median_;
  std::vector<bool> has_ended_share_;
  int shares_made_ = 0;
  int shares_given_up_ = 0;
  bool has_told_stragglers_ = false;
  bool has_told_of_stop_ = false;
};

}  // namespace relay::state
