// Joins the small pieces that arrive from many processes into large, aligned writes. Those cost the
// kernel far less, both when they are made and when they go to the disk.
#pragma once

#include <algorithm>
#include <bit>
#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "output/output_file.hpp"
#include "team/team.hpp"

namespace kmer {

class WriteBuffers {
 public:
  /// There is one buffer for each rank.
  WriteBuffers(const Team& team, OutputFile& file)
      : file_(file), buffers_(team.size()), block_bytes_(choose_block_bytes(team)) {}

  void write_at(relay::Rank rank, std::uint64_t offset, std::string_view bytes) {
    Buffer& buffer = buffers_[rank];
    if (offset != buffer.end) flush(buffer);
    buffer.end = offset;
    while (!bytes.empty()) {
      const std::string_view part = bytes.substr(0, block_bytes_ - buffer.end % block_bytes_);
      bytes.remove_prefix(part.size());
      buffer.bytes += part;
      buffer.end += part.size();
      if (buffer.end % block_bytes_ == 0) flush(buffer);
    }
  }

  void flush() {
    for (Buffer& buffer : buffers_) flush(buffer);
  }

 private:
  struct Buffer {
    std::string bytes;
    std::uint64_t end = 0;
  };

  static std::uint64_t choose_block_bytes(const Team& team) {
    const std::uint64_t all_bytes = std::min<std::uint64_t>(team.room_bytes() / 32, 16 << 20);
    return std::bit_floor(std::clamp<std::uint64_t>(all_bytes / team.size(), 8 << 10, 256 << 10));
  }

  void flush(Buffer& buffer) {
    if (!buffer.bytes.empty()) file_.write_at(buffer.end - buffer.bytes.size(), buffer.bytes);
    buffer.bytes.clear();
  }

  OutputFile& file_;
  std::vector<Buffer> buffers_;
  std::uint64_t block_bytes_;
};

}  // namespace kmer
