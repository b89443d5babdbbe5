#include "reads/frames.hpp"

#include <fmt/format.h>
#include <lz4.h>
#include <lz4frame.h>
#include <zstd.h>
#include <zstd_errors.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <cstdint>
#include <new>
#include <string_view>
#include <vector>

#include "reads/refusals.hpp"

namespace relay::reads {
namespace {

enum class Frame : std::uint8_t { none, skippable, zstd, lz4, legacy_lz4 };

Frame frame_with(std::uint32_t magic_number) {
  if (magic_number == ZSTD_MAGICNUMBER) return Frame::zstd;
  if (magic_number == 0x184d2204) return Frame::lz4;
  if (magic_number == 0x184c2102) return Frame::legacy_lz4;
  const bool is_skippable =
      (magic_number & ZSTD_MAGIC_SKIPPABLE_MASK) == ZSTD_MAGIC_SKIPPABLE_START;
  return is_skippable ? Frame::skippable : Frame::none;
}

constexpr std::uint64_t number_bytes = sizeof(std::uint32_t);

[[noreturn]] void throw_damaged(const char* cause) {
  throw Malformed(fmt::format("the compressed data is damaged or truncated ({})", cause));
}

[[noreturn]] void throw_truncated() {
  throw_damaged("it ends within a frame");
}

std::uint32_t number_at(const File& file, std::uint64_t offset) {
  std::array<char, number_bytes> bytes{};
  if (file.read_at(offset, bytes) < bytes.size()) throw_truncated();
  std::uint32_t number = 0;
  for (const char byte : bytes) number = number >> 8 | static_cast<std::uint32_t>(byte) << 24;
  return number;
}

class Frames : public ByteSource {
 public:
  explicit Frames(const File& file) : file_(file), size_(file.size()) {
    LZ4F_dctx* context = nullptr;
    LZ4F_createDecompressionContext(&context, LZ4F_VERSION);
    lz4_.reset(context);
    if (!zstd_ || !lz4_) throw std::bad_alloc{};
    ZSTD_DCtx_setParameter(zstd_.get(), ZSTD_d_windowLogMax,
                           ZSTD_dParam_getBounds(ZSTD_d_windowLogMax).upperBound);
  }

  std::size_t read(std::span<char> room) override {
    while (frame_ != Frame::none || offset_ < size_) {
      if (frame_ == Frame::none) {
        begin_frame();
      } else if (const std::size_t bytes =
                     frame_ == Frame::legacy_lz4 ? read_legacy_lz4(room) : read_stream(room)) {
        if (first_decoder_bytes_ == 0) first_decoder_bytes_ = decoder_bytes();
        return bytes;
      }
    }
    return 0;
  }

  std::uint64_t file_offset() const override { return offset_; }
  std::uint64_t grown_bytes() const override {
    return std::max(decoder_bytes(), first_decoder_bytes_) - first_decoder_bytes_;
  }

 private:
  struct Step {
    std::size_t used_bytes = 0;
    std::size_t text_bytes = 0;
    bool has_ended = false;
  };

  std::size_t decoder_bytes() const {
    return ZSTD_sizeof_DCtx(zstd_.get()) + text_.size() + packed_.capacity();
  }

  void begin_frame() {
    if (size_ - offset_ >= number_bytes) frame_ = frame_with(number_at(file_, offset_));
    if (frame_ == Frame::none) {
      throw Malformed("other bytes follow the compressed data, so the file is damaged");
    }
    unread_ = {};
    if (frame_ == Frame::legacy_lz4) offset_ += number_bytes;
    if (frame_ != Frame::skippable) return;
    offset_ += 2 * number_bytes + number_at(file_, offset_ + number_bytes);
    if (offset_ > size_) throw_truncated();
    frame_ = Frame::none;
  }

  std::size_t read_stream(std::span<char> room) {
    constexpr std::size_t buffer_bytes = 64 << 10;
    if (unread_.empty()) {
      packed_.resize(buffer_bytes);
      unread_ = {packed_.data(), file_.read_at(offset_, packed_)};
    }
    const Step step = frame_ == Frame::zstd ? decode_zstd(room) : decode_lz4(room);
    if (unread_.empty() && step.text_bytes == 0 && !step.has_ended) throw_truncated();
    unread_.remove_prefix(step.used_bytes);
    offset_ += step.used_bytes;
    if (step.has_ended) frame_ = Frame::none;
    return step.text_bytes;
  }

  Step decode_zstd(std::span<char> room) {
    ZSTD_inBuffer input{unread_.data(), unread_.size(), 0};
    ZSTD_outBuffer output{room.data(), room.size(), 0};
    const std::size_t result = ZSTD_decompressStream(zstd_.get(), &output, &input);
    if (ZSTD_getErrorCode(result) == ZSTD_error_memory_allocation) throw std::bad_alloc{};
    if (ZSTD_isError(result) != 0) throw_damaged(ZSTD_getErrorName(result));
    return {input.pos, output.pos, result == 0};
  }

  Step decode_lz4(std::span<char> room) {
    Step step{unread_.size(), room.size()};
    errno = 0;
    const std::size_t result = LZ4F_decompress(lz4_.get(), room.data(), &step.text_bytes,
                                               unread_.data(), &step.used_bytes, nullptr);
    if (LZ4F_isError(result) != 0) throw_if_refused(file_.name());
    if (LZ4F_isError(result) != 0) throw_damaged(LZ4F_getErrorName(result));
    step.has_ended = result == 0;
    return step;
  }

  /// What `lz4 -l` writes: blocks, each after its size, up to the next frame or the end.
  std::size_t read_legacy_lz4(std::span<char> room) {
    if (!text_left_.empty()) {
      const std::size_t bytes = text_left_.copy(room.data(), room.size());
      text_left_.remove_prefix(bytes);
      return bytes;
    }
    if (offset_ == size_ || frame_with(number_at(file_, offset_)) != Frame::none) {
      frame_ = Frame::none;
    } else {
      decode_legacy_block();
    }
    return 0;
  }

  void decode_legacy_block() {
    constexpr int block_bytes = 8 << 20;
    const std::uint32_t packed_bytes = number_at(file_, offset_);
    if (packed_bytes > LZ4_COMPRESSBOUND(block_bytes)) throw_damaged("a block is too long");
    packed_.resize(packed_bytes);
    if (file_.read_at(offset_ + number_bytes, packed_) < packed_bytes) throw_truncated();
    offset_ += number_bytes + packed_bytes;
    text_.resize(block_bytes);
    const int bytes = LZ4_decompress_safe(packed_.data(), text_.data(),
                                          static_cast<int>(packed_bytes), block_bytes);
    if (bytes < 0) throw_damaged("a block can't be unpacked");
    text_left_ = {text_.data(), static_cast<std::size_t>(bytes)};
  }

  const File& file_;
  std::uint64_t size_;
  std::uint64_t offset_ = 0;
  std::size_t first_decoder_bytes_ = 0;
  /// The one that `offset_` lies in.
  Frame frame_ = Frame::none;
  std::vector<char> packed_;
  std::string_view unread_;
  /// These two only for legacy lz4.
  std::vector<char> text_;
  std::string_view text_left_;
  std::unique_ptr<ZSTD_DCtx, std::size_t (*)(ZSTD_DCtx*)> zstd_{ZSTD_createDCtx(), ZSTD_freeDCtx};
  std::unique_ptr<LZ4F_dctx, std::size_t (*)(LZ4F_dctx*)> lz4_{nullptr,
                                                               LZ4F_freeDecompressionContext};
};

}  // namespace

std::unique_ptr<ByteSource> open_frames(const File& file) {
  if (file.size() < number_bytes || frame_with(number_at(file, 0)) == Frame::none) return nullptr;
  return std::make_unique<Frames>(file);
}

}  // namespace relay::reads
