// Takes the snapshots of a resumable phase, and goes on from one after a loss: see snapshot.hpp.
#pragma once

#include <cstdint>
#include <functional>
#include <optional>

#include "state/committer.hpp"

namespace relay::state {

class Keeper::Snapshotter {
 public:
  /// Thrown in all processes if a replay has come out otherwise. The containers must be restored.
  struct ReplayDiffers {};

  /// The same in all processes.
  struct Replay {
    StopMark mark;
    Duration time{};
  };

  Snapshotter(Job& job, Store& store, Exchange& exchange, Contents& contents, Committer& committer,
              const detail::Feed& feed);

  /// About what take() would cost in this process.
  Duration try_cost() const;
  /// With the digest of all containers, if the stop has brought it.
  void note_stop(std::optional<std::uint64_t> digest) { digest_ = digest; }
  /// All call it at a stop.
  StopMark mark(const HalfDone& half_done, const CommitPace& pace);
  /// While the containers are as at that stop. It takes none if there is no room.
  void take(const StopMark& mark) noexcept;
  void drop();

  /// Of this process's snapshot, if that is of such a call.
  const StopMark* offer(const HalfDone& call) const;
  /// All call it with the highest offer, and a process that has made that. It brings the
  /// containers from the commit to that stop, once that stop's witness has passed the check.
  Replay replay(const HalfDone& committed, StopMark::Id id, Rank holder,
                const std::function<void(const WitnessSlice&)>& check);

 private:
  /// Null if this process has nothing of the commit that the containers go back to.
  HeldCommit* base() const;
  Snapshot* own() const;
  std::uint64_t digest_of_all();
  void load(const Snapshot* snapshot);
  void make_again(const HalfDone& committed, const HalfDone& saved, const Attempt& attempt);

  Job& job_;
  Store& store_;
  Exchange& exchange_;
  Contents& contents_;
  Committer& committer_;
  const detail::Feed& feed_;
  std::optional<std::uint64_t> digest_;
};

}  // namespace relay::state
