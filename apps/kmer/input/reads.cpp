#include "input/reads.hpp"

#include <algorithm>
#include <iterator>
#include <map>
#include <set>
#include <utility>

#include "crew/collectives.hpp"
#include "dna/hash.hpp"
#include "dna/kmer.hpp"
#include "input/copies.hpp"
#include "input/gzip_split.hpp"

namespace kmer {
namespace {

/// Of which inputs are read by the same processes.
std::uint64_t hash_of_pools(const Holders& holders) {
  std::map<relay::Rank, std::size_t> numbers;
  std::uint64_t hash = 0;
  for (const Holders::Source& source : holders.source_by_input) {
    const relay::Rank pool = source.is_everywhere ? -1 : source.view;
    hash = hash_of(hash + numbers.try_emplace(pool, numbers.size()).first->second);
  }
  return hash;
}

/// A file that is not what the job first saw counts as absent, even if it holds no reads at all.
InputFile find_own_copy(const Settings& settings, std::size_t index, const FirstContent& first) {
  const std::string& path = settings.reads[index];
  const ReadOptions options{settings.reference, settings.may_lack_end_block};
  const auto find = [&] { return find_input(path, options, index < most_held_inputs); };
  if (first.fingerprints.empty()) return find();
  try {
    InputFile input = find();
    if (input.fingerprint != first.fingerprints[index]) input.disown();
    return input;
  } catch (const std::runtime_error&) {
    InputFile absent;
    absent.path = path;
    return absent;
  }
}

/// Collective, while there are no digests. A host may have come back with an old disk, so its files
/// count only if they are the very ones that a first process saw.
void set_unproven_aside(Team& team, KnownInputs& known) {
  std::uint64_t own = 0;
  for (const InputFile& input : known.files)
    own = hash_of(own + (input.origin == Origin::file ? input.identity : 0));
  std::set<std::uint64_t> views{known.first.views.begin(), known.first.views.end()};
  for (const auto& view : gather(team, known.is_newcomer ? std::nullopt : std::optional{own})) {
    if (view) views.insert(*view);
  }
  known.first.views = broadcast(team, std::vector(views.begin(), views.end()));
  if (std::ranges::binary_search(known.first.views, own)) return;
  for (InputFile& input : known.files) {
    if (input.origin != Origin::file || !input.is_here()) continue;
    known.unproven.push_back(input);
    input.disown();
  }
}

/// Once there are digests. Returns how many of them are worth comparing.
std::uint64_t bring_unproven_back(KnownInputs& known) {
  std::uint64_t count = 0;
  for (const InputFile& input : std::exchange(known.unproven, {})) {
    if (input.fingerprint != known.first.fingerprints[input.number]) continue;
    known.files[input.number] = input;
    ++count;
  }
  return count;
}

void read_part_if_touched(Team& team, const InputFile& input, std::uint64_t part,
                          std::uint64_t parts) {
  const PinnedContent& content = *input.content;
  const std::uint64_t end = content.digests.size() * (part + 1) / parts;
  std::uint64_t block = content.digests.size() * part / parts;
  const bool is_gone = !input.held && !FileVersion::at(input.path);
  if (block == end || is_gone) return;
  const File file = input.open();
  if (file.version().has_times_of(content.version)) return;
  // A read of one byte checks its whole block.
  for (char byte = 0; block < end; ++block) {
    file.read_at(block * content.block_bytes, {&byte, 1});
    team.attend();
  }
}

}  // namespace

Reads::Reads(Team& team, const Settings& settings, KnownInputs& known)
    : team_(team),
      k_(settings.k),
      strands_(settings.strands),
      may_repeat_(settings.may_repeat_reads) {
  if (team.job().generation() > 0) known.first.share(team);
  for (std::size_t index = known.files.size(); index < settings.reads.size(); ++index) {
    known.files.push_back(find_own_copy(settings, index, known.first));
    known.files.back().number = index;
    team.attend();
  }
  if (known.first.digests.empty()) {
    set_unproven_aside(team, known);
  } else {
    bring_unproven_back(known);
  }
  known.last_copies.note_files_beside_pipes(team, known.files);
  known.pipes.copy_and_share(team, known.files);
  std::optional<std::uint64_t> digest;
  while (!digest) {
    inputs_ = known.files;
    holders_ = find_holders(team, inputs_);
    known.last_copies.note(team.job(), inputs_, holders_);
    known.first.fingerprints.resize(inputs_.size());
    std::ranges::transform(inputs_, known.first.fingerprints.begin(), &InputFile::fingerprint);
    digest = pin_content(team, inputs_, holders_, may_repeat_, known.left_out, known.first);
    for (const InputFile& input : inputs_) {
      if (!input.is_here()) known.files[input.number].disown();
    }
    if (digest && team.job().generation() > 0 && add_up(team, bring_unproven_back(known)) > 0)
      digest.reset();
  }
  fingerprint_ = *digest;
  fingerprint_of_rounds_ = fingerprint_ + hash_of_pools(holders_);
  add_pool({});
  if (!std::ranges::all_of(holders_.source_by_input, &Holders::Source::is_everywhere)) {
    add_pool({.view = holders_.view_by_rank[team.rank()], .is_everywhere = false});
  }
}

bool Reads::has_cram() const {
  return std::ranges::count(inputs_, Packing::cram, &InputFile::packing) > 0;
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
    const std::uint64_t text_bytes = input.bytes * (input.is_plain() ? 1 : usual_compression);
    const bool has_qualities = input.format == Format::fastq || input.holds_alignments();
    bases += has_qualities ? text_bytes / 2 : text_bytes;
  }
  return bases;
}

std::uint64_t Reads::decoder_bytes(int sharers) const {
  std::uint64_t largest = 0;
  std::uint64_t all = 0;
  for (const InputFile& input : inputs_) {
    const std::uint64_t bytes =
        input.decoder_bytes + (input.may_decoder_grow() ? allowed_growth_bytes_ : 0);
    largest = std::max(largest, bytes);
    all += bytes;
  }
  return std::min(largest, all / sharers);
}

void Reads::require_decoders_within(std::uint64_t slack_bytes) {
  if (std::ranges::none_of(inputs_, &InputFile::may_decoder_grow)) return;
  grown_bytes_ = result_of(team_, team_.collectives().all_reduce(grown_bytes_, relay::Max{}));
  if (!has_decoder_outgrown(slack_bytes)) return;
  allowed_growth_bytes_ = grown_bytes_;
  throw DecoderHasGrown{};
}

bool Reads::can_be_sliced() const {
  return pools_.size() == 1 && std::ranges::all_of(inputs_, &InputFile::is_plain);
}

int Reads::count_rounds(std::uint64_t least_slice_bytes) const {
  constexpr std::uint64_t most_rounds = 16;
  const std::uint64_t bytes = total_bytes(inputs_, /*is_plain=*/true) / team_.size();
  return static_cast<int>(std::clamp<std::uint64_t>(bytes / least_slice_bytes, 1, most_rounds));
}

ReadTotals Reads::scan_slice(int slice, int slices, const BlockScanner& scan_block) {
  return scan(plain_shares(inputs_, slice, slices), pools_.front().checksums, scan_block);
}

ReadTotals Reads::scan_plain(int round, int rounds, const BlockScanner& scan_block) {
  ReadTotals totals;
  for (auto& [pool, compressed, checksums] : pools_) {
    const int slice = round * pool.size() + pool.own_place;
    totals += scan(plain_shares(pool.inputs, slice, rounds * pool.size()), checksums, scan_block);
  }
  return totals;
}

ReadTotals Reads::scan_compressed(const BlockScanner& scan_block) {
  ReadTotals totals;
  for (PoolShares& own : pools_) totals += scan(own.compressed, own.checksums, scan_block);
  return totals;
}

ReadTotals Reads::scan(std::span<const Share> shares, Checksums& checksums,
                       const BlockScanner& scan_block) {
  const BlockHandler scan_and_report = [&](const TextBlock& block, ShareProgress progress) {
    grown_bytes_ = std::max(grown_bytes_, progress.grown_bytes);
    scan_block(block);
    team_.report(std::min(finished_bytes_ + progress.bytes_read, own_bytes_), own_bytes_);
  };
  ReadTotals totals;
  for (const Share& share : shares) {
    const ShareResult result = read_share(team_, share, k_, scan_and_report);
    totals += result.totals;
    totals_[share.input.number] += result.totals;
    if (result.checksums) checksums = *result.checksums;
    finished_bytes_ += share.file_bytes();
  }
  return totals;
}

void Reads::verify_compressed() const {
  if (std::ranges::count(inputs_, Packing::gzip, &InputFile::packing) == 0) return;
  for (const auto& [pool, compressed, checksums] : pools_) {
    if (const std::optional<int> place = find_bad_checksum(team_, pool, checksums)) {
      report_first_fault(team_, GzipPlan{pool.inputs, pool.size()}.range_of(*place)->input);
    }
  }
  barrier(team_);
}

void Reads::verify_unchanged() const {
  for (const auto& [pool, compressed, checksums] : pools_) {
    for (const InputFile& input : pool.inputs) {
      read_part_if_touched(team_, input, (pool.own_place + input.number) % pool.size(),
                           pool.size());
    }
  }
  barrier(team_);
}

void Reads::refuse_repeats() const {
  if (!may_repeat_ && inputs_.size() > 1) refuse_same_reads(team_, inputs_, holders_, totals_);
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
  own.totals += scan_plain(0, 1, tally);
  own.totals += scan_compressed(tally);
  verify_compressed();
  refuse_repeats();

  Census all;
  for (const Census& part : gather(team_, own)) {
    all.totals += part.totals;
    all.kmers += part.kmers;
  }
  return all;
}

Intake Reads::conclude(const Intake& own) const {
  refuse_repeats();
  Intake intake{.passes = own.passes};
  for (const Intake& part : gather(team_, own)) intake += part;
  return intake;
}

void Reads::add_pool(const Holders::Source& source) {
  auto& [pool, compressed, checksums] = pools_.emplace_back();
  pool.ranks = holders_.readers_of(source);
  pool.own_place =
      static_cast<int>(std::ranges::find(pool.ranks, team_.rank()) - pool.ranks.begin());
  for (std::size_t index = 0; index < inputs_.size(); ++index) {
    if (holders_.source_by_input[index] == source) pool.inputs.push_back(inputs_[index]);
  }

  const GzipPlan plan{pool.inputs, pool.size()};
  std::vector<InputFile> whole_files = plan.whole_files();
  if (std::ranges::any_of(inputs_, &InputFile::can_be_split) &&
      !enter_gzip_ranges(team_, pool, plan.range_of(pool.own_place), compressed)) {
    std::ranges::copy(plan.split_files(), std::back_inserter(whole_files));
  }
  std::ranges::copy(whole_shares(whole_files, pool.own_place, pool.size()),
                    std::back_inserter(compressed));

  own_bytes_ += total_bytes(pool.inputs, /*is_plain=*/true) / pool.size();
  for (const Share& share : compressed) own_bytes_ += share.file_bytes();
}

}  // namespace kmer
