// How one process calls another for a conveyor's link. The dialler opens with a Hello, and the
// answer is Accepted, Later or LetGo. In a roll call it opens with AskWait, and gets a WaitReport.
#pragma once

#include <cstdint>
#include <string>
#include <tuple>
#include <variant>
#include <vector>

#include "channel/channel.hpp"
#include "job/queue_survey.hpp"
#include "job/wait.hpp"
#include "membership/messages.hpp"
#include "os/address.hpp"

namespace relay {

struct Hello {
  /// Incarnations.
  std::uint64_t from = 0;
  std::uint64_t to = 0;
  /// Of the dialler's generation.
  std::uint64_t roster_id = 0;
  ConveyorId conveyor = 0;
  int hop = 0;
  /// The fingerprint of the dialler's plan for the conveyor.
  std::uint64_t plan = 0;
  /// Zero for the link's first connection. See link_keeper.hpp.
  std::uint64_t count = 0;
  bool is_detour = false;
  /// This is no connection for the link. The dialler's own calls lose full packets.
  bool asks_for_a_call = false;
  /// As the dialler's kernel has measured it on this connection.
  std::uint32_t round_trip_ms = 0;

  static auto fields(auto& self) {
    return std::tie(self.from, self.to, self.roster_id, self.conveyor, self.hop, self.plan,
                    self.count, self.is_detour, self.asks_for_a_call, self.round_trip_ms);
  }
};

using Accepted = Signal<20>;
/// The same for a link's next connection, if the program has yet to take up the one before.
using AcceptedWhileAway = Signal<22>;
/// This process is not in the dialler's generation or not ready for it, or has a later connection.
using Later = Signal<21>;

/// This process has destroyed the conveyor.
struct LetGo {
  /// Its last epoch that is done.
  Epoch done = 0;

  static auto fields(auto& self) { return std::tie(self.done); }
};

/// It is sent back, which shows that full packets get through both ways. The call then goes on as
/// if it had just opened.
struct Echo {
  std::string padding;

  static auto fields(auto& self) { return std::tie(self.padding); }
};

/// See done_query.hpp.
struct AskDone {
  std::uint64_t roster_id = 0;
  ConveyorId conveyor = 0;

  static auto fields(auto& self) { return std::tie(self.roster_id, self.conveyor); }
};

struct DoneReport {
  Epoch done = 0;

  static auto fields(auto& self) { return std::tie(self.done); }
};

struct AskWait {
  std::uint64_t roster_id = 0;
  /// The outcome of the last roll call, for a process that was at its allowance.
  bool is_relieved = false;
  bool may_double = false;

  static auto fields(auto& self) {
    return std::tie(self.roster_id, self.is_relieved, self.may_double);
  }
};

struct WaitReport {
  /// Nothing unless the process stands still.
  std::optional<Wait> wait;
  std::uint64_t since_microseconds_ago = 0;
  std::uint64_t until_microseconds_ago = 0;

  static auto fields(auto& self) {
    return std::tie(self.wait, self.since_microseconds_ago, self.until_microseconds_ago);
  }
};

/// See presence_check.hpp.
struct AskPresence {
  std::uint64_t roster_id = 0;
  /// For rank 0.
  std::uint64_t rounds_wanted = 0;

  static auto fields(auto& self) { return std::tie(self.roster_id, self.rounds_wanted); }
};

struct PresenceReport {
  std::uint64_t absent_microseconds = 0;
  std::uint64_t rounds_done = 0;

  static auto fields(auto& self) { return std::tie(self.absent_microseconds, self.rounds_done); }
};

/// See wait_tracer.hpp.
struct AskQueue {
  std::uint64_t roster_id = 0;
  QueueId queue;
  /// The answer must be younger than this.
  std::uint64_t walk_microseconds = 0;
  /// The last walk found a circle with a precaution on its trail.
  bool lifts_precautions = false;
  /// The one at whose overflow memory the trail starts.
  ConveyorId origin = 0;

  static auto fields(auto& self) {
    return std::tie(self.roster_id, self.queue, self.walk_microseconds, self.lifts_precautions,
                    self.origin);
  }
};

/// Empty until the program has called Relay again.
struct QueueReport {
  /// Of the last of this process's queues on the trail.
  std::optional<QueueWait> wait;
  bool is_in_circle = false;
  /// Among this process's queues on the trail. Each stands for a handler's conveyor and the one
  /// for which it waits.
  std::vector<std::uint64_t> precautions = {};
  /// The origin's overflow memory is among them, or if they form a circle, in that.
  bool has_origin = false;

  static auto fields(auto& self) {
    return std::tie(self.wait, self.is_in_circle, self.precautions, self.has_origin);
  }
};

using Message =
    std::variant<Hello, Accepted, Later, AskWait, WaitReport, AskPresence, PresenceReport, AskQueue,
                 QueueReport, LetGo, AskDone, DoneReport, Echo, AcceptedWhileAway>;

inline void tell(Channel& channel, const Message& message, std::vector<int> descriptors = {}) {
  channel.send(wire::encode(message), std::move(descriptors));
}

/// Where a process listens for others on its node.
os::Address local_address_of(std::uint64_t incarnation);
/// One that can't be parsed becomes one that can't be reached.
os::Address address_at(const std::string& ip, std::uint16_t port);
/// How `caller` reaches `member`.
os::Address address_of(const Member& member, const Member& caller);

}  // namespace relay
