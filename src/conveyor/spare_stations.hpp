// The conveyors of containers that come and go, kept for the next of their kind, which then makes
// no links. See journal/282-reusing-conveyors.md.
//
// All processes must choose alike without a message, although between two phases each may destroy
// its containers at other moments. So what is destroyed counts only once a phase has been done.
#pragma once

#include <cstddef>
#include <cstdint>
#include <list>
#include <memory>
#include <vector>

#include "conveyor/station.hpp"

namespace relay {

class SpareStations final : public detail::SpareConveyors {
 public:
  /// Null for a conveyor that is never kept.
  static SpareStations* of(detail::ConveyorClient* client);

  explicit SpareStations(const Revision& revision) : revision_(revision) {}
  SpareStations(const SpareStations&) = delete;
  SpareStations& operator=(const SpareStations&) = delete;
  ~SpareStations() override;

  /// Null if there is none of that kind. Otherwise the cursors are as its last user left them.
  std::unique_ptr<Station> take(const Station::Kind& kind, detail::PushState& push,
                                detail::PullState& pull);
  /// Keeps it for reuse, if one of its kind was also destroyed before a recent phase.
  void offer(std::unique_ptr<Station> station, const detail::PushState& push,
             const detail::PullState& pull);

  void note_phase_done() override;
  std::size_t memory_bound_bytes() const override;

 private:
  struct Spare {
    // The station reads these as it is destroyed.
    detail::PushState push;
    detail::PullState pull;
    std::unique_ptr<Station> station;
    std::uint64_t phase = 0;
  };
  struct Departure {
    Station::Kind kind;
    std::uint64_t phase = 0;

    bool operator==(const Departure&) const = default;
  };

  static void keep_newest(std::list<Spare>& spares);

  const Revision& revision_;
  /// Counts those that were done.
  std::uint64_t phase_ = 0;
  std::vector<Departure> departures_;
  /// Destroyed since the last phase, and before it.
  std::list<Spare> recent_;
  std::list<Spare> ready_;
  /// Kept only until a phase has shown that all have destroyed theirs. Any that has not would
  /// otherwise see a broken link, and not the misuse.
  std::list<Spare> parting_;
};

}  // namespace relay
