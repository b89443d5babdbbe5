// What a commit in the middle of a resumable phase records of that phase.
//
// Such a commit also keeps the containers as they were at the phase's start, and a restore gives
// those. The slices come in only at a call that is like the one that made them. Any other call, or
// a plain phase, starts again. See journal/2402-the-start-of-a-phase-is-kept.md.
#pragma once

#include <cstdint>
#include <span>
#include <tuple>
#include <vector>

#include "relay/base/rank.hpp"
#include "relay/updates/detail/encoding.hpp"

namespace relay::state {

struct SliceRange {
  std::uint64_t first = 0;
  std::uint64_t end = 0;

  bool operator==(const SliceRange&) const = default;
};

/// A hash of each slice in it, summed up.
std::uint64_t tally_of(const SliceRange& range);

/// A try at a resumable phase that failed, as formats 1 to 4 have it: see receipts.hpp.
struct Attempt {
  std::uint64_t rounds_done = 0;
  /// Of the updates that were applied.
  std::uint64_t digest = 0;
  Rank ranks = 0;
  /// Their keys went back to the last commit.
  std::vector<Rank> lost = {};
  /// Receipts count updates by owner, so only the map by which the attempt's ranks owned the
  /// container's keys can resume it. See owners.hpp.
  detail::Bytes owner_rule = {};
  /// How many earlier attempts were in that commit. The lost took the work of the others along.
  std::uint64_t attempts_kept = 0;

  static auto fields(auto& self) {
    return std::tie(self.rounds_done, self.digest, self.ranks, self.lost, self.owner_rule,
                    self.attempts_kept);
  }

  /// By rank.
  std::vector<bool> was_lost() const;
};

/// A finished slice, and what a detail::Witness has seen of it.
struct WitnessSlice {
  std::uint64_t slice = 0;
  /// 0 if the phase has no such slice.
  std::uint64_t updates = 0;
  std::uint64_t digest = 0;

  bool operator==(const WitnessSlice&) const = default;
};

struct HalfDone {
  static constexpr std::uint64_t no_container = ~std::uint64_t{0};

  /// The one that run_resumable() was given.
  std::uint64_t container = no_container;
  std::uint64_t slices = 0;
  /// The commit has all that these have done, and nothing of any other slice. They ascend, and no
  /// two touch.
  std::vector<SliceRange> finished = {};
  /// Only an earlier release makes these, and none has both. The oldest comes first.
  std::vector<Attempt> attempts = {};

  /// A commit of an earlier release lacks it, and so do those that go on with its phase.
  bool has_start = false;
  /// Stands for the State's values at the call, and for which containers existed.
  std::uint64_t setting = 0;
  /// The sum of tally_of() over the slices that have really been made.
  std::uint64_t tally = 0;
  WitnessSlice witness = {};

  static auto fields(auto& self) {
    return std::tie(self.container, self.slices, self.finished, self.attempts, self.has_start,
                    self.setting, self.tally, self.witness);
  }

  bool empty() const { return finished.empty() && attempts.empty(); }
  bool is_of_same_call(const HalfDone& other) const {
    return container == other.container && slices == other.slices;
  }
  /// Then a restore can only give the containers with half of a phase in them.
  bool lacks_start() const { return !empty() && !has_start; }
  /// What `tally` must be.
  std::uint64_t tally_of_finished() const;
  std::uint64_t slices_left() const;
  /// Those that are left are dealt out in turn, so the process at place p of n makes those at p,
  /// p + n and so on. This notes that each has made so many of its own.
  void add_finished(std::span<const std::uint64_t> made_by_place);
  /// One in which just those slices are left that this has finished, and `earlier` had not.
  HalfDone only_those_beyond(const HalfDone& earlier) const;
  /// Whether the ranges are as described above.
  bool is_sound() const;
};

/// Walks the slices that are not finished. The HalfDone must not change meanwhile.
class SlicesLeft {
 public:
  explicit SlicesLeft(const HalfDone& half_done) : ahead_(half_done.finished) {}

  /// The one that has that many before it. No index may be below an earlier one.
  std::uint64_t at(std::uint64_t index);

 private:
  std::span<const SliceRange> ahead_;
  std::uint64_t skipped_ = 0;
};

}  // namespace relay::state
