#include "output/gzip.hpp"

#include <new>
#include <stdexcept>
#include <utility>

namespace kmer {
namespace {

/// Each process writes at least one member, since an empty file is not gzip.
class GzippedOutput : public JointOutput {
 public:
  GzippedOutput(Team& team, std::unique_ptr<JointOutput> output)
      : team_(team), output_(std::move(output)) {}

  void write_in_rank_order(std::string_view text) override {
    constexpr std::size_t member_text_bytes = 1 << 18;
    std::string members{packer_.pack(text.substr(0, member_text_bytes))};
    for (std::size_t at = member_text_bytes; at < text.size(); at += member_text_bytes) {
      members += packer_.pack(text.substr(at, member_text_bytes));
      team_.attend();
    }
    output_->write_in_rank_order(members);
    is_written_in_order_ = true;
  }

  void append_lines(std::string_view lines) override {
    unpacked_lines_ += lines;
    std::string_view rest = unpacked_lines_;
    while (rest.size() > most_text_bytes) {
      const std::size_t size = rest.rfind('\n', most_text_bytes - 1) + 1;
      append_piece(rest.substr(0, size));
      rest.remove_prefix(size);
    }
    unpacked_lines_.erase(0, unpacked_lines_.size() - rest.size());
    // So that the lead writes what the others send, even while it has nothing to add.
    output_->append_lines({});
  }

  void append_piece(std::string_view bytes) override { output_->append_piece(packer_.pack(bytes)); }

  void settle() override { output_->settle(); }

  void finish() override {
    if (!is_written_in_order_) append_piece(unpacked_lines_);
    output_->finish();
  }

  void announce() override { output_->announce(); }
  std::string publish() override { return output_->publish(); }
  void remove_replaced() override { output_->remove_replaced(); }

 private:
  /// Leaves room for a member's header, and for text that does not shrink.
  static constexpr std::size_t most_text_bytes = most_piece_bytes - 100;

  Team& team_;
  std::unique_ptr<JointOutput> output_;
  GzipPacker packer_;
  std::string unpacked_lines_;
  bool is_written_in_order_ = false;
};

}  // namespace

GzipPacker::GzipPacker() {
  constexpr int window_bits_with_gzip_header = MAX_WBITS + 16;
  constexpr int usual_memory_level = 8;
  // Higher levels gain little on bases, for much time. See journal/99-what-relay-kmer-refuses.md.
  if (::deflateInit2(&stream_, Z_BEST_SPEED, Z_DEFLATED, window_bits_with_gzip_header,
                     usual_memory_level, Z_DEFAULT_STRATEGY) != Z_OK) {
    throw std::bad_alloc{};
  }
}

GzipPacker::~GzipPacker() {
  ::deflateEnd(&stream_);
}

std::string_view GzipPacker::pack(std::string_view text) {
  ::deflateReset(&stream_);
  member_.resize(::deflateBound(&stream_, text.size()));
  stream_.next_in = reinterpret_cast<Bytef*>(const_cast<char*>(text.data()));
  stream_.avail_in = static_cast<uInt>(text.size());
  stream_.next_out = reinterpret_cast<Bytef*>(member_.data());
  stream_.avail_out = static_cast<uInt>(member_.size());
  if (::deflate(&stream_, Z_FINISH) != Z_STREAM_END || stream_.total_in != text.size()) {
    throw std::runtime_error("zlib could not compress an output. Use a name without .gz");
  }
  return {member_.data(), stream_.total_out};
}

std::unique_ptr<JointOutput> gzipped(Team& team, std::unique_ptr<JointOutput> output) {
  return std::make_unique<GzippedOutput>(team, std::move(output));
}

}  // namespace kmer
