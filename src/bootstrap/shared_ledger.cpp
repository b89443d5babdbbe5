#include "bootstrap/shared_ledger.hpp"

#include <fcntl.h>

namespace relay {
namespace {

constexpr std::size_t first_bytes = 4096;

}  // namespace

SharedLedger::SharedLedger() : SharedLedger(os::make_shared_memory(first_bytes, label)) {
  header().attendance.last_call = Clock::now();
}

SharedLedger::SharedLedger(os::Descriptor memory)
    : memory_(std::move(memory)), first_page_(os::Mapping::shared(memory_, first_bytes)) {}

LedgerMemory::Row& SharedLedger::row(ConveyorId conveyor) {
  if (conveyor >= mapped_rows().size()) {
    os::grow_shared_memory(memory_, sizeof(Header) + 2 * std::size_t{conveyor} * sizeof(Row));
    whole_ = os::Mapping::shared(memory_);
  }
  return mapped_rows()[conveyor];
}

void SharedLedger::hold() {
  const struct flock whole { .l_type = F_WRLCK };
  // If it fails, the agent still has the channel to go by.
  ::fcntl(descriptor(), F_SETLK, &whole);
}

std::optional<bool> SharedLedger::is_held() const {
  struct flock whole {
    .l_type = F_WRLCK
  };
  // Unlike F_GETLK, this sees the caller's own lock too.
  if (::fcntl(descriptor(), F_OFD_GETLK, &whole) != 0) return std::nullopt;
  return whole.l_type != F_UNLCK;
}

std::span<LedgerMemory::Row> SharedLedger::rows() {
  if (os::size_of_shared_memory(memory_) > first_bytes) whole_ = os::Mapping::shared(memory_);
  return mapped_rows();
}

std::span<LedgerMemory::Row> SharedLedger::mapped_rows() {
  const auto bytes =
      (whole_.bytes().empty() ? first_page_ : whole_).bytes().subspan(sizeof(Header));
  return {reinterpret_cast<Row*>(bytes.data()), bytes.size() / sizeof(Row)};
}

}  // namespace relay
