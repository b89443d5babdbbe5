// Frames that are made by hand.
#pragma once

#include <cstring>
#include <vector>

#include "channel/frame.hpp"

namespace relay::test {

using Bytes = std::vector<std::byte>;

/// A frame as it travels.
inline Bytes sealed(FrameSequence& sequence, FrameHeader header, std::vector<Bytes> blocks = {}) {
  sequence.seal(header, std::vector<std::span<std::byte>>(blocks.begin(), blocks.end()));
  Bytes frame(frame_header_bytes);
  std::memcpy(frame.data(), &header, sizeof header);
  for (const Bytes& block : blocks) frame.insert(frame.end(), block.begin(), block.end());
  return frame;
}

inline FrameHeader header_of(const Bytes& frame) {
  FrameHeader header;
  std::memcpy(&header, frame.data(), sizeof header);
  return header;
}

}  // namespace relay::test
