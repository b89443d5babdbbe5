// The parts that each keep some of one peer's state, and what changes several of them at once. Both
// an event (peer.hpp) and a look at the clocks (look.hpp) work on this.
#pragma once

#include "membership/detector/calling.hpp"
#include "membership/detector/challenge.hpp"
#include "membership/detector/data_check.hpp"
#include "membership/detector/liveness.hpp"
#include "membership/detector/pause_probe.hpp"

namespace relay::detector {

/// Among more, pings and their replies can keep the agents too busy to reply in time.
inline constexpr std::size_t most_peers_to_ping_freely = 256;

struct PeerState {
  /// `shared` must outlive this.
  PeerState(Context& shared, AgentAddress agent, Time now);

  Calling calling(Time now);
  /// Asks the kernel what has been answered.
  void note_answers(Time now);
  void note_acknowledgement(Time waiting_since, Time now);

  void write(const wire::Bytes& message, Time now);
  void write_news(const wire::Bytes& message, Time now);
  void look_soon(Time now);

  /// Without this, a step has nothing to do for the peer before `next_look`. Any message brings a
  /// step, and among a thousand peers most of the agent's time would go into visiting them.
  bool is_stirred = true;
  Time next_look;
  Context* context;
  AgentAddress address;
  PeerStatus status;
  /// When it was last seen to be jammed.
  Time jammed_at{};
  bool has_returned_farewell = false;
  Path path;
  Liveness liveness;
  CloseCheck close_check;
  DataCheck data_check;
  PauseProbe pause_probe;
  Challenge challenge;
  RollCaller roll_caller;
  RollAnswerer roll_answerer;
};

}  // namespace relay::detector
