#include "input/inflater.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <new>
#include <utility>

#include "input/bcl2fastq.hpp"

namespace kmer {
namespace {

constexpr std::size_t buffer_bytes = 64 * 1024;
constexpr const char* truncated = "the gzip data ends early, so the file is truncated";
constexpr const char* lacks_end_block =
    "the BGZF data lacks its end block, so the file is truncated. If you know that it is whole, "
    "compress it again, as with `zcat FILE | gzip > NEW.gz`";

// zlib's ways to ask for data with and without gzip's header and trailer.
constexpr int with_wrapper = MAX_WBITS + 16;
constexpr int without_wrapper = -MAX_WBITS;
// What inflate() leaves in z_stream::data_type.
constexpr int unused_bits_mask = 7;
constexpr int between_blocks = 128;

}  // namespace

Inflater::Inflater(const File& file, const Entry& entry, std::optional<std::uint64_t> mark_bit)
    : file_(file),
      compressed_(file, entry.byte()),
      buffer_(buffer_bytes),
      mark_bit_(mark_bit),
      is_in_head_(entry.bit > 0) {
  const int used_bits = static_cast<int>(entry.bit % 8);
  const int first_byte = used_bits > 0 ? take_byte() : 0;
  if (inflateInit2(&stream_, is_in_head_ ? without_wrapper : with_wrapper) != Z_OK) {
    throw std::bad_alloc{};
  }
  if (used_bits > 0) inflatePrime(&stream_, 8 - used_bits, first_byte >> used_bits);
  if (is_in_head_) {
    inflateSetDictionary(&stream_, reinterpret_cast<const Bytef*>(entry.window.data()),
                         static_cast<uInt>(entry.window.size()));
  } else {
    watch_header();
  }
}

std::size_t Inflater::read(std::span<char> room) {
  stream_.next_out = reinterpret_cast<Bytef*>(room.data());
  stream_.avail_out = static_cast<uInt>(room.size());
  while (stream_.avail_out == room.size() && !(stops_at_mark_ && has_reached_mark_) &&
         (refill() || is_within_member_)) {
    inflate_some();
  }
  return room.size() - stream_.avail_out;
}

std::string Inflater::window() {
  std::string text(window_bytes, '\0');
  uInt size = 0;
  inflateGetDictionary(&stream_, reinterpret_cast<Bytef*>(text.data()), &size);
  return text.substr(size) + text.substr(0, size);
}

/// False if no compressed bytes are left.
bool Inflater::refill() {
  if (stream_.avail_in == 0) {
    stream_.next_in = reinterpret_cast<Bytef*>(buffer_.data());
    stream_.avail_in = static_cast<uInt>(compressed_.read(buffer_));
  }
  return stream_.avail_in > 0;
}

std::uint8_t Inflater::take_byte() {
  if (!refill()) throw Malformed(truncated);
  --stream_.avail_in;
  return *stream_.next_in++;
}

/// Goes no further than the end of a block.
void Inflater::inflate_some() {
  const Bytef* const text = stream_.next_out;
  const int result = inflate(&stream_, Z_BLOCK);
  if (result == Z_MEM_ERROR) throw std::bad_alloc{};
  if (result == Z_BUF_ERROR && stream_.avail_in == 0) throw Malformed(truncated);
  if (result != Z_OK && result != Z_STREAM_END) {
    throw Malformed(fmt::format("the gzip data is damaged ({})",
                                stream_.msg != nullptr ? stream_.msg : zError(result)));
  }
  if (header_.done == 1) close_last_member(is_bgzf_member());
  if (is_in_head_ && !has_reached_mark_ && !stops_at_mark_) {
    const auto bytes = static_cast<uInt>(stream_.next_out - text);
    checksums_.head_crc = crc32(checksums_.head_crc, text, bytes);
    checksums_.head_bytes += bytes;
  }
  is_within_member_ = result != Z_STREAM_END;
  if (!is_within_member_) return end_member();

  const std::uint64_t bit = 8 * file_offset() - (stream_.data_type & unused_bits_mask);
  if ((stream_.data_type & between_blocks) != 0 && bit == mark_bit_) {
    has_reached_mark_ = true;
    if (!is_in_head_) checksums_.tail_crc = stream_.adler;
    checksums_.is_tail_bgzf = is_bgzf_member();
  }
}

void Inflater::watch_header() {
  header_ = {};
  header_.extra = extra_field_.data();
  header_.extra_max = static_cast<uInt>(extra_field_.size());
  inflateGetHeader(&stream_, &header_);
}

/// The extra field is a row of parts, each with two letters, a length of two bytes, and its data.
bool Inflater::is_bgzf_member() const {
  const std::size_t size = std::min<std::size_t>(header_.extra_len, extra_field_.size());
  for (std::size_t at = 0; at + 4 <= size;) {
    const std::size_t length = extra_field_[at + 2] + 256 * extra_field_[at + 3];
    if (extra_field_[at] == 'B' && extra_field_[at + 1] == 'C' && length == 2) return true;
    at += 4 + length;
  }
  return false;
}

/// An empty block marks the end, but Illumina's bcl2fastq writes none.
bool Inflater::may_lack_end_block() const {
  return !format_ || (format_ == Format::fastq && has_bcl2fastq_written_up_to(file_, member_end_));
}

void Inflater::close_last_member(bool is_bgzf_next) {
  if (std::exchange(needs_end_block_, false) && !is_bgzf_next && !may_lack_end_block()) {
    throw Malformed(lacks_end_block);
  }
  if (std::exchange(follows_head_, false)) {
    checksums_.is_head_closed = is_bgzf_next || may_lack_end_block();
  }
}

void Inflater::end_member() {
  needs_end_block_ = is_bgzf_member() && stream_.total_out > 0;
  follows_head_ = is_in_head_;
  if (is_in_head_) {
    // The trailer is the checksum and then the length, in four bytes each.
    std::uint64_t trailer = 0;
    for (int shift = 0; shift < 64; shift += 8) trailer |= std::uint64_t{take_byte()} << shift;
    if (!has_reached_mark_) checksums_.stated_crc = static_cast<std::uint32_t>(trailer);
    is_in_head_ = false;
  }
  member_end_ = file_offset();
  skip_padding();
  if (!refill()) close_last_member(/*is_bgzf_next=*/false);
  inflateReset2(&stream_, with_wrapper);
  watch_header();
}

/// Tapes and `dd conv=sync` fill a file up with zeros. Zeros with more after them are a hole.
void Inflater::skip_padding() {
  if (!refill() || *stream_.next_in != 0) return;
  while (refill()) {
    if (take_byte() != 0) throw Malformed("the gzip data is damaged (zeros between its members)");
  }
}

}  // namespace kmer
