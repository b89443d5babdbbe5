#include "agent/call_board.hpp"

namespace relay {
namespace {

constexpr std::size_t board_bytes = 64 << 10;
constexpr std::size_t most_probes = 32;

}  // namespace

std::optional<os::Descriptor> CallBoard::make_memory() try {
  static_assert(sizeof(Layout) <= board_bytes && std::atomic<Time>::is_always_lock_free);
  return os::make_shared_memory(board_bytes, "calls");
} catch (const Error&) {
  return std::nullopt;
}

CallBoard::CallBoard() : memory_(os::Mapping::anonymous(board_bytes)) {}

CallBoard::CallBoard(const os::Descriptor& memory)
    : memory_(os::Mapping::shared(memory, board_bytes)) {}

CallBoard::Entry& CallBoard::entry_of(AgentId host) {
  auto& entries = layout().entries;
  for (std::size_t probe = 0; probe < most_probes && host != 0; ++probe) {
    Entry& entry = entries[(host + probe) % entries.size()];
    AgentId holder = 0;
    if (entry.host.compare_exchange_strong(holder, host) || holder == host) return entry;
  }
  return own_entries_[host];
}

}  // namespace relay
