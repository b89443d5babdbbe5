// A joint output that the lead writes for everyone.
#include <array>
#include <functional>
#include <limits>
#include <optional>

#include "crew/collectives.hpp"
#include "libraries.hpp"
#include "output/joint_output.hpp"
#include "output/write_buffers.hpp"

namespace kmer {
namespace {

struct Chunk {
  static constexpr std::size_t capacity = JointOutput::most_piece_bytes;
  static constexpr std::uint64_t at_the_end = std::numeric_limits<std::uint64_t>::max();

  std::uint64_t offset = at_the_end;
  std::size_t size = 0;
  std::array<char, capacity> bytes{};
};

class SingleFile : public JointOutput {
 public:
  SingleFile(Team& team, std::string path, std::shared_ptr<OutputFile> file)
      : team_(team), path_(std::move(path)), file_(std::move(file)) {
    if (file_) buffers_.emplace(team, *file_);
  }

  void write_in_rank_order(std::string_view text) override {
    const std::uint64_t own_offset = size_ + sum_below(team_, text.size());
    for (std::size_t sent = 0; sent < text.size(); sent += Chunk::capacity) {
      send(own_offset + sent, text.substr(sent, Chunk::capacity));
      team_.report(sent, text.size());
    }
    settle();
    size_ += add_up(team_, text.size());
  }

  void append_lines(std::string_view lines) override {
    while (!lines.empty()) {
      const std::size_t size = lines.rfind('\n', Chunk::capacity - 1) + 1;
      append_piece(lines.substr(0, size));
      lines.remove_prefix(size);
    }
    epoch().poll_while_busy();
  }

  void append_piece(std::string_view bytes) override { send(Chunk::at_the_end, bytes); }

  void settle() override {
    epoch().finish();
    epoch_.reset();
    if (buffers_) buffers_->flush();
  }

  void finish() override {
    settle();
    if (file_) team_.attend_during([&] { file_->sync(); });
  }

  void announce() override {
    if (file_) team_.attend_during([&] { file_->announce(); });
  }

  std::string publish() override {
    if (file_) team_.attend_during([&] { file_->publish(); });
    return path_;
  }

 private:
  using ChunkEpoch = Epoch<Chunk, std::function<void(const Chunk&, relay::Rank)>>;

  ChunkEpoch& epoch() {
    const auto write = [this](const Chunk& chunk, relay::Rank from) {
      const std::string_view bytes{chunk.bytes.data(), chunk.size};
      if (chunk.offset != Chunk::at_the_end) return buffers_->write_at(from, chunk.offset, bytes);
      buffers_->write_at(lead, size_, bytes);
      size_ += bytes.size();
    };
    if (!epoch_) epoch_.emplace(team_, write);
    return *epoch_;
  }

  void send(std::uint64_t offset, std::string_view bytes) {
    chunk_.offset = offset;
    chunk_.size = bytes.copy(chunk_.bytes.data(), Chunk::capacity);
    epoch().send(lead, chunk_);
  }

  Team& team_;
  std::string path_;
  std::shared_ptr<OutputFile> file_;
  std::optional<WriteBuffers> buffers_;
  std::optional<ChunkEpoch> epoch_;
  Chunk chunk_;
  std::uint64_t size_ = 0;
};

}  // namespace

std::unique_ptr<JointOutput> single_file_output(Team& team, const std::string& path,
                                                std::shared_ptr<OutputFile> file) {
  return std::make_unique<SingleFile>(team, path, std::move(file));
}

}  // namespace kmer
