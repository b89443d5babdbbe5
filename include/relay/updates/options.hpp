// What can be set when a container is made. It must be the same in every process.
#pragma once

#include <cstddef>
#include <limits>
#include <optional>
#include <string>

#include "relay/base/options.hpp"

namespace relay {

struct UpdateOptions {
  /// For the conveyor that carries the container's updates.
  ConveyorOptions conveyor;
  /// The cap on overflow memory, where updates from handlers wait while the conveyor is busy. Each
  /// takes its size and 8 bytes. Beyond the cap they go to a scratch file, and if no disk has room
  /// for that, the phase fails everywhere with Reason::overflow.
  /// Default: none. 4 MiB are set aside for a mailbox and 64 KiB otherwise, and more is taken as
  /// needed. A cap also limits the memory of what waits for an iteration or a plain conveyor.
  /// A cap gains a bound on that memory; no figure was measured for it. It is off because a default
  /// cap would fail sound programs on hosts without a disk. Set it if the disk, or a failed phase,
  /// is better than using up the memory. See journal/2820-beyond-a-cap-lies-a-file.md.
  std::optional<std::size_t> overflow_bytes;
  /// For a ByteMailbox: the memory in which arriving items are put together. One item of the
  /// largest size always has room, even if that takes more.
  std::size_t assembly_bytes = std::size_t{4} << 20;
  /// For an array or a hash map: a State does not keep it, so after a loss it is as it was made.
  /// That saves its copy in each commit; the gain was not measured. It is off because a container
  /// that is left out by mistake gives a wrong answer in silence. Turn it on for one whose contents
  /// need not outlive a loss. See journal/67-what-a-commit-is.md.
  bool is_scratch = false;
  /// For lists and hash maps: the cap on the memory in which updates wait during a phase. That is
  /// otherwise half of local().memory_bytes(), or up to twice it for lists. Below 4 MiB they don't
  /// wait. Under any cap, a hash map sends each update straight to its owner.
  std::size_t buffer_bytes = std::numeric_limits<std::size_t>::max();
  /// For a hash map with an operation of the program's: only the updates of each key keep their
  /// order, and the operation may run as late as the part's next read. A table of 256 MiB then
  /// applies updates in 0.6 of the time. It is off because an operation that touches more than its
  /// value could tell. Turn it on if yours does not. See journal/1851-one-path-for-updates.md.
  bool may_reorder_keys = false;
  /// For an array: after a regroup, a State leaves the survivors their elements, as it leaves them
  /// the keys of a hash map. A restore then moves only the share of those that went or came, and
  /// not the whole array. It is off because rank r of n then no longer has r, r + n, r + 2n... Turn
  /// it on if the program learns its indices from owner(), for_each() and fill(). See
  /// journal/132-moving-only-what-was-lost.md.
  bool keeps_owners = false;
  /// Commits record it, so that a reader of results can ask for the container by it. Like a label,
  /// it tells containers of the same types apart. A State's containers can't share one.
  std::string name = {};
};

}  // namespace relay
