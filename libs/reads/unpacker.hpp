// Files that are compressed with xz or bzip2, through libarchive, or with zstd or lz4.
#pragma once

#include <memory>

#include "reads/byte_source.hpp"

namespace relay::reads {

inline constexpr bool has_libarchive = RELAY_READS_HAS_LIBARCHIVE != 0;

/// Null if the file is none of those. Throws Malformed. It exists only if has_libarchive.
std::unique_ptr<ByteSource> open_unpacker(const File& file);

}  // namespace relay::reads
