// Gives items of any size the manners of a conveyor: a push takes the whole item or nothing, and
// an item can be put back.
#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <vector>

#include "updates/sized_conveyor.hpp"

namespace relay::c {

/// Has the members of FixedConveyor, so that one piece of code serves both.
class ElasticConveyor {
 public:
  using Bytes = SizedConveyor::Bytes;

  ElasticConveyor(const Job& job, const ConveyorOptions& options, std::size_t max_item_bytes,
                  std::size_t assembly_bytes);

  void begin(std::size_t item_bytes, Ending ending);
  Status advance(bool no_more_pushes);

  template <typename Body>
  auto with_item_bytes(Body body) {
    return body(item_bytes_);
  }

  bool push(Rank target, const void* item, std::size_t bytes);
  /// An item of another size stays where it is, and MisuseError is thrown.
  bool pull(void* item, Rank* from, std::size_t bytes);
  std::optional<Arrival<Bytes>> pull();
  void unpull();
  void forbid_unpull() {
    if (last_ == Last::just_pulled) last_ = Last::delivered;
  }

  Statistics statistics() const;
  const Job& job() const { return items_.job(); }
  /// Every call that changes the conveyor needs one.
  auto enter() { return items_.enter(); }

 private:
  enum class Phase { idle, open, closed, failed };
  enum class Last { delivered, just_pulled, put_back };

  template <typename Step>
  void receive(Step step);
  void check_push(Rank target, std::size_t bytes) const;
  /// Returns whether nothing is left unsent.
  bool send_unsent();

  SizedConveyor items_;
  Phase phase_ = Phase::idle;
  Ending ending_ = Ending::when_closed;
  /// The cells were last told that no more are coming, and no item has been pulled since.
  bool is_at_rest_ = false;
  std::size_t item_bytes_ = 0;

  /// A copy of the one item that was accepted although only part of it could leave.
  std::vector<std::byte> unsent_;
  std::optional<Rank> unsent_target_;

  Arrival<Bytes> last_arrival_{};
  Last last_ = Last::delivered;
  bool has_lost_an_item_ = false;

  std::uint64_t pushed_ = 0;
  std::uint64_t refused_ = 0;
  std::uint64_t pulled_ = 0;
};

}  // namespace relay::c
