// What the processes of one host share so that they call other hosts as one: the host's budget, and
// what has been found out about each troubled path. It lies in memory that their agent hands out.
//
// There is no lock, so a paused process holds nobody up. A race costs at most a needless call.
#pragma once

#include <array>
#include <atomic>
#include <map>
#include <optional>

#include "os/clock.hpp"
#include "os/mapping.hpp"
#include "roster/roster.hpp"

namespace relay {

class CallBoard {
 public:
  /// Of one other host.
  struct Entry {
    std::atomic<AgentId> host;
    /// The third that last led there, and when.
    std::atomic<AgentId> third;
    std::atomic<Time> bridged_at;
    /// When a third was last tried, and when the direct path was while a detour stood in for it.
    std::atomic<Time> searched_at;
    std::atomic<Time> scouted_at;
    /// When a direct call last got through after trouble.
    std::atomic<Time> healed_at;
    /// When a third last had no room for a detour there.
    std::atomic<Time> crowded_at;
    /// A time after which its agent is known to have run.
    std::atomic<Time> ran_at;
  };

  struct Totals {
    /// See job/call_budget.hpp.
    std::atomic<Time> paid_until;
    /// The third that last led to any host.
    std::atomic<AgentId> third;
    /// When a third that carries a link was last asked whether it runs.
    std::atomic<Time> watched_at;
  };

  /// For the agent. Nothing if there is none to be had: each process then keeps a board to itself.
  static std::optional<os::Descriptor> make_memory();

  /// One that is not shared.
  CallBoard();
  /// Throws Error if that memory is no board.
  explicit CallBoard(const os::Descriptor& memory);

  Totals& totals() { return layout().totals; }
  /// It stays for as long as the board.
  Entry& entry_of(AgentId host);

 private:
  struct Layout {
    Totals totals;
    std::array<Entry, 1023> entries;
  };

  Layout& layout() { return *reinterpret_cast<Layout*>(memory_.bytes().data()); }

  os::Mapping memory_;
  /// For the hosts that found no room there.
  std::map<AgentId, Entry> own_entries_;
};

}  // namespace relay
