// Commits on disk. Each is a folder, with a file for each rank and a manifest that has the checksum
// of every shard. The folder gets its final name last, once all in it has been synced. Files with
// pieces of earlier commits are hard links, so a folder is whole by itself, and a piece goes with
// the last folder that has it.
//
// A process may be paused anywhere, and wake when others have the directory. So each side acts
// first and looks second. A publisher looks at the claim when its folder is complete, and a
// successor looks for folders when it has replaced the claim. If the publisher saw its own claim,
// the successor sees the folder, and both try to rename it: one to publish it, and one to discard
// it. Likewise a folder is removed only if the claim still stood after it was listed.
#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "state/claim.hpp"
#include "state/manifest_file.hpp"
#include "state/store.hpp"

namespace relay::state {

/// What a file must have at that offset.
struct Excerpt {
  std::uint64_t offset = 0;
  std::string_view bytes;
};

/// All calls throw Error, with the path, if the system refuses or a file is not as it was written.
/// So do those that are given a claim, if it has been replaced.
class Directory {
 public:
  /// A Checkpoints with a name has such a subfolder. Whoever removes `commit-*` removes those too.
  static constexpr std::string_view prefix_of_named = "commit-of-";

  explicit Directory(std::filesystem::path path) : path_(std::move(path)), claims_(path_) {}

  const std::filesystem::path& path() const { return path_; }

  /// Makes the directory if need be. All the commits that it shows then outlast a power cut.
  void make_durable() const;

  /// Throws if a commit, the claim or a link that leads here is another user's.
  void require_own() const;
  /// If so, a job may go on with no_claim, until it has to write.
  bool is_read_only() const;
  Claim current_claim() const { return claims_.current(); }
  bool has_claim(Claim claim) const { return claims_.has(claim); }
  os::Descriptor hold_claim(Claim claim) const { return claims_.hold(claim); }
  bool is_abandoned(Claim claim) const { return claims_.is_abandoned(claim); }
  /// Replaces the claim, if that is one of the predecessors.
  void take_over(Claim claim, std::span<const Claim> predecessors) const;
  /// From then on, no earlier claim's commit can be published.
  void discard_unfinished(Claim claim) const;

  /// Removes the newest commit if it is only a first state, which is for the job that wrote it.
  void discard_first_state(Claim claim) const;

  /// Gives a commit that is not published yet a file that the `last` has, of the same claim.
  /// Returns false if that can't be done, as on a file system without links, or if the disk no
  /// longer has those excerpts.
  bool share_file(std::uint64_t last, std::uint64_t serial, Claim claim, Rank origin,
                  std::uint64_t file, std::span<const Excerpt> excerpts) const;
  /// Writes and syncs one rank's shards, and the names of the files that it shares.
  std::vector<Extent> write_shards(std::uint64_t serial, Claim claim, Rank origin,
                                   std::span<const std::string_view> shards) const;
  /// Call it once every rank has written. From then on, the commit is the one that newest() finds.
  void publish(const WrittenCommit& commit) const;
  /// Frees the room of all but the newest commit, as far as it can. That one must be durable, and
  /// none be under way. It does nothing if the claim has been replaced.
  void remove_older(Claim claim) const;

  /// Throws MisuseError if it has the mark `incomplete`. An earlier release left that where a
  /// commit lacks work of a phase that it counts as done.
  void require_complete(const WrittenCommit& commit) const;

  /// Records for good that a commit without a name is now of that one, unless another came first.
  /// Returns the name that it has.
  std::string give_name(std::uint64_t serial, Claim writer, Claim claim,
                        const std::string& name) const;

  /// Of the newest commit, or 0.
  std::uint64_t highest_serial() const;
  /// If that one is damaged, no older one will do, since it may have been confirmed.
  std::optional<WrittenCommit> newest() const;
  Bytes read_shard(std::uint64_t serial, Claim writer, Rank origin, const Extent& extent) const;
  /// Throws if either copy is damaged, although one is enough for newest().
  void require_both_manifests(const WrittenCommit& commit) const;

  [[noreturn]] void report_taken() const;

 private:
  void require_claim(Claim claim) const;

  std::filesystem::path path_;
  ClaimFolder claims_;
};

}  // namespace relay::state
