#include "reads/unpacker.hpp"

#include <archive.h>
#include <fmt/format.h>

#include <algorithm>
#include <cerrno>
#include <exception>
#include <new>
#include <vector>

#include "reads/frames.hpp"
#include "reads/kernel_figures.hpp"

namespace relay::reads {
namespace {

class Unpacker : public ByteSource {
 public:
  explicit Unpacker(const File& file) : packed_(file, 0) {
    if (!archive_) throw std::bad_alloc{};
    for (const auto support :
         {archive_read_support_filter_xz, archive_read_support_filter_bzip2,
          archive_read_support_format_raw, archive_read_support_format_empty}) {
      if (support(archive_.get()) == ARCHIVE_FATAL) throw std::bad_alloc{};
    }
    errno = 0;
    check(archive_read_open(archive_.get(), this, nullptr, refill, nullptr));
    archive_entry* entry = nullptr;
    is_empty_ = check(archive_read_next_header(archive_.get(), &entry)) == ARCHIVE_EOF;
  }

  bool is_packed() const { return archive_filter_code(archive_.get(), 0) != ARCHIVE_FILTER_NONE; }

  std::size_t read(std::span<char> room) override {
    const std::size_t bytes = is_empty_ ? 0 : unpack(room);
    // libarchive stops in silence at whatever it does not know after a whole stream.
    if (bytes == 0 && (file_offset() < packed_.file_offset() || packed_.read(buffer_) > 0)) {
      throw Malformed("other bytes follow the compressed data, so the file is damaged");
    }
    return bytes;
  }

  std::uint64_t file_offset() const override { return archive_filter_bytes(archive_.get(), -1); }
  std::uint64_t grown_bytes() const override { return std::max<std::int64_t>(grown_bytes_, 0); }

 private:
  /// Each block of xz may have a larger dictionary, and libarchive does not tell of that.
  std::size_t unpack(std::span<char> room) {
    const auto before = may_grow_ ? mapped_private_bytes() : std::nullopt;
    errno = 0;
    const std::size_t bytes = check(archive_read_data(archive_.get(), room.data(), room.size()));
    if (before)
      grown_bytes_ += static_cast<std::int64_t>(mapped_private_bytes().value_or(*before) - *before);
    may_grow_ = archive_filter_code(archive_.get(), 0) == ARCHIVE_FILTER_XZ;
    return bytes;
  }

  static la_ssize_t refill(archive* /*archive*/, void* context, const void** bytes) {
    auto& self = *static_cast<Unpacker*>(context);
    try {
      *bytes = self.buffer_.data();
      return static_cast<la_ssize_t>(self.packed_.read(self.buffer_));
    } catch (...) {
      self.read_error_ = std::current_exception();
      return ARCHIVE_FATAL;
    }
  }

  la_ssize_t check(la_ssize_t result) const {
    if (read_error_) std::rethrow_exception(read_error_);
    if (result >= 0) return result;
    if (archive_errno(archive_.get()) == ENOMEM || errno == ENOMEM) throw std::bad_alloc{};
    const char* const cause = archive_error_string(archive_.get());
    throw Malformed(fmt::format("the compressed data is damaged or truncated ({})",
                                cause != nullptr ? cause : "libarchive does not say how"));
  }

  PlainSource packed_;
  std::vector<char> buffer_ = std::vector<char>(64 * 1024);
  std::exception_ptr read_error_;
  std::unique_ptr<archive, int (*)(archive*)> archive_{archive_read_new(), archive_read_free};
  bool is_empty_ = false;
  bool may_grow_ = false;
  std::int64_t grown_bytes_ = 0;
};

}  // namespace

std::unique_ptr<ByteSource> open_unpacker(const File& file) {
  if (auto frames = open_frames(file)) return frames;
  auto unpacker = std::make_unique<Unpacker>(file);
  return unpacker->is_packed() ? std::move(unpacker) : nullptr;
}

}  // namespace relay::reads
