#include "input/gzip_split.hpp"

#include <array>
#include <string>

#include "crew/collectives.hpp"
#include "reads/survey.hpp"

namespace kmer {
namespace {

/// The ranges of a file belong to consecutive places, so the windows pass from each to the next.
void pass_windows_on(Team& team, const Pool& pool, std::optional<Survey>& survey) {
  using Slice = std::array<char, 4096>;
  auto epoch = begin_epoch<Slice>(team, [&](const Slice& slice, relay::Rank) {
    survey->share.begin.window.append(slice.data(), slice.size());
  });
  if (survey && survey->passes_a_window()) {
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
  std::optional<Survey> survey = range ? survey_range(team, *range) : std::nullopt;
  if (add_up(team, range && !survey ? 1 : 0) > 0) return false;
  pass_windows_on(team, pool, survey);
  if (survey) shares.push_back(survey->share);
  return true;
}

std::optional<int> find_bad_checksum(Team& team, const Pool& pool, const Checksums& own) {
  std::vector<Checksums> ranges(pool.own_place == 0 ? pool.size() : 0);
  auto epoch = begin_epoch<Checksums>(team, [&](const Checksums& range, relay::Rank from) {
    ranges[std::ranges::lower_bound(pool.ranks, from) - pool.ranks.begin()] = range;
  });
  epoch.send(pool.ranks.front(), own);
  epoch.finish();
  return find_bad_range(ranges);
}

}  // namespace kmer
