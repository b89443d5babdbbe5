#include "input/reads.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <stdexcept>

#include "team/epoch.hpp"

namespace kmer {

Reads::Reads(Team& team, const std::vector<std::string>& paths, int k) : team_(team), k_(k) {
  for (const std::string& path : paths) inputs_.push_back(examine_input(path));
  require_same_everywhere();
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

void Reads::scan(const std::function<void(const TextBlock&)>& scan_block,
                 const std::function<void()>& keep_up) {
  const auto scan_here = [&](const TextBlock& block) {
    scan_block(block);
    keep_up();
  };
  if (std::ranges::none_of(inputs_, &InputFile::is_gzipped)) return read_own_shares(scan_here);

  // Inflating is the bottleneck, so a process that inflates deals its blocks out for scanning.
  const auto receive = [&](const TextBlock& block, relay::Rank) { scan_here(block); };
  Epoch<TextBlock, decltype(receive)> dealing{team_, team_.second_conveyor(), receive};
  const std::vector<relay::Rank> assistants = assistants_of(inputs_, team_.rank(), team_.size());
  std::size_t dealt = 0;
  read_own_shares([&](const TextBlock& block) {
    const bool is_dealt =
        !assistants.empty() && dealing.try_send(assistants[dealt++ % assistants.size()], block);
    if (!is_dealt) scan_block(block);
    keep_up();
    dealing.poll();
  });
  while (!dealing.try_finish()) keep_up();
}

/// Each process checks its predecessor's files against its own.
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

void Reads::read_own_shares(const std::function<void(const TextBlock&)>& handle) {
  const std::vector<Share> shares = shares_of(inputs_, team_.rank(), team_.size());
  std::uint64_t total_bytes = 0;
  for (const Share& share : shares) total_bytes += share.end - share.begin;

  std::uint64_t finished_bytes = 0;
  const BlockHandler handle_and_report = [&](const TextBlock& block, std::uint64_t bytes_read) {
    handle(block);
    team_.report(finished_bytes + bytes_read, total_bytes);
  };
  for (const Share& share : shares) {
    totals_ += read_share(share, k_, handle_and_report);
    finished_bytes += share.end - share.begin;
  }
}

}  // namespace kmer
