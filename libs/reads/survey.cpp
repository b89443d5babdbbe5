#include "reads/survey.hpp"

#include <algorithm>
#include <vector>

#include "reads/alignments.hpp"
#include "reads/bam_split.hpp"
#include "reads/block_finder.hpp"

namespace relay::reads {
namespace {

/// The first holds the low byte of each position. The second differs from it by the high byte plus
/// one, and so never by zero.
std::string probe_window(int probe) {
  std::string window(Inflater::window_bytes, '\0');
  for (std::size_t at = 0; at < window.size(); ++at) {
    window[at] = static_cast<char>(probe == 0 ? at : at + at / 256 + 1);
  }
  return window;
}

/// False unless a block ends just where the next range was guessed to start. Since the first range
/// starts at the top of the file, that proves all the guesses.
bool run_probe(crew::Attendant& attendant, const File& file, int probe, Survey& survey) {
  Share& share = survey.share;
  std::string& window = survey.probed_windows[probe] = probe_window(probe);
  Inflater inflater{file, {share.begin.bit, window}};
  inflater.stop_at_mark(share.end->bit);
  std::vector<char> text(std::size_t{128} * 1024);
  share.text_bytes = 0;
  while (const std::size_t bytes = inflater.read(text)) {
    share.text_bytes += bytes;
    const std::size_t fresh = std::min(bytes, window.size());
    window.erase(0, fresh).append(&text[bytes - fresh], fresh);
    const std::uint64_t done = inflater.file_offset() - share.begin.byte();
    attendant.report(probe * share.file_bytes() + done, Survey::probe_count * share.file_bytes());
  }
  return inflater.has_reached_mark();
}

std::optional<Survey> survey_gzip_range(crew::Attendant& attendant, const Range& range) {
  const File file = range.input.open();
  const auto begin_bit = range.begin == 0 ? 0 : guess_block_start(attendant, file, range.begin);
  if (!begin_bit) return std::nullopt;
  Survey survey{.share = {.input = range.input, .begin = {*begin_bit}}};
  if (range.end == range.input.bytes) return survey;

  const auto end_bit = guess_block_start(attendant, file, range.end);
  if (!end_bit) return std::nullopt;
  survey.share.end = {*end_bit};
  try {
    if (!run_probe(attendant, file, 0, survey)) return std::nullopt;
    // Nothing comes before the first range, so all its bytes are real.
    if (range.begin == 0) {
      survey.probed_windows[1] = survey.probed_windows[0];
    } else if (!run_probe(attendant, file, 1, survey)) {
      return std::nullopt;
    }
  } catch (const Malformed&) {
    return std::nullopt;
  }
  return survey;
}

}  // namespace

std::string Survey::window_at_end(const std::string& window_at_start) const {
  std::string window = probed_windows[0];
  for (std::size_t at = 0; at < window.size(); ++at) {
    const auto low = static_cast<std::uint8_t>(window[at]);
    const auto difference = static_cast<std::uint8_t>(probed_windows[1][at] - low);
    if (difference != 0) window[at] = window_at_start[256 * (difference - 1) + low];
  }
  return window;
}

std::optional<Survey> survey_range(crew::Attendant& attendant, const Range& range) {
  if (range.input.packing == Packing::gzip) return survey_gzip_range(attendant, range);
  if constexpr (has_htslib) {
    if (const auto share = survey_bam_range(attendant, range)) return Survey{.share = *share};
  }
  return std::nullopt;
}

std::optional<int> find_bad_range(std::span<const Checksums> ranges) {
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

}  // namespace relay::reads
