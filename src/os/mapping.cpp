#include "os/mapping.hpp"

#include <fcntl.h>
#include <malloc.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cerrno>
#include <cstdint>
#include <memory>

#include "os/signals.hpp"
#include "os/text.hpp"

namespace relay::os {
namespace {

constexpr std::size_t smallest_page_bytes = 4096;
// The C library may not know these. Linux has them from 5.14 and 6.1.
constexpr int madv_populate_write = 23;
constexpr int madv_collapse = 25;

/// Passing the limit on file sizes would raise SIGXFSZ instead of returning an error.
bool is_too_large_for_a_file(std::size_t bytes) {
  rlimit limit{};
  return ::getrlimit(RLIMIT_FSIZE, &limit) == 0 && bytes > limit.rlim_cur;
}

/// Allocates as much of new memory as it can on huge pages. Most systems give those to shared
/// memory only by collapsing small ones, which they copy. So it is asked while each huge page has
/// just the one small page that the kernel insists on. See journal/300-what-a-start-costs.md.
void allocate_huge_pages(const Descriptor& memory, std::size_t bytes) {
  bytes -= bytes % huge_page_bytes;
  if (bytes == 0 || is_too_large_for_a_file(bytes)) return;
  for (std::size_t end = huge_page_bytes; end <= bytes; end += huge_page_bytes) {
    const std::byte zero{};
    if (::pwrite(memory.number(), &zero, 1, static_cast<off_t>(end - 1)) != 1) return;
  }
  const Mapping mapping = Mapping::for_reading(memory);
  // It gives up if anything else has a hold on a page just then.
  constexpr int attempts = 3;
  for (int attempt = 0; attempt < attempts; ++attempt) {
    if (::madvise(mapping.bytes().data(), bytes, madv_collapse) == 0 || errno != EAGAIN) return;
  }
}

}  // namespace

Descriptor make_shared_memory(std::size_t bytes, const char* label) {
  auto memory = Descriptor::checked(::memfd_create(label, MFD_CLOEXEC), "create shared memory");
  allocate_huge_pages(memory, bytes);
  grow_shared_memory(memory, bytes);
  return memory;
}

void grow_shared_memory(const Descriptor& memory, std::size_t bytes) {
  const std::string action = concat("allocate ", bytes, " bytes of shared memory");
  if (is_too_large_for_a_file(bytes)) {
    errno = EFBIG;
    throw_error_of_memory(action + " (see ulimit -f)");
  }
  // Older kernels undo the whole call for any signal, so a fast timer could keep it from ending.
  const BlockedSignals blocked;
  while (::fallocate(memory.number(), 0, 0, static_cast<off_t>(bytes)) != 0) {
    if (errno != EINTR) throw_error_of_memory(action);
  }
}

std::size_t size_of_shared_memory(const Descriptor& memory) {
  struct stat status {};
  if (::fstat(memory.number(), &status) != 0) throw_system_error("inspect shared memory");
  return static_cast<std::size_t>(status.st_size);
}

void let_kernel_reclaim(std::span<std::byte> memory) {
  // Only whole huge pages, so that none is split.
  void* start = memory.data();
  std::size_t bytes = memory.size();
  if (std::align(huge_page_bytes, huge_page_bytes, start, bytes) == nullptr) return;
  ::madvise(start, bytes / huge_page_bytes * huge_page_bytes, MADV_FREE);
}

void trim_heap() {
#ifdef __GLIBC__
  ::malloc_trim(0);
#endif
}

Mapping::Mapping(void* start, std::size_t bytes) {
  if (start == MAP_FAILED) throw_system_error(concat("map ", bytes, " bytes of memory"));
  bytes_ = {static_cast<std::byte*>(start), bytes};
}

Mapping& Mapping::operator=(Mapping&& other) noexcept {
  std::swap(bytes_, other.bytes_);
  return *this;
}

Mapping::~Mapping() {
  if (!bytes_.empty()) ::munmap(bytes_.data(), bytes_.size());
}

Mapping Mapping::shared(const Descriptor& memory, std::size_t bytes) {
  Mapping mapping = shared(memory);
  if (mapping.bytes_.size() != bytes) {
    throw Error(
        concat("a peer's shared memory has ", mapping.bytes_.size(), " bytes, not ", bytes));
  }
  return mapping;
}

Mapping Mapping::shared(const Descriptor& memory) {
  return aligned(size_of_shared_memory(memory), MAP_SHARED | MAP_POPULATE, memory.number(),
                 PROT_READ | PROT_WRITE);
}

Mapping Mapping::for_reading(const Descriptor& memory) {
  return aligned(size_of_shared_memory(memory), MAP_SHARED, memory.number(), PROT_READ);
}

Mapping Mapping::anonymous(std::size_t bytes) {
  Mapping mapping = aligned(bytes, MAP_PRIVATE | MAP_ANONYMOUS, -1, PROT_READ | PROT_WRITE);
  ::madvise(mapping.bytes_.data(), bytes, MADV_HUGEPAGE);
  if (::madvise(mapping.bytes_.data(), bytes, madv_populate_write) == 0) return mapping;
  for (std::size_t at = 0; at < bytes; at += smallest_page_bytes) mapping.bytes_[at] = {};
  return mapping;
}

/// A huge page must be aligned, so a wider range is reserved, and then trimmed at both ends.
Mapping Mapping::aligned(std::size_t bytes, int flags, int descriptor, int access) {
  if (bytes < huge_page_bytes) return {::mmap(nullptr, bytes, access, flags, descriptor, 0), bytes};

  const auto page_bytes = static_cast<std::size_t>(::sysconf(_SC_PAGESIZE));
  const std::size_t kept_bytes = (bytes + page_bytes - 1) / page_bytes * page_bytes;
  const std::size_t wide_bytes = kept_bytes + huge_page_bytes;
  Mapping mapping{::mmap(nullptr, wide_bytes, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0),
                  wide_bytes};
  std::byte* const wide = mapping.bytes_.data();
  const std::size_t head_bytes = -reinterpret_cast<std::uintptr_t>(wide) % huge_page_bytes;
  if (head_bytes > 0) ::munmap(wide, head_bytes);
  ::munmap(wide + head_bytes + kept_bytes, huge_page_bytes - head_bytes);
  mapping.bytes_ = {wide + head_bytes, bytes};
  if (::mmap(wide + head_bytes, bytes, access, flags | MAP_FIXED, descriptor, 0) == MAP_FAILED) {
    throw_system_error(concat("map ", bytes, " bytes of memory"));
  }
  return mapping;
}

}  // namespace relay::os
