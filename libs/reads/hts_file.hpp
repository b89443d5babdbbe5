// Hands an open file to htslib.
#pragma once

#include <fcntl.h>
#include <htslib/hfile.h>
#include <unistd.h>

#include <memory>
#include <new>

#include "reads/byte_source.hpp"
#include "reads/file.hpp"

namespace relay::reads {

using RawFile = std::unique_ptr<hFILE, void (*)(hFILE*)>;

/// By its descriptor, since the file may have no name, and htslib takes some names for addresses.
/// All for one file share a position, so use one at a time.
inline RawFile open_raw(const File& file) {
  const int descriptor = ::fcntl(file.descriptor(), F_DUPFD_CLOEXEC, 0);
  if (descriptor < 0 || ::lseek(descriptor, 0, SEEK_SET) != 0)
    throw_file_error("open", file.name());
  RawFile raw{hdopen(descriptor, "r"), hclose_abruptly};
  if (!raw) throw std::bad_alloc{};
  return raw;
}

/// As htslib names a place in BGZF.
inline std::int64_t virtual_offset_of(const Entry& entry) {
  return static_cast<std::int64_t>(entry.byte() << 16 | entry.skipped);
}

}  // namespace relay::reads
