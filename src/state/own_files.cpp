#include "state/own_files.hpp"

#include <algorithm>

namespace relay::state {

std::span<const Extent> OwnFiles::extents_of(const Piece& piece) const {
  const auto found = std::ranges::find_if(pieces_, [&](const Piece& written) {
    return written.serial == piece.serial && written.first_place == piece.first_place;
  });
  if (found == pieces_.end()) return {};
  return std::span{extents_}.subspan((found - pieces_.begin()) * shards_per_part, shards_per_part);
}

OwnFiles OwnFiles::write_next(const Directory& directory, const HeldCommit& commit,
                              Claim claim) const {
  const Manifest& manifest = commit.manifest;
  OwnFiles next;
  next.serial_ = manifest.serial;
  next.pieces_ = manifest.pieces;
  next.extents_.resize(manifest.shards_per_rank());

  const auto shard_at = [&](std::size_t place) {
    return commit.shards.at(manifest.first_shard(commit.origin, 0) + place).view();
  };
  std::map<std::uint64_t, std::vector<Excerpt>> needed_by_file;
  for (std::size_t piece = 0; piece < manifest.pieces.size(); ++piece) {
    std::size_t place = piece * shards_per_part;
    for (const Extent& extent : extents_of(manifest.pieces[piece]))
      needed_by_file[extent.file].push_back({extent.offset, shard_at(place++)});
  }
  for (const auto& [file, excerpts] : needed_by_file) {
    std::uint64_t needed = 0;
    for (const Excerpt& excerpt : excerpts) needed += excerpt.bytes.size();
    // A file has pieces of several containers, and the one that stays must not hold on to all.
    if (needed > 0 && needed >= sizes_.at(file) / 2 &&
        directory.share_file(serial_, manifest.serial, claim, commit.origin, file, excerpts)) {
      next.sizes_[file] = sizes_.at(file);
    }
  }

  std::vector<std::size_t> places;
  std::vector<std::string_view> shards;
  for (std::size_t place = 0; place < next.extents_.size(); ++place) {
    const std::span<const Extent> written = extents_of(manifest.pieces[place / shards_per_part]);
    if (!written.empty() && next.sizes_.contains(written.front().file)) {
      next.extents_[place] = written[place % shards_per_part];
    } else {
      places.push_back(place);
      shards.push_back(shard_at(place));
    }
  }
  const std::vector<Extent> fresh =
      directory.write_shards(manifest.serial, claim, commit.origin, shards);
  for (std::size_t index = 0; index < places.size(); ++index) {
    next.extents_[places[index]] = fresh[index];
    next.sizes_[manifest.serial] += fresh[index].size;
  }
  return next;
}

}  // namespace relay::state
