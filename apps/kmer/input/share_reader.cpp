#include "input/share_reader.hpp"

#include <algorithm>

#include "dna/kmer.hpp"

namespace kmer {
namespace {

/// A piece of a line is too short for this to overflow.
std::uint32_t sum_of_codes(std::string_view letters) {
  std::uint32_t sum = 0;
  for (const char letter : letters) sum += code_of(letter);
  return sum;
}

class BlockFiller final : public LetterSink {
 public:
  BlockFiller(const Share& share, int k, const BlockHandler& handle)
      : share_(share), overlap_(k - 1), handle_(handle) {}

  const ReadTotals& totals() const { return totals_; }

  void begin_share(const ByteSource& source) override { source_ = &source; }

  void begin_record() override {
    append("\n");
    ++totals_.records;
  }

  void add_letters(std::string_view letters) override {
    append(letters);
    totals_.bases += letters.size();
    totals_.sum_of_codes += sum_of_codes(letters);
  }

  /// The share's last k-mers reach into the next.
  std::size_t wanted_overhang() const override { return overlap_; }
  void add_overhang(std::string_view letters) override { append(letters); }
  void end_share() override { hand_over(); }

 private:
  void append(std::string_view letters) {
    while (!letters.empty()) {
      if (block_.size == TextBlock::capacity) {
        hand_over();
        std::copy(block_.letters.end() - overlap_, block_.letters.end(), block_.letters.begin());
        block_.size = overlap_;
      }
      const std::size_t taken =
          letters.copy(&block_.letters[block_.size], TextBlock::capacity - block_.size);
      block_.size += taken;
      letters.remove_prefix(taken);
    }
  }

  void hand_over() {
    handle_(block_, {std::min(source_->file_offset() - share_.begin.byte(), share_.file_bytes()),
                     source_->grown_bytes()});
  }

  const Share& share_;
  std::uint32_t overlap_;
  const BlockHandler& handle_;
  const ByteSource* source_ = nullptr;
  ReadTotals totals_;
  TextBlock block_;
};

}  // namespace

ShareResult read_share(Team& team, const Share& share, int k, const BlockHandler& handle) {
  BlockFiller filler{share, k, handle};
  const ParsedShare parsed = parse_share(team, share, filler);
  return {filler.totals(), parsed.checksums};
}

}  // namespace kmer
