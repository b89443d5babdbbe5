// What one run consists of: the job, its program, how slow things are, and what goes wrong.
#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "membership/traffic_limits.hpp"
#include "os/clock.hpp"
#include "paths.hpp"
#include "relay/base/rank.hpp"

namespace relay::sim {

/// One for the whole sweep. Only the command line sets it, before any run begins.
inline Duration timeout = 4s;

/// A cut up to this long "heals well within the timeout": five sixths of it, as docs/chaos.md has
/// it, or 2 s less if that is shorter. But never less than half.
inline Duration harmless_cut() {
  return std::max(timeout / 2, std::min<Duration>(timeout * 5 / 6, timeout - 2s));
}

/// How often an idle connection is probed, as docs/guarantees.md has it.
inline Duration keepalive_interval() {
  return std::max(std::chrono::floor<std::chrono::seconds>(timeout / 10), 1s);
}

/// For a few rounds of messages by a third, and for finding another if that has left.
inline constexpr Duration delay_of_a_detour = 1s;

enum class Workload {
  scatter,        ///< Push, close, and pull until the end.
  cascade,        ///< Ending::when_quiet: a delivery may cause another push.
  request_reply,  ///< Two conveyors. A request is put back while its reply is refused.
  one_stalled,    ///< Two conveyors. Rank 0 pulls from the second only once the first has ended.
  stay_open,      ///< A process closes only once all its items have arrived.
};

/// Something that a process or its agent does, by which a fault can be timed.
enum class Moment {
  start,
  step,
  vote,
  done,
  alarm,
  failed,
  regroup,
  new_generation,
  // Of an agent.
  message,  ///< It is about to send one peer a report, a farewell or a part of a ballot.
  ballot,   ///< The same, for the last of those alone.
  agent_end,
};

struct Fault {
  enum class Kind {
    crash,
    crash_node,   ///< All the processes of one agent.
    freeze,       ///< The whole process stops. Its kernel does not.
    freeze_node,  ///< All the processes of one agent do.
    stall,        ///< Only the application's thread stops.
    partition,
    dead_link,
    reset_link,     ///< A link that can't resume, as over UCX, breaks between two live processes.
    leave,          ///< The process leaves in good order when its epoch ends.
    ambush,         ///< Half of the processes elsewhere die, and then a firewall shuts a host in.
    power_loss,     ///< A host's programs die with their kernel, which is back after `length`.
    moved_address,  ///< A host runs on, but its address goes to another for good.
    kill_agent,
    kill_launcher,  ///< An agent and its processes.
    end_launcher,   ///< An agent kills its processes, and leaves at once.
    stop_agent,
    stop_launcher,
    freeze_machine,  ///< Its kernel stops too.
    packet_loss,
    unmade_link,  ///< The next time that the process makes a conveyor, it can't reach a peer.
    abort,
    notice,  ///< An agent's processes are to hand over and leave.
    evict,   ///< An operator tells some process that the victim's host is dead, whether or not it
             ///< is.
    starve,  ///< The process is refused memory.
    /// A working host is drained in place of an eviction, which would cost a copy.
    evict_command,
    hand_over,  ///< The process calls leave() with a commit, so it regroups once and then leaves.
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
  /// It strikes more than half of the hosts at once.
  bool is_widespread = false;
};

/// A bug put into the fakes on purpose, to show that the checkers notice.
enum class Plant {
  none,
  dropped_item,
  repeated_item,
  reordered_item,
  early_done,
  wrong_list,
  short_list,
  split_list,
  split_outcome,
  late_news,
  no_news,
  unlogged_wait,
  sleeping_kernel,
  forged_close,
  minority_goes_on,
  false_refusal,
  silent_exit,
  late_farewell,
  early_farewell,
  reckless_budget,
  forgotten_losses,
  curt_eviction,
  deserting_bridge,
};

/// What the checkers let pass only because a bug is open. journal/1523-which-excuses-stay.md has
/// each.
enum class Excuse {
  none,
  reset_beside_a_pause,
  exit_under_a_paused_agent,
  paused_majority,
  second_timeout,
  second_cut,
  missed_farewell,
};

/// `any` is mostly `mixed`, a tenth of the time `large`, and now and then `full`. From `ambush` on,
/// the faults are fixed.
enum class Scale {
  any,
  small,
  mixed,
  flood,
  large,
  wide,
  full,
  ambush,
  big_split,
  huge,
  huge_split
};

/// Which agents can sign their packets. Under `mixed` most can, and some paths strip the
/// signatures.
enum class Signing { none, all, mixed };

struct Scenario {
  std::uint64_t seed = 0;
  std::vector<int> host_of_rank;
  int host_count = 1;
  int hops = 1;
  /// Above 1, each agent emulates several.
  int nodes_per_host = 1;

  /// Its epochs have no items, and what the lines below say of those does not apply.
  bool is_light = false;
  /// The light program then ends every epoch as if every process had pushed.
  bool has_no_early_votes = false;
  /// Otherwise it ends one epoch in so many as if one had.
  int epochs_per_push = 2;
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
  /// The spares have a host to themselves, the last.
  bool has_spare_host = false;
  /// A launcher that ends with crashed processes is started again, once.
  bool launchers_return = false;
  bool allows_minority = false;
  std::optional<Duration> pause_limit;
  /// These two are as in RecoveryFlags.
  int spare_nodes = 0;
  Duration short_timeout{};
  /// A process fails its generation once its agent says that somebody waits to be admitted.
  bool admits_early = false;
  /// The spares stand for hosts that join, so the job grows by them.
  bool adds_the_spares = false;
  /// Processes take each epoch that is done for a commit, and tell their agents what real ones do.
  bool keeps_state = false;
  /// A host with notice waits for one, hands over there, and leaves in place of regrouping.
  bool leaves_at_commits = false;

  /// Of the links between hosts.
  std::size_t block_bytes = 64;
  /// Every link then has one block and one credit, and there is nothing to share.
  bool has_least_gateways = false;
  /// In every generation whose grid suits them.
  bool has_lanes = false;
  /// Connections serve the links of later generations too. See FakeHandover.
  bool keeps_connections = false;
  /// They only delay. See FakeStream::strike().
  int most_connection_faults = 0;
  int writes_per_connection_fault = 1;
  // Of the links within a host.
  int records_per_buffer = 1;
  int buffers_per_link = 1;
  /// Whether full buffers promise more, as those of real links do.
  bool makes_promises = false;
  /// Above 1, links within a host wake their reader only when they are full or flushed.
  int crowding = 1;
  Duration longest_transit{};
  /// Besides that, between hosts.
  Duration round_trip{};
  /// From when a thread has cause to run until it does.
  Duration longest_wake_up{};
  /// From a process's death until its kernel closes one of its connections.
  Duration longest_exit{};
  /// How long a process runs on after it has left, and its launcher with it.
  Duration work_after_leaving{};
  // Of the agents' connections.
  long messages_per_socket = 1000;
  bool sends_past_losses = false;
  Signing signing = Signing::none;
  TrafficLimits traffic_limits;
  /// From an alarm until all are in the next generation, the agents may send so many for each host.
  std::optional<int> most_messages_per_host;

  std::vector<Fault> faults;
  /// Not even a cut this long may have anybody named.
  Duration longest_harmless_cut = harmless_cut();
  /// A later cut is no excuse for late news, on the hosts that neither has cut off.
  bool tells_the_first_cut_alone = false;
  /// Its dead paths are old, and a third always runs. They excuse only a little delay of any news
  /// or admission.
  bool has_a_third_for_each_path = false;
  bool has_firewalls = true;
  /// Every cut that is drawn closes ports in one direction.
  bool blocks_ports = false;
  /// Whether an agent stops when the last of its processes is frozen.
  bool agents_sleep_too = false;
  /// Whether new agents and strangers take most ports of the dead.
  bool has_taken_ports = false;
  /// If so, one in this many is a stranger.
  int usurpers_per_stranger = 4;
  Plant plant = Plant::none;
  Excuse denied = Excuse::none;

  int size() const { return static_cast<int>(host_of_rank.size()); }
  std::uint64_t node_of(int host, Rank launch_rank) const {
    return host * nodes_per_host + launch_rank % nodes_per_host;
  }
  bool can_links_resume() const;
  bool excuses(Excuse excuse) const { return excuse != denied; }
  bool has_detours() const { return traffic_limits.most_thirds > 0; }
  bool has_tiny_sockets() const { return messages_per_socket < 100; }
  bool can_sign(int host) const;
  /// Whether a signed call from the one host to the other gets through.
  bool can_sign(int caller_host, int host) const;
  Duration replacement_wait() const {
    return launchers_return ? 3s : restarts_the_crashed ? 1s : 0s;
  }
};

Scenario draw_scenario(std::uint64_t seed, Scale scale);
/// Draws what only the links between hosts care about, for a story too. Nothing else changes.
void add_gateways(Scenario& scenario);
/// Has the connections of those links fail now and then. Nothing else changes.
void add_connection_faults(Scenario& scenario);
/// Draws what only agents care about, and their faults. Call it after draw_scenario().
void add_agents(Scenario& scenario);
/// The same for a story, whose job and faults stay as they are.
void add_sockets(Scenario& scenario);
/// Adds notices, evictions, shortages of memory and a shorter timeout, before the other faults.
void add_departures(Scenario& scenario);
/// Has others take ports, and adds one fault that frees some. Nothing else changes.
void add_taken_ports(Scenario& scenario);

std::string describe(const Scenario& scenario);
std::string describe(const Fault& fault);

}  // namespace relay::sim
