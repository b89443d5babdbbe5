// What a convey_t points to: bale's states and results, around a conveyor of relay.h.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <cstdlib>
#include <memory>
#include <optional>

#include "convey.h"
#include "errors.hpp"
#include "relay.h"
#include "relay/base/window.h"

namespace relay::convey {

struct Settings {
  /// Only an elastic conveyor has one.
  std::optional<std::size_t> item_bound;
  std::size_t max_bytes = SIZE_MAX;
  std::uint64_t options = 0;
};

/// The public members are the functions of convey.h.
class Conveyor {
 public:
  Conveyor(relay_job* job, const Settings& settings);

  int begin(std::size_t item_bytes);
  int advance(bool done);
  int reset();
  /// convey_OK, or an error if the conveyor is still in use.
  int check_free();

  // Relay checks each push and pull anyway, so these look for the reason only once it has objected.
  int push(const void* item, std::int64_t pe) {
    const int result = relay_push(inner_.get(), rank_of(pe), item);
    return result >= 0 ? result : reject_push("convey_push", item_bytes_, pe);
  }

  int pull(void* item, std::int64_t* from) {
    if (state_ == State::dormant) return reject("convey_pull", wrong_state);
    int sender = 0;
    const int result = relay_pull(inner_.get(), item, from != nullptr ? &sender : nullptr);
    if (result > 0 && from != nullptr) *from = sender;
    return result >= 0 ? result : reject_pull(item);
  }

  void* apull(std::int64_t* from) {
    return pull(aligned_item_.get(), from) == convey_OK ? aligned_item_.get() : nullptr;
  }

  int epush(std::size_t bytes, const void* item, std::int64_t pe);
  int epull(convey_item_t* result);
  int unpull();

  bool is_dormant() const { return state_ == State::dormant; }
  bool is_elastic() const { return settings_.item_bound.has_value(); }
  std::size_t item_bytes() const { return is_dormant() ? 0 : item_bytes_; }
  std::int64_t statistic(int which) const;

 private:
  enum class State { dormant, working, endgame, complete, failed };
  using Counts = std::array<std::int64_t, convey_CUMULATIVE>;

  template <auto Free>
  struct FreeWith {
    void operator()(auto* pointer) const { Free(pointer); }
  };

  /// A number that does not fit must not wrap round to a valid rank.
  static int rank_of(std::int64_t pe) {
    return pe == static_cast<int>(pe) ? static_cast<int>(pe) : -1;
  }

  // These return what the functions of relay.h return.
  int make_room_for(std::size_t item_bytes);
  int make_inner(std::size_t max_item_bytes);
  int wait_for_all();
  int run_empty_epoch(std::size_t item_bytes, relay_ending ending);

  int reject(const char* call, Error error);
  int reject_pull(const void* item);
  int reject_push(const char* call, std::size_t bytes, std::int64_t pe);
  int fail(const char* call, int relay_result);
  void give_up_if_failed(const char* call) const;
  void warn_if_wish_is_passed() const;
  Counts totals() const;

  void open_windows();
  void close_windows();

  /// First, because that is where the inline push and pull look for it.
  relay_windows windows_{};
  /// Made by begin(), which is the first to know the item size.
  std::unique_ptr<relay_conveyor, FreeWith<relay_conveyor_free>> inner_;
  std::unique_ptr<void, FreeWith<std::free>> aligned_item_;
  State state_ = State::dormant;
  std::size_t item_bytes_ = 0;
  std::size_t max_item_bytes_ = 0;
  relay_job* job_;
  Settings settings_;
  /// A bit for each error that has been printed.
  unsigned printed_errors_ = 0;
  /// All but what inner_ counts itself.
  Counts counts_{};
  Counts totals_at_reset_{};
};

}  // namespace relay::convey

struct conveyor : relay::convey::Conveyor {
  using Conveyor::Conveyor;
};
