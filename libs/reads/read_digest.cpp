#include "reads/read_digest.hpp"

#include <algorithm>
#include <string>
#include <string_view>

#include "crew/hash.hpp"

namespace relay::reads {
namespace {

using crew::hash_of;

/// The sum of a digest of each read. A read may be a chromosome, so it is taken in blocks.
class SumOfReads {
 public:
  void begin_read(std::string_view name) {
    sum_ = sum();
    digest_ = digest_of_block(name);
    bases_.clear();
  }

  void add_letters(std::string_view letters) {
    constexpr std::size_t block_bytes = 4096;
    for (const char letter : letters) {
      bases_.push_back(usual_letter(letter));
      if (bases_.size() < block_bytes) continue;
      digest_ = digest_of_read();
      bases_.clear();
    }
  }

  std::uint64_t sum() const { return sum_ + digest_of_read(); }

 private:
  std::uint64_t digest_of_read() const {
    return hash_of(hash_of(hash_of(digest_) + digest_of_block(bases_)));
  }

  std::uint64_t sum_ = 0;
  /// Of the current read up to `bases_`.
  std::uint64_t digest_ = 0;
  std::string bases_;
};

}  // namespace

std::vector<std::size_t> inputs_with_equal_totals(const TotalsByInput& all) {
  std::map<ReadTotals, int> inputs_with;
  for (const auto& [input, totals] : all) ++inputs_with[totals];
  std::vector<std::size_t> suspects;
  for (const auto& [input, totals] : all) {
    if (totals.records > 0 && inputs_with[totals] > 1) suspects.push_back(input);
  }
  return suspects;
}

std::uint64_t digest_reads(crew::Attendant& attendant, const InputFile& input) {
  const File file = input.open();
  const std::unique_ptr<ByteSource> source = open_source(input, file, {}, {}, &attendant);
  LineReader lines{*source};
  RecordParser parser{input.format};
  SumOfReads reads;
  while (const std::optional<LinePiece> piece = lines.next()) {
    const std::uint64_t records = parser.records();
    const std::string_view letters = parser.take(*piece);
    if (parser.records() > records) {
      const std::string_view title = piece->text.substr(1);
      reads.begin_read(title.substr(0, title.find_first_of(" \t")));
    }
    reads.add_letters(letters);
    attendant.attend();
  }
  return reads.sum();
}

}  // namespace relay::reads
