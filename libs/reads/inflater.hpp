// Inflates a gzipped file from its start or from any of its blocks. It takes any number of members
// in a row, as bgzip and `cat a.gz b.gz` write them, and zeros after the last.
#pragma once

#include <zlib.h>

#include <array>
#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "reads/byte_source.hpp"
#include "reads/deflate_decoder.hpp"

namespace relay::reads {

/// An inflater checks the members that it sees whole. This is what it takes to check the others.
struct Checksums {
  /// From the entry to the end of the member that it lies in, or to the mark if that comes first.
  std::uint32_t head_crc = 0;
  std::uint64_t head_bytes = 0;
  /// From that member's trailer, if it ended before the mark.
  std::optional<std::uint32_t> stated_crc;
  /// Of the member that the mark lies in, so far, if it began after the entry.
  std::optional<std::uint32_t> tail_crc;
  /// Whether that member is a block of BGZF.
  bool is_tail_bgzf = false;
  /// If the member that the entry lies in is such a block: whether another follows, or none need.
  bool is_head_closed = false;
};

class Inflater : public ByteSource {
 public:
  static constexpr std::size_t window_bytes = 32 * 1024;

  Inflater(const File& file, const Entry& entry);
  Inflater(const Inflater&) = delete;
  Inflater& operator=(const Inflater&) = delete;
  ~Inflater() override { inflateEnd(&header_stream_); }

  /// Throws Malformed.
  std::size_t read(std::span<char> room) override;
  std::uint64_t file_offset() const override { return offset_; }

  /// The mark is the block at which the next share begins. This makes it the end of the text, and
  /// skips the checksums. The mark is reached only if a block does end at that bit.
  void stop_at_mark(std::uint64_t bit);
  /// For a mark that is known to come after so much text. The text goes on after it.
  void set_mark(std::uint64_t bit, std::uint64_t text_bytes);
  /// Makes it an error if BGZF stops without the empty block that marks its end.
  void look_for_cuts() { looks_for_cuts_ = true; }
  bool has_reached_mark() const { return has_reached_mark_; }
  const Checksums& checksums() const { return checksums_; }

 private:
  std::span<char> unread();
  void refill();
  std::uint8_t take_byte();
  std::uint32_t take_number();
  void begin_member();
  std::size_t inflate_some(std::span<char> room);
  void reach_mark();
  bool is_bgzf_member() const;
  bool may_lack_end_block() const;
  void close_last_member(bool is_bgzf_next);
  void end_member();
  void skip_padding();

  const File& file_;
  std::uint64_t offset_;
  std::vector<char> buffer_;
  std::uint64_t buffer_offset_ = 0;
  DeflateDecoder decoder_;
  std::optional<std::uint64_t> mark_bit_;
  std::optional<std::uint64_t> text_bytes_to_mark_;
  bool stops_at_mark_ = false;
  bool has_reached_mark_ = false;
  /// Within the member that the entry lies in the middle of.
  bool is_in_head_;
  bool is_within_member_;
  /// Of the current member so far.
  std::uint32_t crc_ = 0;
  std::uint64_t member_bytes_ = 0;
  Checksums checksums_;

  /// Of the current member, unless that is the head.
  gz_header header_{};
  z_stream header_stream_{};
  std::array<Bytef, 256> extra_field_{};
  bool looks_for_cuts_ = false;
  /// The member before was a block of BGZF with text.
  bool needs_end_block_ = false;
  bool follows_head_ = false;
};

}  // namespace relay::reads
