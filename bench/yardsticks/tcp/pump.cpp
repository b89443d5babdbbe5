#include "yardsticks/tcp/pump.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <chrono>
#include <span>
#include <stdexcept>

#include "workload/stream.hpp"

namespace bench {

using namespace std::chrono_literals;

Pump::Pump(const relay::Job& job, relay::os::Poller& poller, Connections& connections,
           const PumpOptions& options, std::uint64_t seed)
    : job_(job),
      poller_(poller),
      active_(options.active == 0 ? connections.size() : options.active),
      room_(options.chunk_bytes) {
  // Random, so that a network that compresses gains no more here than on real updates.
  for (KeyStream keys{seed, job.rank(), options.chunk_bytes}; !keys.empty(); keys.pop()) {
    payload_.push_back(static_cast<std::byte>(keys.front()));
  }
  for (Connection& connection : connections) {
    if (connection.flow.bytes_out > 0) writes_.push_back({&connection, connection.flow.bytes_out});
    if (connection.flow.bytes_in > 0) reads_.push_back({&connection, connection.flow.bytes_in});
  }
}

Moved Pump::run() {
  Moved moved;
  bool is_stuck = false;
  while (!writes_.empty() || !reads_.empty()) {
    if (!poller_.wait(is_stuck ? 100ms : 0ms) && is_stuck) {
      if (auto failure = job_.failure()) throw JobFailed(*failure);
    }
    const std::uint64_t sent = write_round();
    const std::uint64_t received = read_round();
    moved.sent += sent;
    moved.received += received;
    is_stuck = sent + received == 0;
  }
  return moved;
}

std::uint64_t Pump::write_round() {
  std::uint64_t sent = 0;
  for (Chore& chore : std::span(writes_).first(std::min(active_, writes_.size()))) {
    Connection& connection = *chore.connection;
    if (!connection.readiness.writable) continue;
    const auto chunk = std::span(payload_).first(std::min(chore.bytes, payload_.size()));
    sent += settle(chore, connection.socket.send(chunk), connection.readiness.writable);
  }
  std::erase_if(writes_, [](const Chore& chore) { return chore.bytes == 0; });
  return sent;
}

std::uint64_t Pump::read_round() {
  std::uint64_t received = 0;
  for (Chore& chore : reads_) {
    Connection& connection = *chore.connection;
    if (!connection.readiness.readable) continue;
    const auto room = std::span(room_).first(std::min(chore.bytes, room_.size()));
    received += settle(chore, connection.socket.receive(room), connection.readiness.readable);
  }
  std::erase_if(reads_, [](const Chore& chore) { return chore.bytes == 0; });
  return received;
}

std::size_t Pump::settle(Chore& chore, relay::os::Transfer transfer, bool& is_ready) const {
  using enum relay::os::Transfer::Result;
  if (transfer.result == finished || transfer.result == broken) {
    const relay::Rank peer = chore.connection->flow.peer;
    throw std::runtime_error(fmt::format("the connection with rank {} on {} ended {} bytes early",
                                         peer, job_.host_of(peer), chore.bytes));
  }
  if (transfer.result == would_block) is_ready = false;
  chore.bytes -= transfer.bytes;
  return transfer.bytes;
}

}  // namespace bench
