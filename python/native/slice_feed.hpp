// How a resumable phase, which runs on a thread of its own, gets its slices from Python's thread.
#pragma once

#include <condition_variable>
#include <cstddef>
#include <cstdint>
#include <cstring>
#include <exception>
#include <functional>
#include <mutex>
#include <optional>
#include <string>
#include <vector>

#include "relay/state/state.hpp"
#include "session.hpp"

namespace relay::python {

class SliceFeed {
 public:
  /// A copy, since the phase may outlast the call that was given the arrays.
  struct Batch {
    std::vector<std::uint64_t> keys;
    /// Each starts with the bytes of an amount.
    std::vector<std::uint64_t> amounts;
    bool ends_slice = false;
  };

  struct GivingUp {
    std::string message;
    /// It then waits for the script's next call, or its end.
    bool is_own_trouble = false;
  };

  explicit SliceFeed(Session& session) : session_(session) {}

  // For the phase's thread.
  void ask_for(std::uint64_t slice);
  /// Serves the other processes for a while as it waits. Ends the slice if the phase has failed,
  /// and throws Error if Python has given up.
  Batch take(Updates& updates);
  /// With the exception that ended the phase, if any.
  void end(std::exception_ptr error);

  // For Python's thread, without the GIL. Those that wait let signals through.
  /// Nothing once the phase has ended. It then throws what that threw.
  std::optional<std::uint64_t> next_slice();
  /// This throws it too.
  void give(Batch batch);
  /// Takes effect at the next batch that the phase wants.
  void give_up(const GivingUp& why);

 private:
  using Lock = std::unique_lock<std::mutex>;

  Lock wait_until(const std::function<bool()>& is_ready);

  Session& session_;
  std::mutex mutex_;
  std::condition_variable changed_;
  std::optional<std::uint64_t> wanted_slice_;
  std::optional<Batch> batch_;
  std::optional<GivingUp> why_given_up_;
  bool has_ended_ = false;
  std::exception_ptr error_;
};

/// Some counters' resumable phase, with their type erased.
struct ResumablePhase {
  template <typename Counters>
  static ResumablePhase of(Counters& counters) {
    return {[&counters](State& state, Updates& updates, std::uint64_t slices, SliceFeed& feed) {
      return state.run_resumable(counters, slices, [&](std::uint64_t slice, auto update) {
        feed.ask_for(slice);
        for (auto batch = feed.take(updates); !batch.ends_slice; batch = feed.take(updates)) {
          for (std::size_t index = 0; index < batch.keys.size(); ++index) {
            typename Counters::Value amount{};
            std::memcpy(&amount, &batch.amounts[index], sizeof amount);
            update(batch.keys[index], amount);
          }
        }
      });
    }};
  }

  std::function<Status(State&, Updates&, std::uint64_t slices, SliceFeed&)> run;
};

}  // namespace relay::python
