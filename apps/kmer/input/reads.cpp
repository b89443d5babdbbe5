#include "input/reads.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <iterator>
#include <stdexcept>

#include "dna/hash.hpp"
#include "input/gzip_split.hpp"
#include "system/host.hpp"
#include "team/collectives.hpp"

namespace kmer {

Reads::Reads(Team& team, const std::vector<std::string>& paths, int k) : team_(team), k_(k) {
  for (const std::string& path : paths) inputs_.push_back(examine_input(path));
  require_same_everywhere();
  add_gzip_shares();
  own_bytes_ = total_bytes(inputs_, /*is_gzipped=*/false) / team.size();
  for (const Share& share : gzip_shares_) own_bytes_ += share.file_bytes();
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

Intake Reads::conclude(const Intake& own) const {
  if (const std::optional<relay::Rank> rank = find_bad_checksum(team_, checksums_)) {
    report_first_fault(team_, GzipPlan{inputs_, team_.size()}.range_of(*rank)->input);
  }
  Intake intake;
  for (const Intake& part : gather(team_, own)) intake += part;
  return intake;
}

/// Each process checks its predecessor's files against its own.
std::uint64_t Reads::fingerprint() const {
  std::string text;
  for (const InputFile& input : inputs_) text += fmt::format("{} ", input.fingerprint);
  return hash_text(text);
}

void Reads::require_same_everywhere() const {
  struct Fingerprint {
    std::uint64_t input = 0;
    std::uint64_t value = 0;
  };
  auto epoch = begin_epoch<Fingerprint>(team_, [&](const Fingerprint& other, relay::Rank from) {
    const InputFile& own = inputs_.at(other.input);
    if (own.fingerprint == other.value) return;
    throw std::runtime_error(fmt::format(
        "{} is not the same file for rank {} on {} and rank {} on {}. Give every host a whole copy",
        own.path, from, team_.job().host_of(from), team_.rank(), host_name()));
  });
  const relay::Rank successor = (team_.rank() + 1) % team_.size();
  for (std::size_t index = 0; index < inputs_.size(); ++index) {
    epoch.send(successor, {index, inputs_[index].fingerprint});
  }
  epoch.finish();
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
