// The library that decodes deflate's blocks: ISA-L if the build has it, and otherwise zlib.
#pragma once

#include <cstdint>
#include <memory>
#include <span>
#include <string_view>

namespace relay::reads {

class DeflateDecoder {
 public:
  struct Step {
    /// It is negative if the decoder gives back bytes that it had read ahead.
    std::int64_t used_bytes = 0;
    std::size_t text_bytes = 0;
    bool has_ended = false;
  };

  DeflateDecoder();
  ~DeflateDecoder();

  /// The first block begins with the lowest `bit_count` of `bits`, and may copy from `window`.
  void start(std::string_view window, int bit_count, unsigned bits);
  /// Throws Malformed.
  Step decode(std::span<char> bytes, std::span<char> room);

  /// Continues a CRC-32.
  static std::uint32_t checksum(std::uint32_t crc, std::span<const char> text);

 private:
  struct State;

  std::unique_ptr<State> state_;
};

}  // namespace relay::reads
