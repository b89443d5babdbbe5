// Files of zstd or lz4, through those formats' own libraries. libarchive refuses long windows,
// empty frames and a skippable frame at the start.
#pragma once

#include <memory>

#include "reads/byte_source.hpp"

namespace relay::reads {

/// Null if the file starts with no such frame. Reading throws Malformed.
std::unique_ptr<ByteSource> open_frames(const File& file);

}  // namespace relay::reads
