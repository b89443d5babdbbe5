#include "reads/deflate_decoder.hpp"

#if RELAY_READS_HAS_ISAL
#include <isa-l/crc.h>
#include <isa-l/igzip_lib.h>
#else
#include <zlib.h>
#endif

#include <new>

#include "reads/byte_source.hpp"

namespace relay::reads {
namespace {

constexpr const char* damaged = "the gzip data is damaged (a block can't be decoded)";

/// Neither library writes to what it only reads.
std::uint8_t* bytes_of(std::span<const char> text) {
  return reinterpret_cast<std::uint8_t*>(const_cast<char*>(text.data()));
}

}  // namespace

#if RELAY_READS_HAS_ISAL

struct DeflateDecoder::State : inflate_state {};

DeflateDecoder::DeflateDecoder() : state_(std::make_unique<State>()) {}

DeflateDecoder::~DeflateDecoder() = default;

void DeflateDecoder::start(std::string_view window, int bit_count, unsigned bits) {
  isal_inflate_init(state_.get());
  if (!window.empty()) isal_inflate_set_dict(state_.get(), bytes_of(window), window.size());
  state_->read_in = bits;
  state_->read_in_length = bit_count;
}

DeflateDecoder::Step DeflateDecoder::decode(std::span<char> bytes, std::span<char> room) {
  state_->next_in = bytes_of(bytes);
  state_->avail_in = bytes.size();
  state_->next_out = bytes_of(room);
  state_->avail_out = room.size();
  if (isal_inflate(state_.get()) != ISAL_DECOMP_OK) throw Malformed(damaged);
  const bool has_ended = state_->block_state == ISAL_BLOCK_FINISH;
  return {std::ssize(bytes) - state_->avail_in - (has_ended ? state_->read_in_length / 8 : 0),
          room.size() - state_->avail_out, has_ended};
}

std::uint32_t DeflateDecoder::checksum(std::uint32_t crc, std::span<const char> text) {
  return crc32_gzip_refl(crc, bytes_of(text), text.size());
}

#else

struct DeflateDecoder::State : z_stream {};

DeflateDecoder::DeflateDecoder() : state_(std::make_unique<State>()) {
  if (inflateInit2(state_.get(), -MAX_WBITS) != Z_OK) throw std::bad_alloc{};
}

DeflateDecoder::~DeflateDecoder() {
  inflateEnd(state_.get());
}

void DeflateDecoder::start(std::string_view window, int bit_count, unsigned bits) {
  inflateReset(state_.get());
  if (!window.empty() &&
      inflateSetDictionary(state_.get(), bytes_of(window), window.size()) != Z_OK) {
    throw std::bad_alloc{};
  }
  inflatePrime(state_.get(), bit_count, static_cast<int>(bits));
}

DeflateDecoder::Step DeflateDecoder::decode(std::span<char> bytes, std::span<char> room) {
  state_->next_in = bytes_of(bytes);
  state_->avail_in = bytes.size();
  state_->next_out = bytes_of(room);
  state_->avail_out = room.size();
  const int result = inflate(state_.get(), Z_NO_FLUSH);
  if (result == Z_MEM_ERROR) throw std::bad_alloc{};
  if (result != Z_OK && result != Z_STREAM_END && result != Z_BUF_ERROR) throw Malformed(damaged);
  return {std::ssize(bytes) - state_->avail_in, room.size() - state_->avail_out,
          result == Z_STREAM_END};
}

std::uint32_t DeflateDecoder::checksum(std::uint32_t crc, std::span<const char> text) {
  return crc32_z(crc, bytes_of(text), text.size());
}

#endif

}  // namespace relay::reads
