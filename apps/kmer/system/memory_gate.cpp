#include "system/memory_gate.hpp"

#include <algorithm>

#include "relay/updates/detail/huge_pages.hpp"

namespace kmer {
namespace {

/// A look at the figures takes about as long as filling this much.
constexpr std::size_t least_checked_bytes = 256 << 10;
/// The reserve has room for this much from each process.
constexpr std::size_t piece_bytes = 2 << 20;
constexpr std::size_t least_page_bytes = 4096;

thread_local const MemoryGuard* guard_of_thread = nullptr;
thread_local std::uint64_t sharers = 1;

}  // namespace

MemoryGate::MemoryGate(const MemoryGuard& guard, int processes_on_host) {
  guard_of_thread = &guard;
  sharers = processes_on_host;
}

MemoryGate::~MemoryGate() {
  guard_of_thread = nullptr;
}

void MemoryGate::admit(std::size_t bytes) {
  if (bytes < least_checked_bytes || guard_of_thread == nullptr) return;
  if (!guard_of_thread->limit_bytes()) return;
  if (bytes > guard_of_thread->room_bytes(1))
    throw OverLimit{need_beyond(*guard_of_thread->limit_bytes())};
}

bool MemoryGate::is_scarce(std::size_t bytes) {
  if (guard_of_thread == nullptr || guard_of_thread->limit_bytes()) return false;
  return guard_of_thread->find_shortage(sharers * bytes).has_value();
}

void MemoryGate::take(void* memory, std::size_t bytes) {
  if (bytes < piece_bytes || !is_scarce(bytes)) return;
  for (std::size_t at = 0; at < bytes;) {
    if (const auto cause = guard_of_thread->find_shortage(0)) throw OverLimit{*cause};
    for (const std::size_t end = std::min(at + piece_bytes, bytes); at < end;
         at += least_page_bytes)
      static_cast<volatile char*>(memory)[at] = 0;
  }
}

}  // namespace kmer

// The linker sends the calls of operator new, and of the function that gives Relay's tables and
// commits their pages, through these. See CMakeLists.txt.
// NOLINTBEGIN(bugprone-reserved-identifier,readability-identifier-naming)
extern "C" {

void* __real__Znwm(std::size_t bytes);
void* __real__ZN5relay6detail14map_huge_pagesEm(std::size_t bytes);

/// A vector that grows fills only half of its new room at once, and may never fill the rest.
void* __wrap__Znwm(std::size_t bytes) {
  kmer::MemoryGate::admit(bytes / 2);
  void* const memory = __real__Znwm(bytes);
  try {
    kmer::MemoryGate::take(memory, bytes / 2);
  } catch (...) {
    ::operator delete(memory);
    throw;
  }
  return memory;
}

/// The buffer of a commit is a quarter larger than what is written to it.
void* __wrap__ZN5relay6detail14map_huge_pagesEm(std::size_t bytes) {
  kmer::MemoryGate::admit(bytes);
  void* const memory = __real__ZN5relay6detail14map_huge_pagesEm(bytes);
  try {
    kmer::MemoryGate::take(memory, bytes - bytes / 5);
  } catch (...) {
    relay::detail::unmap_huge_pages(memory, bytes);
    throw;
  }
  return memory;
}

}  // extern "C"
// NOLINTEND(bugprone-reserved-identifier,readability-identifier-naming)
