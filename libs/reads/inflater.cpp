#include "reads/inflater.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <new>
#include <utility>

namespace relay::reads {
namespace {

constexpr std::size_t buffer_bytes = 64 * 1024;
constexpr const char* truncated = "the gzip data ends early, so the file is truncated";
constexpr const char* lacks_end_block =
    "the BGZF data lacks its end block, so the file is truncated, or is from a program that writes "
    "none, such as Illumina's bcl2fastq. If you know that it is whole, give --allow-no-end-block, "
    "or compress it again, as with `zcat FILE | gzip > NEW.gz`";

[[noreturn]] void throw_damaged(const char* cause) {
  throw Malformed(fmt::format("the gzip data is damaged ({})", cause));
}

}  // namespace

Inflater::Inflater(const File& file, const Entry& entry)
    : file_(file),
      offset_(entry.byte()),
      is_in_head_(entry.bit > 0),
      is_within_member_(is_in_head_) {
  if (const int used_bits = static_cast<int>(entry.bit % 8); is_in_head_) {
    decoder_.start(entry.window, 8 - used_bits, take_byte() >> used_bits);
  }
  constexpr int with_wrapper = MAX_WBITS + 16;
  if (inflateInit2(&header_stream_, with_wrapper) != Z_OK) throw std::bad_alloc{};
}

void Inflater::stop_at_mark(std::uint64_t bit) {
  mark_bit_ = bit;
  stops_at_mark_ = true;
  buffer_.clear();
}

void Inflater::set_mark(std::uint64_t bit, std::uint64_t text_bytes) {
  mark_bit_ = bit;
  text_bytes_to_mark_ = text_bytes;
}

std::size_t Inflater::read(std::span<char> room) {
  std::size_t bytes = 0;
  while (bytes == 0 && !(stops_at_mark_ && has_reached_mark_)) {
    if (is_within_member_) {
      bytes = inflate_some(room);
    } else if (unread().empty()) {
      break;
    } else {
      begin_member();
    }
  }
  return bytes;
}

/// Empty only if no compressed bytes are left.
std::span<char> Inflater::unread() {
  if (offset_ < buffer_offset_ || offset_ >= buffer_offset_ + buffer_.size()) refill();
  return std::span{buffer_}.subspan(offset_ - buffer_offset_);
}

void Inflater::refill() {
  buffer_offset_ = offset_;
  buffer_.resize(buffer_bytes - offset_ % buffer_bytes);
  buffer_.resize(file_.read_at(offset_, buffer_));
  if (!stops_at_mark_ || *mark_bit_ / 8 >= offset_ + buffer_.size()) return;
  if (*mark_bit_ / 8 < offset_) return buffer_.clear();
  // A decoder does not tell where its blocks end. So the mark is replaced with an empty last block,
  // which it finds only if one ends there.
  buffer_.resize(*mark_bit_ / 8 - offset_ + 1);
  const int is_last_block = 1 << *mark_bit_ % 8;
  buffer_.back() = static_cast<char>((buffer_.back() & (is_last_block - 1)) | is_last_block);
  if (*mark_bit_ % 8 > 5) buffer_.push_back(0);
  buffer_.insert(buffer_.end(), {0, 0, '\xff', '\xff'});
}

std::uint8_t Inflater::take_byte() {
  const std::span<char> bytes = unread();
  if (bytes.empty()) throw Malformed(truncated);
  ++offset_;
  return bytes.front();
}

std::uint32_t Inflater::take_number() {
  std::uint32_t number = 0;
  for (int shift = 0; shift < 32; shift += 8) number |= std::uint32_t{take_byte()} << shift;
  return number;
}

/// zlib reads the header, and stops before the first block.
void Inflater::begin_member() {
  inflateReset(&header_stream_);
  header_ = {};
  header_.extra = extra_field_.data();
  header_.extra_max = static_cast<uInt>(extra_field_.size());
  inflateGetHeader(&header_stream_, &header_);
  while (header_.done != 1) {
    const std::span<char> bytes = unread();
    if (bytes.empty()) throw Malformed(truncated);
    header_stream_.next_in = header_stream_.next_out = reinterpret_cast<Bytef*>(bytes.data());
    header_stream_.avail_in = static_cast<uInt>(bytes.size());
    const int result = inflate(&header_stream_, Z_BLOCK);
    if (result != Z_OK) throw_damaged(header_stream_.msg ? header_stream_.msg : zError(result));
    offset_ += bytes.size() - header_stream_.avail_in;
  }
  close_last_member(is_bgzf_member());
  decoder_.start({}, 0, 0);
  is_within_member_ = true;
  crc_ = 0;
  member_bytes_ = 0;
}

std::size_t Inflater::inflate_some(std::span<char> room) {
  if (text_bytes_to_mark_ > 0U) room = room.first(std::min(room.size(), *text_bytes_to_mark_));
  const std::span<char> bytes = unread();
  const DeflateDecoder::Step step = decoder_.decode(bytes, room);
  if (bytes.empty() && step.text_bytes == 0 && !step.has_ended) throw Malformed(truncated);
  offset_ += step.used_bytes;
  // Members may end and begin between the last text before the mark and the mark itself.
  if (text_bytes_to_mark_ == 0U &&
      (step.text_bytes > 0 || (step.has_ended && 8 * offset_ > mark_bit_))) {
    reach_mark();
  }
  if (text_bytes_to_mark_) *text_bytes_to_mark_ -= step.text_bytes;
  if (!stops_at_mark_) crc_ = DeflateDecoder::checksum(crc_, room.first(step.text_bytes));
  member_bytes_ += step.text_bytes;
  if (is_in_head_ && !has_reached_mark_) {
    checksums_.head_crc = crc_;
    checksums_.head_bytes = member_bytes_;
  }
  if (step.has_ended) end_member();
  return step.text_bytes;
}

void Inflater::reach_mark() {
  has_reached_mark_ = true;
  text_bytes_to_mark_.reset();
  if (!is_in_head_) checksums_.tail_crc = crc_;
  checksums_.is_tail_bgzf = is_bgzf_member();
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

void Inflater::close_last_member(bool is_bgzf_next) {
  if (std::exchange(needs_end_block_, false) && !is_bgzf_next && looks_for_cuts_) {
    throw Malformed(lacks_end_block);
  }
  if (std::exchange(follows_head_, false)) {
    checksums_.is_head_closed = is_bgzf_next || !looks_for_cuts_;
  }
}

void Inflater::end_member() {
  if (stops_at_mark_ && 8 * offset_ > mark_bit_) {
    constexpr int empty_block_bits = 3 + 32;
    if (offset_ != (*mark_bit_ + empty_block_bits + 7) / 8) throw Malformed(truncated);
    return reach_mark();
  }
  is_within_member_ = false;
  needs_end_block_ = is_bgzf_member() && member_bytes_ > 0;
  follows_head_ = is_in_head_;
  const std::uint32_t stated_crc = take_number();
  const std::uint32_t stated_bytes = take_number();
  if (std::exchange(is_in_head_, false)) {
    if (!has_reached_mark_) checksums_.stated_crc = stated_crc;
  } else if (!stops_at_mark_) {
    if (stated_crc != crc_) throw_damaged("incorrect data check");
    if (stated_bytes != static_cast<std::uint32_t>(member_bytes_))
      throw_damaged("incorrect length check");
  }
  skip_padding();
  if (unread().empty()) close_last_member(/*is_bgzf_next=*/false);
}

/// Tapes and `dd conv=sync` fill a file up with zeros. Zeros with more after them are a hole.
void Inflater::skip_padding() {
  if (unread().empty() || unread().front() != 0) return;
  while (!unread().empty()) {
    if (take_byte() != 0) throw_damaged("zeros between its members");
  }
}

}  // namespace relay::reads
