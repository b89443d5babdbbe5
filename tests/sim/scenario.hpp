// What one run consists of: the job, its program, how slow things are, and what goes wrong.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "network.hpp"
#include "os/clock.hpp"
#include "relay/base/rank.hpp"

namespace relay::sim {

inline constexpr Duration timeout = 4s;
/// A cut up to this long "heals well within the timeout".
inline constexpr Duration harmless_cut = timeout / 2;

enum class Workload {
  scatter,        ///< Push, close, and pull until the end.
  cascade,        ///< Ending::when_quiet: a delivery may cause another push.
  request_reply,  ///< Two conveyors. A request is put back while its reply is refused.
  one_stalled,    ///< Two conveyors. Rank 0 pulls from the second only once the first has ended.
  stay_open,      ///< A process closes only once all its items have arrived.
};

/// Something that a process does, by which a fault can be timed.
enum class Moment { start, step, vote, done, alarm, failed, regroup, new_generation };

struct Fault {
  enum class Kind {
    crash,
    crash_node,
    freeze,       ///< The whole process stops. Its kernel does not.
    freeze_node,  ///< All the processes of one node do.
    stall,        ///< Only the application's thread stops.
    partition,
    dead_link,
    reset_link,     ///< One data connection breaks between two live processes.
    leave,          ///< The process leaves in good order when its epoch ends.
    ambush,         ///< All die that a host has a watch with, and then a firewall shuts it in.
    power_loss,     ///< A host's processes die with their kernel, which is back after `length`.
    moved_address,  ///< A host runs on, but its address goes to a host of newcomers for good.
  };

  Kind kind = Kind::crash;
  /// It strikes `delay` after the moment has come about for the `count`th time.
  Moment moment = Moment::start;
  int count = 1;
  Duration delay{};
  /// Whose moments count, and who is struck. If empty, anyone's count, and the last is struck.
  std::optional<Rank> victim;
  /// Of a pause or a cut. A cut without one is for good.
  std::optional<Duration> length;
  /// Of a cut, as in Cut. Both are drawn when it strikes, unless there are sides.
  std::vector<int> side_of_host;
  Cut::Manner manner = Cut::Manner::silent;
  bool is_one_way = false;
  /// Each link of a cut heals at a time of its own, up to this long before the end.
  Duration healing_time{};
};

/// A bug put into the fakes on purpose, to show that the checkers notice.
enum class Plant { none, dropped_item, repeated_item, reordered_item, early_done, wrong_list };

enum class Scale { small, mixed, flood, large, wide, ambush, big_split, huge, huge_split };

struct Scenario {
  std::uint64_t seed = 0;
  std::vector<int> host_of_rank;
  int host_count = 1;
  int hops = 1;

  Workload workload = Workload::scatter;
  int epochs = 1;
  int most_items = 0;
  bool has_hot_target = false;
  bool unpulls = false;
  bool flushes = false;
  bool has_packable_items = false;
  bool always_sorts = false;
  /// After `failed`, this share of the processes regroups and the rest leave.
  int regrouping_percent = 0;
  int spares = 0;
  bool restarts_the_crashed = false;

  /// Of the links between hosts.
  std::size_t block_bytes = 64;
  /// Every link then has one block and one credit, and there is nothing to share.
  bool has_least_gateways = false;
  // Of the links within a host.
  int records_per_buffer = 1;
  int buffers_per_link = 1;
  /// Whether full buffers promise more, as those of real links do.
  bool makes_promises = false;
  /// Above 1, links within a host wake their reader only when they are full or flushed.
  int crowding = 1;
  Duration longest_transit{};
  /// From when a thread has cause to run until it does.
  Duration longest_wake_up{};
  /// From a process's death until its kernel closes one of its connections.
  Duration longest_exit{};
  /// By host, if not empty: how early its keepalives are, which makes its watches time out apart.
  std::vector<Duration> keepalive_leads;

  std::vector<Fault> faults;
  bool has_firewalls = true;
  /// Whether newcomers and strangers take most ports of the crashed.
  bool has_taken_ports = false;
  /// If so, one in this many is a stranger.
  int usurpers_per_stranger = 4;
  Plant plant = Plant::none;

  int size() const { return static_cast<int>(host_of_rank.size()); }
};

Scenario draw_scenario(std::uint64_t seed, Scale scale);
/// Draws what only the links between hosts care about, for a story too. Nothing else changes.
void add_gateways(Scenario& scenario);
/// Has others take ports, and adds one fault that frees some. Nothing else changes.
void add_taken_ports(Scenario& scenario);

std::string describe(const Scenario& scenario);
std::string describe(const Fault& fault);

}  // namespace relay::sim
