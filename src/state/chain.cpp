#include "state/chain.hpp"

#include <algorithm>

namespace relay::state {
namespace {

/// One process that gives up makes all save everything, so none does so over less than this.
constexpr std::uint64_t trifle_bytes = std::uint64_t{64} << 10;
constexpr std::uint64_t small_part_bytes = std::uint64_t{1} << 20;

/// What is overwritten stays in the chain. It may take the room that the code has saved, but at
/// least an eighth and at most half of the container. A small one may double.
std::uint64_t most_chain_bytes(const Survey& survey) {
  const double saving = static_cast<double>(survey.first_plain_bytes) /
                        static_cast<double>(std::max<std::uint64_t>(survey.first_stored_bytes, 1));
  const auto share = static_cast<std::uint64_t>(static_cast<double>(survey.plain_bytes) *
                                                std::clamp(saving - 1, 0.125, 0.5));
  const bool is_small = survey.plain_bytes < survey.processes * small_part_bytes;
  return survey.plain_bytes + (is_small ? survey.plain_bytes : share);
}

}  // namespace

PieceRange chain_of(std::span<const Piece> pieces, std::size_t container, Stage stage) {
  PieceRange chain;
  const auto first = std::ranges::lower_bound(pieces, container, {}, &Piece::container);
  for (auto piece = first; piece != pieces.end() && piece->container == container; ++piece) {
    if (stage == Stage::start_of_phase && piece->is_of_slices != 0) break;
    if (piece->depth == 0) chain = {static_cast<std::size_t>(piece - pieces.begin())};
    ++chain.count;
  }
  return chain;
}

/// A full chain loses its last piece, and each before it that is no larger than those after it. So
/// a change is written again only a few times, however many commits follow.
std::size_t pieces_to_keep(std::span<const Piece> chain) {
  if (chain.size() < most_pieces_in_chain) return chain.size();
  std::size_t kept = chain.size() - 1;
  std::uint64_t replaced_bytes = chain.back().plain_bytes;
  while (kept > 0 && chain[kept - 1].plain_bytes <= replaced_bytes) {
    replaced_bytes += chain[--kept].plain_bytes;
  }
  return kept;
}

std::size_t pieces_to_keep_for_slices(std::span<const Piece> chain) {
  const std::size_t kept = pieces_to_keep(chain);
  const std::size_t of_start = std::ranges::count(chain, 0U, &Piece::is_of_slices);
  return kept == 0 || of_start >= most_pieces_in_chain ? 0 : std::max(kept, of_start);
}

std::uint64_t likely_changed_bytes(const Activity& before, std::uint64_t updates_sent) {
  if (before.updates_sent == 0) return 0;
  const double share = static_cast<double>(std::min(updates_sent, before.updates_sent)) /
                       static_cast<double>(before.updates_sent);
  return static_cast<std::uint64_t>(static_cast<double>(before.changed_plain_bytes) * share * 0.9);
}

std::optional<std::uint64_t> most_changed_bytes(const Survey& own, std::uint64_t likely_bytes) {
  const std::uint64_t room = most_chain_bytes(own) + trifle_bytes;
  if (own.kept_plain_bytes > room) return std::nullopt;
  const std::uint64_t most =
      std::min(room - own.kept_plain_bytes, own.plain_bytes / 2 + trifle_bytes);
  if (own.plain_bytes > own.kept_plain_bytes + most || likely_bytes > most) return std::nullopt;
  return most;
}

double hopeless_share(const Survey& own, std::uint64_t most_changed) {
  constexpr double sampling_error = 0.05;
  const std::uint64_t later_bytes = own.kept_plain_bytes - own.first_plain_bytes;
  return sampling_error + static_cast<double>(most_changed + later_bytes) /
                              static_cast<double>(own.first_plain_bytes + 1);
}

Addition choose_addition(const Survey& job, std::size_t pieces_kept) {
  if (job.plain_bytes == 0) return Addition::emptiness;
  if (pieces_kept == 0 || job.given_up > 0) return Addition::whole;
  if (job.changed_plain_bytes == 0) return Addition::nothing;
  const bool pays = job.changed_plain_bytes <= job.plain_bytes / 2 &&
                    job.kept_plain_bytes + job.changed_plain_bytes <= most_chain_bytes(job);
  return pays ? Addition::changes : Addition::whole;
}

}  // namespace relay::state
