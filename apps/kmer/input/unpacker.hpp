// Files that are compressed with xz or bzip2, through libarchive, or with zstd or lz4.
#pragma once

#include <memory>

#include "input/byte_source.hpp"

namespace kmer {

inline constexpr bool has_libarchive = KMER_HAS_LIBARCHIVE != 0;

/// Null if the file is none of those. Throws Malformed. It exists only if has_libarchive.
std::unique_ptr<ByteSource> open_unpacker(const File& file);

}  // namespace kmer
