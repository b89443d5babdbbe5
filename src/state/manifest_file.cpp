// Each field is named here, so that a change to a struct in memory does not change the files.
#include "state/manifest_file.hpp"

#include <algorithm>
#include <array>
#include <charconv>
#include <span>

#include "channel/checksum.hpp"
#include "os/text.hpp"
#include "state/owners.hpp"

namespace relay::state {
namespace {

using detail::put_all;
using detail::Reader;

constexpr std::string_view format_words = "Relay commit, format ";
/// In a piece's container.
constexpr std::uint64_t mark_of_slices = std::uint64_t{1} << 63;

Bytes first_line(int format) {
  return Bytes{concat(format_words, format, "\n")};
}

template <typename... Values>
void take_all(Reader& reader, Values&... values) {
  ((values = reader.take<Values>()), ...);
}

Attempt take_attempt(Reader& reader, int format, HalfDone& half_done) {
  Attempt attempt;
  attempt.attempts_kept = half_done.attempts.size();
  take_all(reader, half_done.container, half_done.slices, attempt.rounds_done);
  if (format >= 2) take_all(reader, attempt.digest);
  take_all(reader, attempt.ranks, attempt.lost);
  if (format >= 3) take_all(reader, attempt.owner_rule);
  if (format >= 4) take_all(reader, attempt.attempts_kept);
  // It throws unless they are sound.
  decode_owners(attempt.owner_rule, attempt.ranks);
  return attempt;
}

/// Before format 5, a container is one piece, and a rank has one file.
void take_plain_extents(Reader& reader, WrittenCommit& commit) {
  Manifest& manifest = commit.manifest;
  for (const auto& [offset, size, checksum] :
       reader.take<std::vector<std::array<std::uint64_t, 3>>>())
    commit.extents.push_back({offset, size, checksum, manifest.serial});
  manifest.is_plain = true;
  // The number of containers has not been checked yet.
  const std::uint64_t pieces = std::min(manifest.containers, commit.extents.size() + 1);
  for (std::uint64_t container = 0; container < pieces; ++container)
    manifest.pieces.push_back({container, 0, manifest.serial});
}

void take_pieces(Reader& reader, WrittenCommit& commit) {
  for (auto left = reader.take<std::uint64_t>(); left > 0; --left) {
    Piece& piece = commit.manifest.pieces.emplace_back();
    take_all(reader, piece.container, piece.depth, piece.serial, piece.plain_bytes);
    piece.is_of_slices = (piece.container & mark_of_slices) != 0 ? 1 : 0;
    piece.container &= ~mark_of_slices;
  }
  take_all(reader, commit.extents);
}

void take_later_containers(Reader& reader, Manifest& manifest) {
  for (auto left = reader.take<std::uint64_t>(); left > 0; --left) {
    LaterContainer& later = manifest.later.emplace_back();
    take_all(reader, later.description, later.operation, later.given_name, later.label);
    later.is_destroyed = reader.take<std::uint8_t>() != 0;
    later.is_restored = !later.is_destroyed;
  }
}

void take_start_and_checks(Reader& reader, Manifest& manifest) {
  HalfDone& half_done = manifest.half_done;
  half_done.has_start = reader.take<std::uint8_t>() != 0;
  manifest.call.is_resumable = reader.take<std::uint8_t>() != 0;
  take_all(reader, manifest.call.end);
  take_all(reader, half_done.setting, half_done.tally, half_done.witness.slice,
           half_done.witness.updates, half_done.witness.digest);
  for (LaterContainer& later : manifest.later) later.is_restored = reader.take<std::uint8_t>() != 0;
  for (Piece& piece : manifest.pieces)
    take_all(reader, piece.contents.entries, piece.contents.digest);
}

WrittenCommit take_commit(Reader reader, int format) {
  WrittenCommit commit;
  commit.format = format;
  Manifest& manifest = commit.manifest;
  take_all(reader, manifest.serial, manifest.phases, manifest.ranks, manifest.containers,
           manifest.label, manifest.values);
  HalfDone& half_done = manifest.half_done;
  for (auto left = reader.take<std::uint64_t>(); left > 0; --left) {
    half_done.attempts.push_back(take_attempt(reader, format, half_done));
  }
  if (format >= 5) take_all(reader, half_done.container, half_done.slices, half_done.finished);
  take_all(reader, commit.writer);
  format >= 5 ? take_pieces(reader, commit) : take_plain_extents(reader, commit);
  if (format == 2 && !reader.empty()) take_all(reader, commit.outlines);
  if (format == 2 && !reader.empty()) take_all(reader, manifest.names);
  if (format >= 3) take_all(reader, commit.descriptions, manifest.names);
  if (format >= 4 && !reader.empty()) take_all(reader, manifest.operations);
  if (format >= 4 && !reader.empty()) take_all(reader, manifest.value_names);
  if (format >= 4 && !reader.empty()) take_all(reader, commit.name);
  if (format >= 5 && !reader.empty()) take_all(reader, commit.container_names);
  if (format >= 5 && !reader.empty()) take_later_containers(reader, manifest);
  half_done.tally = half_done.tally_of_finished();
  if (format >= 5 && !reader.empty()) take_start_and_checks(reader, manifest);
  return commit;
}

bool is_sound(const Attempt& attempt, const Manifest& manifest) {
  const auto is_rank = [&](Rank rank) { return rank >= 0 && rank < attempt.ranks; };
  return manifest.half_done.container < manifest.containers &&
         std::ranges::all_of(attempt.lost, is_rank);
}

bool has_sound_chains(const Manifest& manifest) {
  const Piece* before = nullptr;
  for (const Piece& piece : manifest.pieces) {
    const bool goes_on = before != nullptr && piece.container == before->container;
    if (before != nullptr && piece.container < before->container) return false;
    if (piece.container >= manifest.containers) return false;
    if (piece.is_of_slices != 0 && !manifest.half_done.has_start) return false;
    if (goes_on && piece.is_of_slices < before->is_of_slices) return false;
    const bool starts_anew =
        goes_on && piece.is_of_slices > before->is_of_slices && piece.depth == 0;
    if (!starts_anew && piece.depth != (goes_on ? before->depth + 1 : 0)) return false;
    before = &piece;
  }
  return true;
}

/// A checksum does not show that Relay wrote the numbers.
bool is_sound(const WrittenCommit& commit) {
  const Manifest& manifest = commit.manifest;
  const auto fits = [&](const Attempt& attempt) { return is_sound(attempt, manifest); };
  return manifest.ranks > 0 && manifest.containers > manifest.later.size() &&
         has_sound_chains(manifest) &&
         (manifest.is_plain || manifest.containers == manifest.names.size()) &&
         manifest.pieces.size() <= commit.extents.size() / manifest.ranks &&
         manifest.shard_count() == commit.extents.size() && manifest.half_done.is_sound() &&
         std::ranges::all_of(manifest.half_done.attempts, fits);
}

}  // namespace

std::uint64_t checksum_of(std::string_view bytes) {
  return checksum(std::as_bytes(std::span{bytes}), /*seed=*/0);
}

Bytes encode_manifest_file(const WrittenCommit& commit) {
  const Manifest& manifest = commit.manifest;
  const HalfDone& half_done = manifest.half_done;
  Bytes body;
  put_all(body, manifest.serial, manifest.phases, manifest.ranks, manifest.containers,
          manifest.label, manifest.values, std::uint64_t{half_done.attempts.size()});
  for (const Attempt& attempt : half_done.attempts) {
    put_all(body, half_done.container, half_done.slices, attempt.rounds_done, attempt.digest,
            attempt.ranks, attempt.lost, attempt.owner_rule, attempt.attempts_kept);
  }
  put_all(body, half_done.container, half_done.slices, half_done.finished);
  put_all(body, commit.writer, std::uint64_t{manifest.pieces.size()});
  for (const Piece& piece : manifest.pieces) {
    put_all(body, piece.container | (piece.is_of_slices != 0 ? mark_of_slices : 0), piece.depth,
            piece.serial, piece.plain_bytes);
  }
  put_all(body, commit.extents, commit.descriptions, manifest.names, manifest.operations,
          manifest.value_names, commit.name, commit.container_names);
  put_all(body, std::uint64_t{manifest.later.size()});
  for (const LaterContainer& later : manifest.later) {
    put_all(body, later.description, later.operation, later.given_name, later.label,
            later.is_destroyed);
  }
  put_all(body, half_done.has_start, manifest.call.is_resumable, manifest.call.end,
          half_done.setting, half_done.tally, half_done.witness.slice, half_done.witness.updates,
          half_done.witness.digest);
  for (const LaterContainer& later : manifest.later) put_all(body, later.is_restored);
  for (const Piece& piece : manifest.pieces)
    put_all(body, piece.contents.entries, piece.contents.digest);
  return first_line(half_done.has_start ? 6 : 5) + detail::encode(checksum_of(body)) + body;
}

std::optional<int> format_of_manifest_file(std::string_view bytes) {
  if (!bytes.starts_with(format_words)) return std::nullopt;
  int format = 0;
  std::from_chars(bytes.data() + format_words.size(), bytes.data() + bytes.size(), format);
  if (format < 1 || !bytes.starts_with(first_line(format))) return std::nullopt;
  return format;
}

std::optional<WrittenCommit> decode_manifest_file(std::string_view bytes) {
  const std::optional<int> format = format_of_manifest_file(bytes);
  if (!format || *format > current_format) return std::nullopt;
  bytes.remove_prefix(first_line(*format).size());
  if (bytes.size() < sizeof(std::uint64_t)) return std::nullopt;
  const std::string_view body = bytes.substr(sizeof(std::uint64_t));
  if (detail::decode<std::uint64_t>(bytes) != checksum_of(body)) return std::nullopt;
  try {
    WrittenCommit commit = take_commit(Reader{body}, *format);
    if (is_sound(commit)) return commit;
  } catch (const Error&) {
    // It ends too soon, or has owners that can't be.
  }
  return std::nullopt;
}

}  // namespace relay::state
