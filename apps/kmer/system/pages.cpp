#include "system/pages.hpp"

#include <sys/mman.h>

#include <new>

#include "system/memory_gate.hpp"

namespace kmer {

Pages::Pages(std::size_t bytes) : memory_(nullptr, Unmap{bytes}) {
  MemoryGate::admit(bytes);
  void* const memory =
      ::mmap(nullptr, bytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (memory == MAP_FAILED) throw std::bad_alloc{};
  memory_.reset(memory);
  ::madvise(memory, bytes, MADV_HUGEPAGE);
  MemoryGate::take(memory, bytes);
}

void Pages::Unmap::operator()(void* memory) const {
  ::munmap(memory, bytes);
}

}  // namespace kmer
