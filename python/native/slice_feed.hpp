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
    /// In the types of the container that it is for.
    std::vector<std::byte> keys;
    std::vector<std::byte> amounts;
    /// Updates the container that it is for.
    std::function<void(const Batch&)> send = {};
    bool ends_slice = false;
  };

  struct GivingUp {
    std::string message;
    /// It then waits for the script's next call, or its end.
    bool is_own_trouble = false;
  };

  /// The State's values as JSON, and a digest of them whatever their order.
  struct Values {
    std::string text;
    std::string digest;
  };

  /// What the phase wants of Python next. With none of these, it has ended.
  struct Request {
    /// The State's values are now these. That comes before the rest.
    std::optional<std::string> new_values;
    std::optional<std::uint64_t> slice;
    bool wants_values = false;
  };

  explicit SliceFeed(Session& session) : session_(session) {}

  // For the phase's thread.
  /// Has Python make that slice, and passes on each batch of it.
  void make(std::uint64_t slice, Updates& updates, const std::function<void(const Batch&)>& send);
  /// The values as the slices have left them. Nothing if none has been made since the last time.
  std::optional<Values> fetch_values(const Updates& updates);
  void replace_values(std::string text);
  /// With the exception that ended the phase, if any.
  void end(std::exception_ptr error);

  // For Python's thread, without the GIL. Those that wait let signals through.
  /// Once the phase has ended, it throws what that threw.
  Request next_request();
  void give_values(Values values);
  /// This throws it too.
  void give(Batch batch);
  /// Takes effect at the next batch that the phase wants.
  void give_up(const GivingUp& why);

 private:
  using Lock = std::unique_lock<std::mutex>;

  void ask_for(std::uint64_t slice);
  /// Serves the other processes for a while as it waits. Ends the slice if the phase has failed,
  /// and throws Error if Python has given up.
  Batch take(Updates& updates);
  void throw_if_given_up(Lock& lock, const Updates& updates);
  Lock wait_until(const std::function<bool()>& is_ready);

  Session& session_;
  std::mutex mutex_;
  std::condition_variable changed_;
  Request request_;
  bool may_values_differ_ = false;
  std::optional<Values> values_;
  std::optional<Batch> batch_;
  std::optional<GivingUp> why_given_up_;
  bool has_ended_ = false;
  std::exception_ptr error_;
};

/// A container's part in a resumable phase, with its type erased.
struct ResumablePhase {
  using Batch = SliceFeed::Batch;

  template <typename Argument, typename Container>
  static ResumablePhase of(Container& container) {
    using Key = typename Container::Key;
    ResumablePhase phase{.key_bytes = sizeof(Key),
                         .amount_bytes = sizeof(Argument),
                         .send = [&container](const Batch& batch) {
                           for_each<Key, Argument>(batch, [&](const Key& key, Argument argument) {
                             container.update(key, argument);
                           });
                         }};
    if constexpr (std::is_arithmetic_v<typename Container::Value> && std::integral<Key>) {
      phase.run = [&container](State& state, Updates& updates, Phase chosen, std::uint64_t slices,
                               SliceFeed& feed) {
        const auto make = [](std::uint64_t slice, auto update, SliceFeed& from, Updates& served) {
          from.make(slice, served,
                    [&](const Batch& batch) { for_each<Key, Argument>(batch, update); });
        };
        return state.run_resumable(container, chosen, slices, make, unsaved(feed), updates);
      };
    }
    return phase;
  }

  template <typename Key, typename Argument>
  static void for_each(const Batch& batch, auto update) {
    for (std::size_t index = 0; index < batch.keys.size() / sizeof(Key); ++index) {
      Key key{};
      Argument amount{};
      std::memcpy(&key, &batch.keys[index * sizeof key], sizeof key);
      std::memcpy(&amount, &batch.amounts[index * sizeof amount], sizeof amount);
      update(key, amount);
    }
  }

  /// A phase that names no container.
  static Status run_any(State& state, Updates& updates, Phase chosen, std::uint64_t slices,
                        SliceFeed& feed) {
    const auto make = [](std::uint64_t slice, SliceFeed& from, Updates& served) {
      from.make(slice, served, [](const Batch& batch) { batch.send(batch); });
    };
    return state.run_resumable(chosen, slices, make, unsaved(feed), updates);
  }

  std::size_t key_bytes = 0;
  std::size_t amount_bytes = 0;
  std::function<void(const Batch&)> send;
  /// A phase of this container alone. Only counters are named, as in the commits of format 4.
  std::function<Status(State&, Updates&, Phase, std::uint64_t slices, SliceFeed&)> run = run_any;
};

}  // namespace relay::python
