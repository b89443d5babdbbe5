// Files that are compressed with zstd, xz, bzip2 or lz4, through libarchive.
#pragma once

#include <memory>

#include "input/byte_source.hpp"

namespace kmer {

inline constexpr bool has_libarchive = KMER_HAS_LIBARCHIVE != 0;

/// Null if the file is none of those. Throws Malformed. It exists only if has_libarchive.
std::unique_ptr<ByteSource> open_unpacker(const File& file);

}  // namespace kmer
