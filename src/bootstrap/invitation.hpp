// The one thing that rank 0 must tell the others by some means that is not Relay's own: where it
// listens, and the job's secret. A courier carries it.
#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string>

#include "bootstrap/launch.hpp"
#include "os/clock.hpp"
#include "relay/base/group.hpp"

namespace relay::bootstrap {

struct Invitation {
  /// A name, or a numeric address.
  std::string host;
  std::uint16_t port = 0;
  /// New for each job, so an old invitation opens no door.
  std::string secret;

  /// No text is longer.
  static constexpr std::size_t max_bytes = 512;

  std::string to_text() const;
  static std::optional<Invitation> parse(const std::string& text);
  bool operator==(const Invitation&) const = default;
};

/// The name of the local socket of this host's agent, for the job with that secret. A stranger who
/// sees it on one host can't guess it on another.
std::string agents_socket_for(const std::string& secret);
/// RELAY_STARTUP_TIMEOUT_S, for each of the two rounds.
Duration invited_timeout();

class Courier {
 public:
  virtual ~Courier() = default;

  /// In rank 0, once. Nothing says that there will be no job.
  virtual void post(const std::optional<Invitation>& invitation) = 0;
  /// In the other ranks, as often as they like. What it returns may be from an earlier job.
  /// Throws StartupError if none will ever come, and any other Error if none has yet.
  virtual Invitation fetch() = 0;
  /// Once all ranks have come. Throws StartupError if another process has tried for this one's
  /// rank, since nothing says which of the two belongs with the rest.
  virtual void confirm_rank() const {}
};

std::unique_ptr<Courier> by_broadcast(const Group& group);
/// A file that only this user can read, in RELAY_JOIN_DIR or ~/.relay, which all hosts must share.
/// It goes when rank 0's courier does, and the name is then spent. In rank 0, this throws
/// StartupError if the name is taken. One process may join several jobs, each in a turn of its own.
std::unique_ptr<Courier> by_file(const Launch& launch, int turn);
/// How often this process has asked before, for that step and name.
int next_turn(const Launch& launch);

}  // namespace relay::bootstrap
