#include "reads/slice_index.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <memory>
#include <stdexcept>

#include "crew/collectives.hpp"
#include "crew/hash.hpp"
#include "crew/pulse.hpp"
#include "reads/read_digest.hpp"
#include "reads/share_parser.hpp"
#include "reads/survey.hpp"

namespace relay::reads {
namespace {

using crew::Crew;
using crew::Pulse;

/// Enough for 16 in each of 4,096 processes.
constexpr std::uint64_t most_plain_slices = 1 << 16;
/// Every process holds the window of each, which comes to 64 MiB.
constexpr std::uint64_t most_packed_slices = 1 << 11;

/// Collective. Has some process call work(task, attendant) for each task below `tasks`. The lead
/// gets the results in that order.
template <typename Result>
std::vector<Result> share_out(Crew& crew, std::uint64_t tasks, const auto& work) {
  std::vector<Result> own;
  Pulse pulse{crew};
  const std::uint64_t end = tasks * (crew.rank() + 1) / crew.size();
  for (std::uint64_t task = tasks * crew.rank() / crew.size(); task < end; ++task) {
    own.push_back(work(task, pulse));
    pulse.attend();
  }
  pulse.finish();
  return gather_all(crew, own);
}

std::uint64_t block_bytes_of(std::span<const InputFile> inputs) {
  std::uint64_t bytes = 0;
  for (const InputFile& input : inputs) bytes += input.bytes;
  return choose_block_bytes(bytes);
}

std::uint64_t pieces_in(std::uint64_t bytes, std::uint64_t piece_bytes) {
  return bytes / piece_bytes + (bytes % piece_bytes > 0 ? 1 : 0);
}

std::vector<std::uint64_t> digest_blocks(Crew& crew, std::span<const InputFile> inputs) {
  const std::uint64_t block_bytes = block_bytes_of(inputs);
  std::vector<std::uint64_t> first_blocks{0};
  for (const InputFile& input : inputs) {
    first_blocks.push_back(first_blocks.back() + pieces_in(input.bytes, block_bytes));
  }
  std::vector<char> room(block_bytes);
  std::optional<File> file;
  const auto digest = [&](std::uint64_t block, crew::Attendant& /*attendant*/) {
    const auto input = std::ranges::upper_bound(first_blocks, block) - first_blocks.begin() - 1;
    const std::uint64_t offset = (block - first_blocks[input]) * block_bytes;
    if (!file || offset == 0) file.emplace(inputs[input].open());
    return digest_of_block({room.data(), file->read_at(offset, room)});
  };
  return broadcast(crew, share_out<std::uint64_t>(crew, first_blocks.back(), digest));
}

/// Each file is one range at least.
std::vector<Range> choose_ranges(std::span<const InputFile> inputs, std::uint64_t slice_bytes) {
  std::uint64_t all_plain = 0;
  std::uint64_t all_packed = 0;
  for (const InputFile& input : inputs) (input.is_plain() ? all_plain : all_packed) += input.bytes;
  const std::uint64_t plain_bytes = std::max(slice_bytes, pieces_in(all_plain, most_plain_slices));
  const std::uint64_t packed_bytes =
      std::max({slice_bytes / 4, min_range_bytes, pieces_in(all_packed, most_packed_slices)});
  std::vector<Range> ranges;
  for (const InputFile& input : inputs) {
    std::uint64_t count = input.can_be_split() ? input.bytes / packed_bytes : 1;
    if (input.is_plain()) count = input.bytes / plain_bytes;
    count = std::max<std::uint64_t>(count, 1);
    for (std::uint64_t index = 0; index < count; ++index) {
      ranges.push_back({input, input.bytes * index / count, input.bytes * (index + 1) / count});
    }
  }
  return ranges;
}

bool needs_survey(const Range& range) {
  return !range.input.is_plain() && range.end - range.begin < range.input.bytes;
}

/// Collective. The lead gets one for each range, or nothing for one that can't be entered.
std::vector<std::optional<Survey>> survey_all(Crew& crew, std::span<const Range> ranges) {
  struct Finding {
    std::uint64_t bit = 0;
    std::uint64_t text_bytes = 0;
    std::uint16_t skipped = 0;
    bool is_entered = false;
    bool passes_a_window = false;
  };
  std::vector<char> own_windows;
  const auto look = [&](std::uint64_t task, crew::Attendant& attendant) {
    const Range& range = ranges[task];
    if (!needs_survey(range)) return Finding{8 * range.begin, range.end - range.begin, 0, true};
    const std::optional<Survey> survey = survey_range(attendant, range);
    if (!survey) return Finding{};
    for (const std::string& window : survey->probed_windows) {
      own_windows.insert(own_windows.end(), window.begin(), window.end());
    }
    const Share& share = survey->share;
    return Finding{share.begin.bit, share.text_bytes, share.begin.skipped, true,
                   survey->passes_a_window()};
  };
  const std::vector<Finding> findings = share_out<Finding>(crew, ranges.size(), look);
  const std::vector<char> windows = gather_all(crew, own_windows);

  std::vector<std::optional<Survey>> surveys;
  const char* next_window = windows.data();
  for (const Finding& found : findings) {
    std::optional<Survey>& survey = surveys.emplace_back();
    if (!found.is_entered) continue;
    survey = {.share = {.begin = {.bit = found.bit, .skipped = found.skipped},
                        .text_bytes = found.text_bytes}};
    if (!found.passes_a_window) continue;
    for (std::string& window : survey->probed_windows) {
      window.assign(next_window, Inflater::window_bytes);
      next_window += Inflater::window_bytes;
    }
  }
  return surveys;
}

/// Collective. Only the lead's index gets the cuts and their windows.
void find_cuts(Crew& crew, std::span<const InputFile> inputs, std::uint64_t slice_bytes,
               SliceIndex& index) {
  const std::vector<Range> ranges = choose_ranges(inputs, slice_bytes);
  const std::vector<std::optional<Survey>> surveys = survey_all(crew, ranges);
  std::vector<bool> stays_whole(inputs.size());
  for (std::size_t at = 0; at < surveys.size(); ++at) {
    if (!surveys[at]) stays_whole[ranges[at].input.number] = true;
  }
  std::string window;
  for (std::size_t at = 0; at < surveys.size(); ++at) {
    const std::size_t input = ranges[at].input.number;
    if (stays_whole[input]) {
      if (ranges[at].begin == 0) index.cuts.push_back({.input = input});
      continue;
    }
    const Share& share = surveys[at]->share;
    index.cuts.push_back({input, share.begin.bit, share.begin.skipped, index.windows.size(),
                          window.size(), share.text_bytes});
    index.windows += window;
    window = surveys[at]->passes_a_window() ? surveys[at]->window_at_end(window) : "";
  }
}

/// Each letter counts in the slice that has it.
struct Tally final : LetterSink {
  void add_letters(std::string_view letters) override {
    totals.bases += letters.size();
    for (const char letter : letters) totals.sum_of_codes += usual_letter(letter);
  }

  ReadTotals totals;
};

/// Collective. `totals` are the lead's, which throws if two inputs have the same reads.
void refuse_repeats(Crew& crew, std::span<const InputFile> inputs, const TotalsByInput& totals) {
  const std::vector<std::size_t> suspects = broadcast(crew, inputs_with_equal_totals(totals));
  if (suspects.empty()) return;
  const auto digest = [&](std::uint64_t place, crew::Attendant& attendant) {
    return digest_reads(attendant, inputs[suspects[place]]);
  };
  const auto digests = share_out<std::uint64_t>(crew, suspects.size(), digest);
  std::map<std::uint64_t, std::size_t> first_with;
  for (std::size_t place = 0; place < digests.size(); ++place) {
    const auto [first, is_new] = first_with.try_emplace(digests[place], suspects[place]);
    if (is_new) continue;
    throw std::runtime_error(fmt::format(
        "{} and {} have the same reads, which would come twice. Give them once, or set the option "
        "allows_repeats if that is meant",
        inputs[first->second].path, inputs[suspects[place]].path));
  }
}

struct ParsedSlice {
  ParsedShare parsed;
  ReadTotals totals;
};

/// Collective. The lead gets one for each slice. FASTQ whose qualities pass for records, as they
/// may if its lines are very short, becomes one slice.
std::vector<ParsedSlice> parse_slices(Crew& crew, std::span<const InputFile> inputs,
                                      SliceIndex& index, bool needs_totals) {
  std::vector<std::uint64_t> uncuttable;
  const auto parse = [&](std::uint64_t slice, crew::Attendant& attendant) {
    const std::uint64_t input = index.cuts[slice].input;
    if (!uncuttable.empty() && uncuttable.back() == input) return ParsedSlice{};
    Tally tally;
    LetterSink nothing;
    try {
      const ParsedShare parsed =
          parse_share(attendant, index.share_of(slice, inputs), needs_totals ? tally : nothing);
      tally.totals.records = parsed.records;
      return ParsedSlice{parsed, tally.totals};
    } catch (const SoundOnlyAsAWhole&) {
      uncuttable.push_back(input);
      return ParsedSlice{};
    }
  };
  std::vector<ParsedSlice> found = share_out<ParsedSlice>(crew, index.cuts.size(), parse);
  const std::vector<std::uint64_t> of_all = broadcast(crew, gather_all(crew, uncuttable));
  if (of_all.empty()) return found;
  std::erase_if(index.cuts, [&](const auto& cut) {
    return cut.bit > 0 && std::ranges::binary_search(of_all, cut.input);
  });
  return parse_slices(crew, inputs, index, needs_totals);
}

/// Collective. It also checks every record, and the checksums of gzip that span slices.
std::vector<std::uint64_t> number_reads(Crew& crew, std::span<const InputFile> inputs,
                                        SliceIndex& index, bool allows_repeats) {
  std::vector<std::uint64_t> first_reads{0};
  std::vector<Checksums> checksums;
  TotalsByInput totals;
  const bool needs_totals = !allows_repeats && inputs.size() > 1;
  for (const auto& [parsed, own] : parse_slices(crew, inputs, index, needs_totals)) {
    totals[index.cuts[checksums.size()].input] += own;
    first_reads.push_back(first_reads.back() + parsed.records);
    checksums.push_back(parsed.checksums.value_or(Checksums{}));
  }
  Pulse pulse{crew};
  if (const std::optional<int> slice = find_bad_range(checksums)) {
    report_first_fault(pulse, inputs[index.cuts[*slice].input]);
  }
  pulse.finish();
  if (!allows_repeats) refuse_repeats(crew, inputs, totals);
  return broadcast(crew, first_reads);
}

}  // namespace

SliceIndex SliceIndex::build(Crew& crew, std::span<const InputFile> inputs,
                             const ReadSliceOptions& options) {
  SliceIndex index;
  index.digests = digest_blocks(crew, inputs);
  std::vector<InputFile> pinned{inputs.begin(), inputs.end()};
  index.pin(pinned);
  find_cuts(crew, pinned, options.slice_bytes, index);
  index.cuts = crew::broadcast(crew, index.cuts);
  index.windows = crew::broadcast(crew, index.windows);
  index.first_reads = number_reads(crew, pinned, index, options.allows_repeats);
  return index;
}

SliceIndex SliceIndex::broadcast(Crew& crew, Rank root) const {
  const auto of_root = [&](const auto& own) {
    return result_of(crew, crew.collectives().broadcast(own, root));
  };
  return {of_root(digests), of_root(cuts), of_root(windows), of_root(first_reads)};
}

void SliceIndex::pin(std::span<InputFile> inputs) const {
  const std::uint64_t block_bytes = block_bytes_of(inputs);
  std::span<const std::uint64_t> rest = digests;
  for (InputFile& input : inputs) {
    const auto own = rest.first(pieces_in(input.bytes, block_bytes));
    rest = rest.subspan(own.size());
    input.content = std::make_shared<PinnedContent>(
        PinnedContent{input.content->version, block_bytes, {own.begin(), own.end()}});
  }
}

Share SliceIndex::share_of(std::uint64_t slice, std::span<const InputFile> inputs) const {
  const auto entry_at = [&](const Cut& cut) {
    return Entry{cut.bit, windows.substr(cut.window_begin, cut.window_bytes),
                 static_cast<std::uint16_t>(cut.skipped)};
  };
  const Cut& cut = cuts[slice];
  Share share{.input = inputs[cut.input], .begin = entry_at(cut), .text_bytes = cut.text_bytes};
  if (slice + 1 < cuts.size() && cuts[slice + 1].input == cut.input) {
    share.end = entry_at(cuts[slice + 1]);
  }
  return share;
}

std::uint64_t SliceIndex::fingerprint() const {
  std::uint64_t hash = 0;
  for (const std::uint64_t digest : digests) hash = crew::hash_of(hash + digest);
  for (const std::uint64_t first : first_reads) hash = crew::hash_of(hash + first + 1);
  return hash;
}

}  // namespace relay::reads
