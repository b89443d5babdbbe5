// The last commit of one folder, for those that only read it: Results, Python and `relay inspect`.
// All bytes come through state::Directory, which checks them.
#pragma once

#include <cstddef>
#include <filesystem>
#include <functional>
#include <string>
#include <string_view>
#include <vector>

#include "relay/results.hpp"
#include "results/records.hpp"
#include "state/directory.hpp"

namespace relay::results {

/// Of the directory itself and the subfolders of its Checkpoints, those that have a commit. Throws
/// Error if there is none.
std::vector<std::filesystem::path> folders_with_commits(const std::filesystem::path& directory);

/// All calls throw Error, and may be made by several threads at once.
class CommitReader {
 public:
  /// One of folders_with_commits().
  explicit CommitReader(const std::filesystem::path& folder);
  /// As the constructor of Results, which takes only a commit that can pass for a result.
  static CommitReader of_results(const std::filesystem::path& directory, bool allows_half_a_phase);

  const state::Directory& directory() const { return directory_; }
  const state::WrittenCommit& written() const { return written_; }
  bool has_half_a_phase() const { return !written_.manifest.half_done.empty(); }
  /// Such as "3 phases, and 21 of the 64 slices of the next".
  std::string progress() const;
  std::size_t parts() const { return written_.manifest.ranks; }

  const std::vector<ContainerInfo>& containers() const { return containers_; }
  /// Throws MisuseError, which lists those that it has.
  const ContainerInfo& find(const ContainerId& id) const;
  /// It also refuses one whose records are not what its local() showed.
  const ContainerInfo& find_result(const ContainerId& id) const;

  using SectionVisitor =
      std::function<void(bool is_of_first_piece, Section kind, std::string_view plain)>;
  /// In the order of the chain. It takes any number below Manifest::containers.
  void for_each_section(std::size_t container, std::size_t part, const SectionVisitor& visit) const;
  /// In the same order.
  std::vector<state::ShardId> shards_of(std::size_t container, std::size_t part) const;
  detail::Bytes read_shard(state::ShardId shard) const;
  /// Keys and elements that are stored wider than they are `wanted` lose their ends.
  detail::Columns read(std::size_t container, const RecordLayout& wanted, std::size_t part) const;
  void require_both_manifests() const;

 private:
  void require_newest() const;

  state::Directory directory_;
  state::WrittenCommit written_;
  std::vector<ContainerInfo> containers_;
};

/// For messages: its name, or else "number 2".
std::string title_of(const ContainerInfo& container);

}  // namespace relay::results
