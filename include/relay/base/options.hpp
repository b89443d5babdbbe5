// Everything that can be set. An option left empty is read from the environment variable named
// beside it, and otherwise takes its default.
#pragma once

#include <chrono>
#include <cstddef>
#include <cstdint>
#include <functional>
#include <optional>
#include <span>
#include <string>

#include "relay/base/rank.hpp"

namespace relay {

class Job;

/// Both ends are included.
struct PortRange {
  std::uint16_t first = 0;
  std::uint16_t last = 0;
};

struct JobOptions {
  /// RELAY_TIMEOUT_S. A host whose kernel has not answered for this long is lost. Default: 30 s.
  std::optional<std::chrono::milliseconds> timeout;
  /// RELAY_PAUSE_LIMIT_S. A process that keeps others waiting this long is lost. Default: never.
  /// With it, a hung process no longer holds up the job; the gain was not measured. It is off
  /// because a pause should only delay, and long work without advance() looks like a hang. Set it
  /// to drop processes that hang, above your longest such work (docs/tuning.md). No journal entry
  /// covers the default; journal/bugs/43-pause-limit-expels-healthy.md shows the risk.
  std::optional<std::chrono::milliseconds> pause_limit;
  /// RELAY_LISTEN_ADDRESS. Default: the address by which this host reached the rendezvous.
  std::optional<std::string> listen_address;
  /// RELAY_PORT_RANGE, as FIRST-LAST. Each process listens on one port. Default: any port.
  std::optional<PortRange> port_range;
  /// RELAY_INTERFACE. Listen on the address that this host has on that interface, such as "ib0", or
  /// in that subnet, such as "10.1.0.0/16". Commas separate alternatives. listen_address wins.
  /// "ib0+ib1" deals both out among the processes of a node.
  std::optional<std::string> interface;
  /// If this process sees no launcher, it makes a job of one instead of being refused. It is off
  /// because a container can hide the launcher, and each rank would then run alone. Set it only if
  /// that would do no harm. See journal/1740-a-job-of-one-is-asked-for.md.
  bool may_run_alone = false;
};

/// Sizes that Relay otherwise derives from the memory bound. Zero leaves one to Relay.
struct BufferSizes {
  /// What each link within a node adds to its reader's pool.
  std::size_t ring_bytes = 0;
  /// A block of such a pool.
  std::size_t block_bytes = 0;
  /// A block between nodes.
  std::size_t frame_bytes = 0;
  /// Each link to another node brings its process four times this, for its pools and for what its
  /// grants let the kernel hold.
  std::size_t socket_bytes = 0;

  bool operator==(const BufferSizes&) const = default;
};

/// What carries items between nodes. See docs/fabrics.md.
enum class Fabric {
  tcp,
  ucx,      ///< InfiniBand or RoCE, in a build with RELAY_WITH_UCX.
  ucx_tcp,  ///< UCX's own TCP transport. It is unsafe, so only builds with the tests have it.
};

/// All but max_nap and packing must be the same in every process.
struct ConveyorOptions {
  /// RELAY_MEMORY_BYTES. The most that this conveyor may use in one process: private memory, its
  /// share of shared memory, and kernel socket buffers. Default: 8 MiB.
  std::optional<std::size_t> memory_bytes;
  /// RELAY_HOPS. 1, 2 or 3. Default: chosen to suit the job's shape and the memory bound.
  std::optional<int> hops;
  /// RELAY_MAX_NAP_S. The longest that one call of advance() sleeps when its caller is stuck.
  /// Zero turns naps off. Default: 250 ms.
  std::optional<std::chrono::microseconds> max_nap;
  /// RELAY_RING_BYTES, RELAY_BLOCK_BYTES, RELAY_FRAME_BYTES and RELAY_SOCKET_BYTES.
  BufferSizes buffers;
  /// RELAY_PACKING, on or off. What the items of a block have in common travels only once.
  /// Default: on.
  std::optional<bool> packing;
  /// RELAY_FABRIC: tcp, ucx or ucx-tcp. Default: tcp.
  /// ucx reaches InfiniBand and RoCE. Its gain there was not measured, and it is off because it has
  /// never run on such hardware. Over UCX's own TCP, 8 nodes of 4 made 237 million updates a
  /// second, against 410 with tcp. Choose ucx once it has passed the check in docs/fabrics.md on
  /// your fabric (journal/55-ucx.md). ucx_tcp is only for tests (journal/bugs/44-ucx-tcp.md).
  std::optional<Fabric> fabric;
  /// Any number that stands for what the items mean. Processes whose labels differ fail with
  /// Reason::misuse before any item passes between them. Containers set it from their types.
  /// That catches conveyors made in differing order; there is no measured gain. It is 0 because
  /// only the program knows what its items mean. Set it if two conveyors have items of one size.
  /// See journal/58-feedback-and-misuse.md.
  std::uint64_t label = 0;

  bool operator==(const ConveyorOptions&) const = default;
};

struct RegroupOptions {
  /// RELAY_REPLACEMENT_WAIT_S. How long to wait for replacements of the processes that exited.
  /// Default: only for one that `relay run --restart` is starting, and for at most 10 s.
  /// A longer wait lets others into this regroup, but the job stands idle and further losses add
  /// up. Set it if something else starts processes or launchers again, and the job must keep its
  /// size. See journal/130-whom-a-regroup-waits-for.md.
  std::optional<std::chrono::milliseconds> replacement_wait;
  /// Lets a side of any size carry on. Two sides may then both believe that they are the job.
  /// That is why it is off. It gains a job that outlives the loss of its quorum, which was not
  /// measured. Turn it on only if two jobs would do no harm, or the other side is surely dead. See
  /// journal/82-where-the-documents-promise-less.md (D11) and journal/bugs/62-minority-evicts.md.
  bool allow_minority = false;
  /// For a program that needs something on its host, such as a file. It is asked just before this
  /// process would leave on notice, and gets the ranks in `job` of all that mean to, ascending. If
  /// it returns a reason, the process stays and the hand-over counts as failed. It must not wait
  /// for other processes.
  std::function<std::optional<std::string>(const Job& job, std::span<const Rank> leavers)>
      objection_to_drain = {};
};

struct RecoveryOptions {
  /// Gives up on a failure once the job has regrouped this often without progress: a commit, of a
  /// phase or of finished slices, a hand-over, or a phase that returns `done`.
  /// The count is the job's, so newcomers stop with the rest. It must be the same in every process.
  /// RELAY_MAX_REGROUPS; default 20.
  std::optional<int> max_regroups = {};
  RegroupOptions regrouping;
  /// Gets a line on each failure and what is done about it, in the lowest survivor and in any
  /// process that was excluded. Default: a warning in Relay's log.
  std::function<void(const std::string&)> report;
};

}  // namespace relay
