// Commits on disk. Each is a folder, with a file for each rank and a manifest that has the checksum
// of every shard. The folder gets its final name last, once all in it has been synced.
#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <tuple>
#include <vector>

#include "state/store.hpp"

namespace relay::state {

/// Where a shard is in its origin's file.
struct Extent {
  std::uint64_t offset = 0;
  std::uint64_t size = 0;
  std::uint64_t checksum = 0;
};

struct WrittenCommit {
  Manifest manifest;
  /// Random, so that a process that was left behind can't write into the survivors' folder.
  std::uint64_t writer = 0;
  /// By shard.
  std::vector<Extent> extents;

  static auto fields(auto& self) { return std::tie(self.manifest, self.writer, self.extents); }
};

/// All calls throw Error, with the path, if the system refuses or a file is not as it was written.
class Directory {
 public:
  explicit Directory(std::filesystem::path path) : path_(std::move(path)) {}

  /// Makes the directory if need be. All the commits that it shows then outlast a power cut.
  void make_durable() const;

  /// Writes and syncs one rank's shards.
  std::vector<Extent> write_shards(std::uint64_t serial, std::uint64_t writer, Rank origin,
                                   std::span<const std::string_view> shards) const;
  /// Call it once every rank has written. From then on, the commit is the one that newest() finds.
  void publish(const WrittenCommit& commit) const;
  /// Frees the room of all commits before that one, whole or not, as far as it can.
  void remove_before(std::uint64_t serial) const;

  /// Of any commit that was begun here, or 0.
  std::uint64_t highest_serial() const;
  /// If that one is damaged, no older one will do, since it may have been confirmed.
  std::optional<WrittenCommit> newest() const;
  Bytes read_shard(std::uint64_t serial, std::uint64_t writer, Rank origin,
                   const Extent& extent) const;

 private:
  std::filesystem::path path_;
};

}  // namespace relay::state
