#include "input/reads.hpp"

#include <algorithm>
#include <iterator>

#include "dna/hash.hpp"
#include "dna/kmer.hpp"
#include "input/copies.hpp"
#include "input/gzip_split.hpp"
#include "team/collectives.hpp"

namespace kmer {
namespace {

/// There may be more inputs than a process can have descriptors.
constexpr std::size_t most_held_inputs = 32;

}  // namespace

Reads::Reads(Team& team, const Settings& settings, std::vector<InputFile>& examined,
             std::span<const relay::Rank> left_out)
    : team_(team), k_(settings.k) {
  for (std::size_t index = examined.size(); index < settings.reads.size(); ++index) {
    examined.push_back(examine_input(settings.reads[index], index < most_held_inputs));
    team.attend();
  }
  inputs_ = examined;
  fingerprint_ = pin_content(team, inputs_, settings.may_repeat_reads, left_out);
  add_gzip_shares();
  own_bytes_ = total_bytes(inputs_, /*is_gzipped=*/false) / team.size();
  for (const Share& share : gzip_shares_) own_bytes_ += share.file_bytes();
}

std::uint64_t Reads::fingerprint_of_ends() const {
  std::string text;
  for (const InputFile& input : inputs_) text += std::to_string(input.fingerprint) + " ";
  return hash_text(text);
}

std::uint64_t Reads::estimate_bases() const {
  constexpr int usual_compression = 4;
  std::uint64_t bases = 0;
  for (const InputFile& input : inputs_) {
    const std::uint64_t text_bytes = input.bytes * (input.is_gzipped ? usual_compression : 1);
    bases += input.format == Format::fastq ? text_bytes / 2 : text_bytes;
  }
  return bases;
}

bool Reads::has_gzipped() const {
  return std::ranges::any_of(inputs_, &InputFile::is_gzipped);
}

int Reads::count_rounds(std::uint64_t least_slice_bytes) const {
  constexpr std::uint64_t most_rounds = 16;
  const std::uint64_t bytes = total_bytes(inputs_, /*is_gzipped=*/false) / team_.size();
  return static_cast<int>(std::clamp<std::uint64_t>(bytes / least_slice_bytes, 1, most_rounds));
}

ReadTotals Reads::scan_plain(int slice, int slices, const BlockScanner& scan_block) {
  return scan(plain_shares(inputs_, slice, slices), scan_block);
}

ReadTotals Reads::scan_gzipped(const BlockScanner& scan_block) {
  return scan(gzip_shares_, scan_block);
}

ReadTotals Reads::scan(std::span<const Share> shares, const BlockScanner& scan_block) {
  const BlockHandler scan_and_report = [&](const TextBlock& block, std::uint64_t bytes_read) {
    scan_block(block);
    team_.report(std::min(finished_bytes_ + bytes_read, own_bytes_), own_bytes_);
  };
  ReadTotals totals;
  for (const Share& share : shares) {
    const ShareResult result = read_share(team_, share, k_, scan_and_report);
    totals += result.totals;
    if (result.checksums) checksums_ = *result.checksums;
    finished_bytes_ += share.file_bytes();
  }
  return totals;
}

void Reads::verify_gzipped() const {
  const GzipPlan plan{inputs_, team_.size()};
  if (plan.split_files().empty()) return;
  if (const std::optional<relay::Rank> rank = find_bad_checksum(team_, checksums_)) {
    report_first_fault(team_, plan.range_of(*rank)->input);
  }
  barrier(team_);
}

Census Reads::take_census() {
  Census own;
  const BlockScanner tally = [&](const TextBlock& block) {
    std::uint64_t kmers = 0;
    int run = 0;
    for (const char letter : block.text()) {
      run = is_base(letter) ? run + 1 : 0;
      kmers += run >= k_ ? 1 : 0;
    }
    own.kmers += kmers;
  };
  own.totals += scan_plain(team_.rank(), team_.size(), tally);
  own.totals += scan_gzipped(tally);
  verify_gzipped();

  Census all;
  for (const Census& part : gather(team_, own)) {
    all.totals += part.totals;
    all.kmers += part.kmers;
  }
  return all;
}

Intake Reads::conclude(const Intake& own) const {
  Intake intake;
  for (const Intake& part : gather(team_, own)) intake += part;
  return intake;
}

void Reads::add_gzip_shares() {
  const GzipPlan plan{inputs_, team_.size()};
  std::vector<InputFile> whole_files = plan.whole_files();
  if (!plan.split_files().empty()) {
    team_.move_to(Step::indexing);
    if (!enter_gzip_ranges(team_, plan.range_of(team_.rank()), gzip_shares_)) {
      std::ranges::copy(plan.split_files(), std::back_inserter(whole_files));
    }
  }
  std::ranges::copy(whole_gzip_shares(whole_files, team_.rank(), team_.size()),
                    std::back_inserter(gzip_shares_));
}

}  // namespace kmer
