#include "input/gzip_split.hpp"

#include <array>
#include <string>

#include "input/alignments.hpp"
#include "input/bam_split.hpp"
#include "input/block_finder.hpp"
#include "team/collectives.hpp"

namespace kmer {
namespace {

constexpr int probe_count = 2;

/// The first holds the low byte of each position. The second differs from it by the high byte plus
/// one, and so never by zero.
std::string probe_window(int probe) {
  std::string window(Inflater::window_bytes, '\0');
  for (std::size_t at = 0; at < window.size(); ++at) {
    window[at] = static_cast<char>(probe == 0 ? at : at + at / 256 + 1);
  }
  return window;
}

struct Survey {
  /// Its entries still lack their windows.
  Share share;
  /// The window at its end, for each made-up window at its start.
  std::array<std::string, probe_count> probed_windows;

  std::string window_at_end(const std::string& window_at_start) const {
    std::string window = probed_windows[0];
    for (std::size_t at = 0; at < window.size(); ++at) {
      const auto low = static_cast<std::uint8_t>(window[at]);
      const auto difference = static_cast<std::uint8_t>(probed_windows[1][at] - low);
      if (difference != 0) window[at] = window_at_start[256 * (difference - 1) + low];
    }
    return window;
  }
};

/// False unless a block ends just where the next range was guessed to start. Since the first range
/// starts at the top of the file, that proves all the guesses.
bool run_probe(Team& team, const File& file, int probe, Survey& survey) {
  Share& share = survey.share;
  std::string& window = survey.probed_windows[probe] = probe_window(probe);
  Inflater inflater{file, {share.begin.bit, window}};
  inflater.stop_at_mark(share.end->bit);
  std::vector<char> text(128 * 1024);
  share.text_bytes = 0;
  while (const std::size_t bytes = inflater.read(text)) {
    share.text_bytes += bytes;
    const std::size_t fresh = std::min(bytes, window.size());
    window.erase(0, fresh).append(&text[bytes - fresh], fresh);
    const std::uint64_t done = inflater.file_offset() - share.begin.byte();
    team.report(probe * share.file_bytes() + done, probe_count * share.file_bytes());
  }
  return inflater.has_reached_mark();
}

std::optional<Survey> survey_range(Team& team, const Range& range) {
  const File file = range.input.open();
  const auto begin_bit = range.begin == 0 ? 0 : guess_block_start(team, file, range.begin);
  if (!begin_bit) return std::nullopt;
  Survey survey{.share = {.input = range.input, .begin = {*begin_bit}}};
  if (range.end == range.input.bytes) return survey;

  const auto end_bit = guess_block_start(team, file, range.end);
  if (!end_bit) return std::nullopt;
  survey.share.end = {*end_bit};
  try {
    if (!run_probe(team, file, 0, survey)) return std::nullopt;
    // Nothing comes before the first range, so all its bytes are real.
    if (range.begin == 0) {
      survey.probed_windows[1] = survey.probed_windows[0];
    } else if (!run_probe(team, file, 1, survey)) {
      return std::nullopt;
    }
  } catch (const Malformed&) {
    return std::nullopt;
  }
  return survey;
}

/// The ranges of a file belong to consecutive places, so the windows pass from each to the next.
void pass_windows_on(Team& team, const Pool& pool, std::optional<Survey>& survey) {
  using Slice = std::array<char, 4096>;
  auto epoch = begin_epoch<Slice>(team, [&](const Slice& slice, relay::Rank) {
    survey->share.begin.window.append(slice.data(), slice.size());
  });
  if (survey && survey->share.end) {
    Share& share = survey->share;
    while (share.begin.bit > 0 && share.begin.window.size() < Inflater::window_bytes) epoch.poll();
    share.end->window = survey->window_at_end(share.begin.window);
    Slice slice;
    for (std::size_t sent = 0; sent < Inflater::window_bytes; sent += slice.size()) {
      share.end->window.copy(slice.data(), slice.size(), sent);
      epoch.send(pool.ranks[pool.own_place + 1], slice);
    }
  }
  epoch.finish();
}

}  // namespace

bool enter_gzip_ranges(Team& team, const Pool& pool, const std::optional<Range>& range,
                       std::vector<Share>& shares) {
  std::optional<Survey> survey;
  std::optional<Share> of_bam;
  if (range && range->input.packing == Packing::gzip) survey = survey_range(team, *range);
  if constexpr (has_htslib) {
    if (range && range->input.packing == Packing::bam) of_bam = survey_bam_range(team, *range);
  }
  if (add_up(team, range && !survey && !of_bam ? 1 : 0) > 0) return false;
  pass_windows_on(team, pool, survey);
  if (survey) shares.push_back(survey->share);
  if (of_bam) shares.push_back(*of_bam);
  return true;
}

std::optional<int> find_bad_checksum(Team& team, const Pool& pool, const Checksums& own) {
  std::vector<Checksums> ranges(pool.own_place == 0 ? pool.size() : 0);
  auto epoch = begin_epoch<Checksums>(team, [&](const Checksums& range, relay::Rank from) {
    ranges[std::ranges::lower_bound(pool.ranks, from) - pool.ranks.begin()] = range;
  });
  epoch.send(pool.ranks.front(), own);
  epoch.finish();
  uLong member_crc = 0;
  bool is_bgzf = false;
  for (int place = 0; place < std::ssize(ranges); ++place) {
    const Checksums& range = ranges[place];
    member_crc = crc32_combine(member_crc, range.head_crc, static_cast<z_off_t>(range.head_bytes));
    if (range.stated_crc && range.stated_crc != member_crc) return place;
    // A range does not see the header of its first member, and so not what must follow it.
    if (range.stated_crc && is_bgzf && range.head_bytes > 0 && !range.is_head_closed) return place;
    if (range.tail_crc) {
      member_crc = *range.tail_crc;
      is_bgzf = range.is_tail_bgzf;
    }
  }
  return std::nullopt;
}

}  // namespace kmer
