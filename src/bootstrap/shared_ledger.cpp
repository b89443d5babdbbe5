#include "bootstrap/shared_ledger.hpp"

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
