// Between nodes, a stream of keys that get 1 travels in runs, which take a third less than single
// updates, and in which a frequent key is only once. This is both ends of that, for one hash map.
// See journal/1830-counts-in-runs.md.
#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <memory>

#include "relay/base/statistics.hpp"
#include "relay/base/window.hpp"
#include "relay/updates/detail/chute.hpp"
#include "relay/updates/detail/holder.hpp"
#include "relay/updates/detail/key_intake.hpp"

namespace relay::detail {

/// A record has a key of one word, and right after it an integer of up to one word.
class CountsInRuns final : public Holder {
 public:
  enum class Verdict : std::uint8_t { taken, send_it_alone, serve_first };
  using Receive = std::function<void(const Records&)>;

  /// `receive` gets the updates of runs, and `pass_on` the records that belong to none.
  /// Unless it `sends`, it only reads runs, and offer() must not be called.
  CountsInRuns(Chute& chute, std::size_t record_bytes, bool sends, Receive receive,
               Receive pass_on);
  CountsInRuns(const CountsInRuns&) = delete;
  CountsInRuns& operator=(const CountsInRuns&) = delete;
  ~CountsInRuns();

  /// For a key that gets 1. It never waits: where there is no room, the key goes alone, and waits.
  [[gnu::always_inline]] Verdict offer(Chute& chute, std::uint64_t key) {
    {
      const ThreadGuard::Gate::Pass pass{chute.gate()};
      if (chute.is_clear()) [[likely]] {
        if (intake_.try_add(key)) [[likely]] {
          return Verdict::taken;
        }
      } else if (!chute.is_clear_with_flag()) {
        return Verdict::send_it_alone;
      } else if (intake_.try_add(key)) {
        chute.work_flag().raise();
        return Verdict::taken;
      }
      if (intake_.limit == 0 && --singles_left_ > 0) return Verdict::send_it_alone;
    }
    return offer_slowly(key);
  }

  /// If not, only a batch with a RecordKind::run needs sort_out().
  bool has_open_runs() const { return has_open_runs_; }
  void sort_out(Records batch);
  /// Makes the counts of the conveyor's items into counts of updates.
  void correct(Statistics& statistics) const;

  std::size_t memory_bound_bytes() const override;
  void begin_phase() override;
  bool is_pending() const override;
  const char* name() const override { return "the bins of a hash map"; }
  Count count() const override;
  bool take_turn(bool is_ending) override;

 private:
  struct Sender;
  struct Receiver;

  Verdict offer_slowly(std::uint64_t key);
  void begin_trial();
  void start();
  void stop();
  void send_runs();
  void expand_run();

  /// Until keys are collected, so that a few never wait, or until a trial without runs ends.
  std::int64_t singles_left_ = 0;
  KeyIntake intake_;
  bool has_open_runs_ = false;
  Chute& chute_;
  std::size_t record_bytes_;
  /// The bins take as much as the conveyor.
  std::size_t bins_bytes_;
  Receive receive_;
  Receive pass_on_;
  std::unique_ptr<Sender> sender_;
  std::unique_ptr<Receiver> receiver_;
  /// By how many the updates have outnumbered the records.
  std::uint64_t more_sent_ = 0;
  std::uint64_t more_received_ = 0;
};

}  // namespace relay::detail
