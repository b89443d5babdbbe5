// Mapped memory. Shared memory has no name, so it goes when its last user does.
#pragma once

#include <cstddef>
#include <span>
#include <utility>

#include "os/descriptor.hpp"

namespace relay::os {

inline constexpr std::size_t huge_page_bytes = std::size_t{2} << 20;

/// Zeroed and fully allocated, so that a shortage is an error now and not a signal later.
/// It lies on huge pages, as far as they fit inside it and the system gives them. The label shows
/// in /proc.
Descriptor make_shared_memory(std::size_t bytes, const char* label = "relay");
void grow_shared_memory(const Descriptor& memory, std::size_t bytes);
std::size_t size_of_shared_memory(const Descriptor& memory);

/// For private memory whose contents no longer matter. Its pages stay, unless the system needs
/// them.
void let_kernel_reclaim(std::span<std::byte> memory);

/// Gives the heap's free pages back to the kernel, if the C library can.
void trim_heap();

class Mapping {
 public:
  Mapping() = default;
  Mapping(Mapping&& other) noexcept : bytes_(std::exchange(other.bytes_, {})) {}
  Mapping& operator=(Mapping&& other) noexcept;
  ~Mapping();

  /// Throws if the memory is not of this size.
  static Mapping shared(const Descriptor& memory, std::size_t bytes);
  static Mapping shared(const Descriptor& memory);
  /// Read-only, and mapped only as it is read.
  static Mapping for_reading(const Descriptor& memory);
  /// On huge pages, as far as they fit inside it and the system gives them.
  static Mapping anonymous(std::size_t bytes);

  std::span<std::byte> bytes() const { return bytes_; }
  /// Leaves it mapped.
  std::byte* release() { return std::exchange(bytes_, {}).data(); }

 private:
  Mapping(void* start, std::size_t bytes);
  static Mapping aligned(std::size_t bytes, int flags, int descriptor, int access);

  std::span<std::byte> bytes_;
};

}  // namespace relay::os
