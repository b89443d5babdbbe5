#include "input/byte_source.hpp"

#include <fmt/format.h>
#include <zlib.h>

#include <new>
#include <vector>

namespace kmer {
namespace {

class PlainSource : public ByteSource {
 public:
  PlainSource(const File& file, std::uint64_t begin) : file_(file), offset_(begin) {}

  std::size_t read(std::span<char> room) override {
    const std::size_t bytes = file_.read_at(offset_, room);
    offset_ += bytes;
    return bytes;
  }

  std::uint64_t file_offset() const override { return offset_; }

 private:
  const File& file_;
  std::uint64_t offset_;
};

class GzipSource : public ByteSource {
 public:
  explicit GzipSource(const File& file) : compressed_(file, 0), buffer_(buffer_bytes) {
    constexpr int expect_gzip_header = 16;
    if (inflateInit2(&stream_, MAX_WBITS + expect_gzip_header) != Z_OK) throw std::bad_alloc{};
  }
  GzipSource(const GzipSource&) = delete;
  GzipSource& operator=(const GzipSource&) = delete;
  ~GzipSource() override { inflateEnd(&stream_); }

  std::size_t read(std::span<char> room) override {
    stream_.next_out = reinterpret_cast<Bytef*>(room.data());
    stream_.avail_out = static_cast<uInt>(room.size());
    while (stream_.avail_out == room.size() && (refill() || is_within_member_)) inflate_some();
    return room.size() - stream_.avail_out;
  }

  std::uint64_t file_offset() const override { return compressed_.file_offset(); }

 private:
  static constexpr std::size_t buffer_bytes = 128 * 1024;

  /// False if no compressed bytes are left.
  bool refill() {
    if (stream_.avail_in == 0) {
      stream_.next_in = reinterpret_cast<Bytef*>(buffer_.data());
      stream_.avail_in = static_cast<uInt>(compressed_.read(buffer_));
    }
    return stream_.avail_in > 0;
  }

  void inflate_some() {
    const int result = inflate(&stream_, Z_NO_FLUSH);
    is_within_member_ = result != Z_STREAM_END;
    if (result == Z_STREAM_END) {
      inflateReset(&stream_);
    } else if (result == Z_BUF_ERROR) {
      throw Malformed("the gzip data ends early, so the file is truncated");
    } else if (result == Z_MEM_ERROR) {
      throw std::bad_alloc{};
    } else if (result != Z_OK) {
      throw Malformed(fmt::format("the gzip data is damaged ({})",
                                  stream_.msg != nullptr ? stream_.msg : zError(result)));
    }
  }

  PlainSource compressed_;
  std::vector<char> buffer_;
  z_stream stream_{};
  bool is_within_member_ = false;
};

}  // namespace

std::unique_ptr<ByteSource> plain_source(const File& file, std::uint64_t begin) {
  return std::make_unique<PlainSource>(file, begin);
}

std::unique_ptr<ByteSource> gzip_source(const File& file) {
  return std::make_unique<GzipSource>(file);
}

}  // namespace kmer
