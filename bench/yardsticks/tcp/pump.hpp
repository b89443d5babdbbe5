// The timed loop: writes and reads each connection's bytes, and does nothing else to them.
#pragma once

#include <cstddef>
#include <cstdint>
#include <vector>

#include "yardsticks/tcp/connections.hpp"

namespace bench {

struct PumpOptions {
  /// The most that one call writes or reads.
  std::size_t chunk_bytes = 256 << 10;
  /// How many connections a process writes to at a time. Zero for all.
  /// No gain is recorded for a limit (--active), so it is off. Try some on a new network. No
  /// journal entry; see bench/yardsticks/README.md.
  std::size_t active = 0;
};

struct Moved {
  std::uint64_t sent = 0;
  std::uint64_t received = 0;
};

class Pump {
 public:
  Pump(const relay::Job& job, relay::os::Poller& poller, Connections& connections,
       const PumpOptions& options, std::uint64_t seed);

  /// Returns once all is written and all has been read. It sleeps whenever it can do neither.
  /// Throws JobFailed, or std::runtime_error if a connection breaks.
  Moved run();

 private:
  /// What is left of one direction of a connection.
  struct Chore {
    Connection* connection;
    std::uint64_t bytes;
  };

  /// Each gives its connections one call apiece, and returns the bytes that moved.
  std::uint64_t write_round();
  std::uint64_t read_round();
  std::size_t settle(Chore& chore, relay::os::Transfer transfer, bool& is_ready) const;

  const relay::Job& job_;
  relay::os::Poller& poller_;
  std::size_t active_;
  std::vector<std::byte> payload_;
  std::vector<std::byte> room_;
  std::vector<Chore> writes_;
  std::vector<Chore> reads_;
};

}  // namespace bench
