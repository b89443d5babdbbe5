// The bytes of a manifest on disk, in every format that a release has written. A file is a line
// that names the format, a checksum of the rest, and the commit.
//
//   Format 1  Knows types by a label of their names. Its attempts have no digest.
//   Format 2  The label also has sizes and some fields. Outlines and names may follow.
//   Format 3  Has each type's description. Each attempt has room for its owners.
//   Format 4  An attempt's owners may have moved, and a loss may undo earlier attempts too. An
//             array's shard may have several runs: see array_shards.hpp. Operations may follow,
//             then the names of the values, and then that of the Checkpoints.
//   Format 5  A half-done phase has its finished slices, and attempts only if it had them before.
//             The names of the containers may follow, and then the containers that were made
//             after a restore. A release that does not know of those refuses their number. Then
//             may follow the call that made it, its witness, and each piece's Fingerprint.
//   Format 6  The same, for a half-done phase that has its start beside its slices.
//
// Any other commit is written in format 5. tests/state/formats/ has a directory of each, which must
// always open.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "relay/updates/detail/old_labels.hpp"
#include "state/claim.hpp"
#include "state/store.hpp"

namespace relay::state {

inline constexpr int current_format = 6;

/// Where a shard is in one of its origin's files.
struct Extent {
  std::uint64_t offset = 0;
  std::uint64_t size = 0;
  std::uint64_t checksum = 0;
  /// The serial of the commit that wrote the file. A later one may share it.
  std::uint64_t file = 0;
};

struct WrittenCommit {
  Manifest manifest;
  /// It is in the folder's name, so a process that was left behind can't write into another's.
  Claim writer = 0;
  /// By shard.
  std::vector<Extent> extents;
  /// From format 3 on: of the program's values, and then of each of its containers. If later
  /// ones follow the receipts, those have an empty one, and so has any that has been destroyed.
  std::vector<std::string> descriptions{};
  /// Of its Checkpoints, if that has a `subfolder`. Any other folder shows the name by itself.
  std::string name{};
  /// By container of the program's: UpdateOptions::name. A file may lack them.
  std::vector<std::string> container_names{};
  /// Only in format 2: by container.
  std::vector<detail::Outline> outlines{};
  /// Of the file that it was read from.
  int format = current_format;
};

std::uint64_t checksum_of(std::string_view bytes);

Bytes encode_manifest_file(const WrittenCommit& commit);

/// What the first line says, or nothing if it is not Relay's.
std::optional<int> format_of_manifest_file(std::string_view bytes);

/// Nothing if the bytes are damaged, or of no format that this release knows.
std::optional<WrittenCommit> decode_manifest_file(std::string_view bytes);

}  // namespace relay::state
