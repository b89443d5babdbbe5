// Files of zstd or lz4, through those formats' own libraries. libarchive refuses long windows,
// empty frames and a skippable frame at the start.
#pragma once

#include <memory>

#include "input/byte_source.hpp"

namespace kmer {

/// Null if the file starts with no such frame. Reading throws Malformed.
std::unique_ptr<ByteSource> open_frames(const File& file);

}  // namespace kmer
