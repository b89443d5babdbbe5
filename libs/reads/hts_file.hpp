// Hands an open file to htslib.
#pragma once

#include <fcntl.h>
#include <htslib/hfile.h>
#include <unistd.h>

#include <cerrno>
#include <memory>
#include <new>
#include <string>

#include "reads/byte_source.hpp"
#include "reads/file.hpp"
#include "reads/refusals.hpp"

namespace relay::reads {

using RawFile = std::unique_ptr<hFILE, void (*)(hFILE*)>;

/// By its descriptor, since the file may have no name, and htslib takes some names for addresses.
/// It is opened anew, since a copy of the descriptor would share its position with other readers.
inline RawFile open_raw(const File& file) {
  const std::string path = "/proc/thread-self/fd/" + std::to_string(file.descriptor());
  const int descriptor = ::open(path.c_str(), O_RDONLY | O_CLOEXEC);
  if (descriptor < 0) throw_file_error("open", file.name());
  RawFile raw{hdopen(descriptor, "r"), hclose_abruptly};
  if (raw) return raw;
  ::close(descriptor);
  throw std::bad_alloc{};
}

/// As htslib names a place in BGZF.
inline std::int64_t virtual_offset_of(const Entry& entry) {
  return static_cast<std::int64_t>(entry.byte() << 16 | entry.skipped);
}

}  // namespace relay::reads
