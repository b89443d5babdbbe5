#include "state/directory.hpp"

#include <algorithm>
#include <cinttypes>
#include <cstdio>

#include "link/checksum.hpp"
#include "os/file.hpp"
#include "os/text.hpp"

namespace relay::state {
namespace {

namespace fs = std::filesystem;

/// A manifest file is this, a checksum of the rest, and a WrittenCommit.
constexpr std::string_view format_line = "Relay commit, format 1\n";
constexpr const char* unfinished_suffix = ".partial";

std::uint64_t checksum_of(std::string_view bytes) {
  return checksum(std::as_bytes(std::span{bytes}), /*seed=*/0);
}

std::string folder_name(std::uint64_t serial, std::uint64_t writer) {
  return concat("commit-", serial, "-", writer);
}

std::string file_name(Rank origin) {
  return concat("rank-", origin);
}

struct Folder {
  std::uint64_t serial = 0;
  bool is_published = false;
  fs::path path;
};

/// Only those with names that Relay gives, so that nothing else is ever removed.
std::vector<Folder> list_folders(const fs::path& directory) {
  std::vector<Folder> folders;
  if (!fs::exists(directory)) return folders;
  for (const fs::directory_entry& entry : fs::directory_iterator{directory}) {
    const std::string name = entry.path().filename();
    std::uint64_t serial = 0;
    std::uint64_t writer = 0;
    if (std::sscanf(name.c_str(), "commit-%" SCNu64 "-%" SCNu64, &serial, &writer) != 2) continue;
    const std::string final_name = folder_name(serial, writer);
    if (name == final_name || name == final_name + unfinished_suffix) {
      folders.push_back({serial, name == final_name, entry.path()});
    }
  }
  return folders;
}

/// Returns fewer bytes if the file ends first.
Bytes read_bytes(const fs::path& path, std::uint64_t offset, std::uint64_t size) {
  Bytes bytes(size, '\0');
  bytes.resize(os::read_file(path, offset, bytes));
  return bytes;
}

[[noreturn]] void reject(const fs::path& path) {
  throw Error(concat(path.string(),
                     " is damaged, cut short or from another commit. Put the right file back, or "
                     "empty the directory to start afresh"));
}

}  // namespace

void Directory::make_durable() const {
  os::make_synced_folders(path_);
}

std::vector<Extent> Directory::write_shards(std::uint64_t serial, std::uint64_t writer, Rank origin,
                                            std::span<const std::string_view> shards) const {
  const fs::path folder = path_ / (folder_name(serial, writer) + unfinished_suffix);
  fs::create_directories(folder);
  os::write_synced_file(folder / file_name(origin), shards);

  std::vector<Extent> extents;
  std::uint64_t offset = 0;
  for (const std::string_view shard : shards) {
    extents.push_back({offset, shard.size(), checksum_of(shard)});
    offset += shard.size();
  }
  return extents;
}

void Directory::publish(const WrittenCommit& commit) const {
  const std::string name = folder_name(commit.manifest.serial, commit.writer);
  const fs::path unfinished = path_ / (name + unfinished_suffix);
  const Bytes body = detail::encode(commit);
  const Bytes sum = detail::encode(checksum_of(body));
  os::write_synced_file(unfinished / "manifest",
                        std::vector<std::string_view>{format_line, sum, body});
  fs::rename(unfinished, path_ / name);
  os::sync_folder(path_);
}

void Directory::remove_before(std::uint64_t serial) const {
  for (const Folder& folder : list_folders(path_)) {
    std::error_code left_for_next_time;
    if (folder.serial < serial) fs::remove_all(folder.path, left_for_next_time);
  }
}

std::uint64_t Directory::highest_serial() const {
  std::uint64_t highest = 0;
  for (const Folder& folder : list_folders(path_)) highest = std::max(highest, folder.serial);
  return highest;
}

std::optional<WrittenCommit> Directory::newest() const {
  std::vector<Folder> folders = list_folders(path_);
  std::erase_if(folders, [](const Folder& folder) { return !folder.is_published; });
  if (folders.empty()) return std::nullopt;
  const fs::path folder = std::ranges::max(folders, {}, &Folder::serial).path;

  const fs::path path = folder / "manifest";
  const Bytes bytes = read_bytes(path, 0, fs::file_size(path));
  const std::size_t head_bytes = format_line.size() + sizeof(std::uint64_t);
  if (bytes.size() < head_bytes) reject(path);
  const std::string_view body = std::string_view{bytes}.substr(head_bytes);
  if (!bytes.starts_with(Bytes{format_line} + detail::encode(checksum_of(body)))) reject(path);
  auto commit = detail::decode<WrittenCommit>(body);
  if (folder.filename() != folder_name(commit.manifest.serial, commit.writer)) reject(path);
  return commit;
}

Bytes Directory::read_shard(std::uint64_t serial, std::uint64_t writer, Rank origin,
                            const Extent& extent) const {
  const fs::path path = path_ / folder_name(serial, writer) / file_name(origin);
  Bytes shard = read_bytes(path, extent.offset, extent.size);
  if (checksum_of(shard) != extent.checksum) reject(path);
  return shard;
}

}  // namespace relay::state
