// Both ends of a hash map's stream of keys that get 1. The keys are collected, so that many are
// hashed at once. Between nodes they then travel in runs, which take a third less than single
// updates, and in which a frequent key is only once. See journal/1830-counts-in-runs.md and
// journal/2060-counts-pass-through-one-intake.md.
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
#include "relay/updates/detail/update_sum.hpp"

namespace relay::detail {

/// A record has a key of one word, and right after it an integer of up to one word.
class CountsInRuns final : public Holder {
 public:
  enum class Verdict : std::uint8_t { taken, send_it_alone, serve_first };
  using Receive = std::function<void(const Records&)>;
  /// As PartChute::push_ones().
  using PushOnes = std::function<std::size_t(const std::uint64_t*, const Rank*, std::size_t)>;

  /// `receive` gets the updates of runs, and `pass_on` the records that belong to none.
  /// Unless it `sends_runs`, it only reads them.
  CountsInRuns(Chute& chute, std::size_t record_bytes, bool sends_runs, PushOnes push_ones,
               Receive receive, Receive pass_on);
  CountsInRuns(const CountsInRuns&) = delete;
  CountsInRuns& operator=(const CountsInRuns&) = delete;
  ~CountsInRuns();

  /// For a key that gets 1. After false, offer() it or send it alone.
  [[gnu::always_inline]] bool try_add(Chute& chute, std::uint64_t key) {
    const ThreadGuard::Gate::Pass pass{chute.gate()};
    if (chute.is_clear()) [[likely]] {
      return take(chute, key);
    }
    if (!chute.is_clear_with_flag() || !take(chute, key)) return false;
    // Only now, since a loop that does nothing but be refused is stuck.
    chute.work_flag().raise();
    return true;
  }

  /// It never waits: where there is no room, the key goes alone, and waits. If it `may_trade`, that
  /// may be an earlier key, in whose place this one stays. It lowers `allowance` by as many keys as
  /// try_add() may take from now on.
  Verdict offer(std::uint64_t& key, std::int64_t& allowance, bool may_trade);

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

  [[gnu::always_inline]] bool take(Chute& chute, std::uint64_t key) {
    if (!intake_.try_add(key)) return false;
    chute.add_to_update_sum(term_of_key(key));
    return true;
  }

  Verdict offer_to_bins(std::uint64_t key);
  Verdict offer_as_single(std::uint64_t& key, bool may_trade);
  void send_singles();
  void begin_trial();
  void start();
  void stop();
  void send_runs();
  void expand_run();

  KeyIntake intake_;
  bool has_open_runs_ = false;
  Chute& chute_;
  std::size_t record_bytes_;
  /// The bins take as much as the conveyor.
  std::size_t bins_bytes_;
  PushOnes push_ones_;
  Receive receive_;
  Receive pass_on_;
  std::unique_ptr<Sender> sender_;
  std::unique_ptr<Receiver> receiver_;
  /// By how many the updates have outnumbered the records.
  std::uint64_t more_sent_ = 0;
  std::uint64_t more_received_ = 0;
};

}  // namespace relay::detail
