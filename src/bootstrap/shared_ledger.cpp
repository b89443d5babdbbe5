#include "bootstrap/shared_ledger.hpp"

#include <linux/futex.h>

namespace relay {
namespace {

constexpr std::size_t first_bytes = 4096;

}  // namespace

// If it can't be had, the agent still has the channel to go by.
SharedLedger::Vigil::Vigil(SharedLedger& ledger)
    : mutex_(ledger.front().life), is_held_(::pthread_mutex_trylock(&mutex_) == 0) {}

SharedLedger::Vigil::~Vigil() {
  if (is_held_) ::pthread_mutex_unlock(&mutex_);
}

SharedLedger::SharedLedger() : SharedLedger(os::make_shared_memory(first_bytes, label)) {
  header().attendance.last_call = Clock::now();
  pthread_mutexattr_t kind;
  ::pthread_mutexattr_init(&kind);
  ::pthread_mutexattr_setpshared(&kind, PTHREAD_PROCESS_SHARED);
  ::pthread_mutexattr_setrobust(&kind, PTHREAD_MUTEX_ROBUST);
  ::pthread_mutex_init(&front().life, &kind);
  ::pthread_mutexattr_destroy(&kind);
}

SharedLedger::SharedLedger(os::Descriptor memory)
    : memory_(std::move(memory)), first_page_(os::Mapping::shared(memory_, first_bytes)) {}

LedgerMemory::Row& SharedLedger::row(ConveyorId conveyor) {
  if (conveyor >= mapped_rows().size()) {
    os::grow_shared_memory(memory_, sizeof(Front) + 2 * std::size_t{conveyor} * sizeof(Row));
    whole_ = os::Mapping::shared(memory_);
  }
  return mapped_rows()[conveyor];
}

Conduct& SharedLedger::map_conduct_for_good() const {
  std::byte* const page = os::Mapping::shared(memory_, first_bytes).release();
  return reinterpret_cast<Front*>(page)->header.conduct;
}

void SharedLedger::close_descriptor() {
  rows();
  memory_.close();
}

void SharedLedger::unmap() {
  if (!copy_.empty()) return;
  copy_.assign(first_page_.bytes().begin(), first_page_.bytes().begin() + sizeof(Front));
  memory_.close();
  first_page_ = {};
  whole_ = {};
}

bool SharedLedger::has_died() const {
  // glibc would trust the rest of the mutex, so only the kernel's word of it is read.
  const int word = std::atomic_ref{front().life.__data.__lock}.load();
  return (word & FUTEX_OWNER_DIED) != 0;
}

std::span<LedgerMemory::Row> SharedLedger::rows() {
  if (memory_ && os::size_of_shared_memory(memory_) > first_bytes)
    whole_ = os::Mapping::shared(memory_);
  return mapped_rows();
}

std::span<LedgerMemory::Row> SharedLedger::mapped_rows() {
  const auto bytes = (whole_.bytes().empty() ? start() : whole_.bytes()).subspan(sizeof(Front));
  return {reinterpret_cast<Row*>(bytes.data()), bytes.size() / sizeof(Row)};
}

}  // namespace relay
