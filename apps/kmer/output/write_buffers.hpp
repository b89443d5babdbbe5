// Joins the small pieces that arrive from many processes into large, aligned writes. Those cost the
// kernel far less, both when they are made and when they go to the disk. A second thread makes
// them, since the lead also has its share of the counting. See
// journal/292-the-lead-writes-behind.md.
#pragma once

#include <algorithm>
#include <bit>
#include <cstdint>
#include <future>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "output/output_file.hpp"
#include "team/team.hpp"

namespace kmer {

class WriteBuffers {
 public:
  /// There is one buffer for each rank. Nothing else may use the file until flush().
  WriteBuffers(const Team& team, OutputFile& file)
      : file_(file),
        buffers_(team.size()),
        batch_bytes_(std::min<std::uint64_t>(team.room_bytes() / 64, 8 << 20)),
        block_bytes_(std::bit_floor(
            std::clamp<std::uint64_t>(2 * batch_bytes_ / team.size(), 8 << 10, 256 << 10))) {}

  void write_at(relay::Rank rank, std::uint64_t offset, std::string_view bytes) {
    Buffer& buffer = buffers_[rank];
    if (offset != buffer.end) flush(buffer);
    buffer.end = offset;
    while (!bytes.empty()) {
      const std::string_view part = bytes.substr(0, block_bytes_ - buffer.end % block_bytes_);
      bytes.remove_prefix(part.size());
      buffer.bytes.reserve(block_bytes_);
      buffer.bytes += part;
      buffer.end += part.size();
      if (buffer.end % block_bytes_ == 0) flush(buffer);
    }
  }

  void flush() {
    for (Buffer& buffer : buffers_) flush(buffer);
    hand_over(std::launch::deferred);
    writer_.get();
  }

 private:
  struct Buffer {
    std::string bytes;
    std::uint64_t end = 0;
  };

  /// Its blocks past `count` are spare, and keep their memory.
  struct Batch {
    std::vector<Buffer> blocks;
    std::size_t count = 0;
  };

  void flush(Buffer& buffer) {
    if (buffer.bytes.empty()) return;
    if (filling_.count == filling_.blocks.size()) filling_.blocks.emplace_back();
    Buffer& block = filling_.blocks[filling_.count++];
    block.end = buffer.end;
    block.bytes.swap(buffer.bytes);
    buffer.bytes.clear();
    // Where no thread is to be had, this one writes.
    if (filling_.count * block_bytes_ >= batch_bytes_)
      hand_over(std::launch::async | std::launch::deferred);
  }

  /// Throws what writing the last batch threw.
  void hand_over(std::launch how) {
    if (writer_.valid()) writer_.get();
    std::swap(filling_, leaving_);
    filling_.count = 0;
    writer_ = std::async(how, [this] {
      for (std::size_t index = 0; index < leaving_.count; ++index) {
        const Buffer& block = leaving_.blocks[index];
        file_.write_at(block.end - block.bytes.size(), block.bytes);
      }
    });
  }

  OutputFile& file_;
  std::vector<Buffer> buffers_;
  std::uint64_t batch_bytes_;
  std::uint64_t block_bytes_;
  Batch filling_;
  Batch leaving_;
  /// Last, so that it ends before what it uses.
  std::future<void> writer_;
};

}  // namespace kmer
