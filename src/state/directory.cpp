#include "state/directory.hpp"

#include <algorithm>
#include <array>
#include <cinttypes>
#include <cstdio>
#include <exception>
#include <new>

#include "os/file.hpp"
#include "os/output.hpp"
#include "os/page_cache.hpp"
#include "os/text.hpp"

namespace relay::state {
namespace {

namespace fs = std::filesystem;

constexpr const char* manifest_name = "manifest";
/// No process holds what a manifest says, and without that no shard can be read.
constexpr const char* spare_manifest_name = "manifest-copy";
/// Inside the commit's folder, so that it is copied and removed with that.
constexpr const char* mark_of_incomplete = "incomplete";
/// Inside it too. Its file has the name of the Checkpoints that has taken a commit without one.
constexpr const char* taker_folder = "taken-by";
constexpr const char* unfinished_suffix = ".partial";
constexpr const char* discarded_suffix = ".discarded";

/// No job gets there by counting, nor from there to the end of the numbers.
constexpr std::uint64_t serial_limit = std::uint64_t{1} << 62;

std::string folder_name(std::uint64_t serial, Claim writer) {
  return concat("commit-", serial, "-", writer);
}

/// In the folder of the commit with that serial.
std::string file_name(Rank origin, std::uint64_t file, std::uint64_t serial) {
  return file == serial ? concat("rank-", origin) : concat("rank-", origin, "-of-", file);
}

/// The page cache would hide what has happened on the disk.
bool is_on_disk(const fs::path& file, std::span<const Excerpt> excerpts) {
  constexpr std::size_t most_read_bytes = std::size_t{1} << 20;
  os::evict_from_page_cache(file);
  Bytes room;
  for (const auto& [offset, bytes] : excerpts) {
    for (std::size_t done = 0; done < bytes.size(); done += room.size()) {
      room.resize(std::min(most_read_bytes, bytes.size() - done));
      if (os::read_own_file(file, offset + done, room) != room.size()) return false;
      if (!bytes.substr(done).starts_with(room)) return false;
    }
  }
  return true;
}

struct Folder {
  std::uint64_t serial = 0;
  bool is_published = false;
  fs::path path;
};

/// Only those with names that Relay gives, so that nothing else is ever removed.
std::vector<Folder> list_folders(const fs::path& directory) {
  std::vector<Folder> folders;
  for (const std::string& name : os::list_folder(directory)) {
    std::uint64_t serial = 0;
    std::uint64_t writer = 0;
    if (std::sscanf(name.c_str(), "commit-%" SCNu64 "-%" SCNu64, &serial, &writer) != 2) continue;
    const std::string final_name = folder_name(serial, writer);
    if (name == final_name || name == final_name + unfinished_suffix ||
        name == final_name + discarded_suffix) {
      folders.push_back({serial, name == final_name, directory / name});
    }
  }
  return folders;
}

[[noreturn]] void reject(const fs::path& path) {
  os::refuse_if_key_is_missing(path);
  throw Error(concat(path.string(),
                     " is damaged, cut short or from another commit. Put the right file back, or "
                     "empty the directory to start afresh"));
}

std::optional<Folder> newest_among(std::vector<Folder> folders) {
  std::erase_if(folders, [](const Folder& folder) { return !folder.is_published; });
  if (folders.empty()) return std::nullopt;
  Folder newest = std::ranges::max(folders, {}, &Folder::serial);
  if (newest.serial >= serial_limit) reject(newest.path);
  return newest;
}

/// The size is checked first, since it may come from a manifest that was made up.
Bytes read_bytes(const fs::path& path, std::uint64_t offset, std::uint64_t size) {
  const std::uint64_t file_size = os::size_of_file(path).value_or(0);
  if (offset > file_size || size > file_size - offset) reject(path);
  Bytes bytes(size, '\0');
  if (os::read_own_file(path, offset, bytes) != size) reject(path);
  return bytes;
}

WrittenCommit read_manifest(const fs::path& folder, const char* name) {
  const fs::path path = folder / name;
  os::require_own(path);
  const std::uint64_t size = os::size_of_file(path).value_or(0);
  Bytes bytes;
  try {
    bytes = read_bytes(path, 0, size);
  } catch (const std::bad_alloc&) {
    // If so little is refused, the memory is at fault and not the file.
    if (size < std::uint64_t{1} << 20) throw;
    throw Error(concat("too little memory for the ", size, " bytes of ", path.string(),
                       ". It may be damaged"));
  }
  if (const auto format = format_of_manifest_file(bytes); format > current_format) {
    throw Error(concat(path.string(), " is of format ", *format,
                       ", which a newer Relay wrote. Go on with that release"));
  }
  std::optional<WrittenCommit> commit = decode_manifest_file(bytes);
  if (!commit || folder.filename() != folder_name(commit->manifest.serial, commit->writer)) {
    reject(path);
  }
  return std::move(*commit);
}

/// The largest number if it can't be told.
std::uintmax_t claimed_size(const fs::path& path) {
  std::error_code unknown;
  return fs::file_size(path, unknown);
}

/// If neither will do, the error is that of `manifest`.
WrittenCommit read_either_manifest(const fs::path& folder) {
  os::require_own_if_known(folder / manifest_name);
  // Sound ones are of one size. A damaged size may be more than the machine's memory.
  std::array names{manifest_name, spare_manifest_name};
  if (claimed_size(folder / names[1]) < claimed_size(folder / names[0]))
    std::ranges::reverse(names);
  std::exception_ptr error;
  for (const char* const name : names) {
    try {
      return read_manifest(folder, name);
    } catch (const Error&) {
      if (name == manifest_name) error = std::current_exception();
    }
  }
  std::rethrow_exception(error);
}

/// Empty if there is none.
std::string read_taker(const fs::path& folder) {
  const fs::path path = folder / taker_folder / "name";
  const std::optional<std::uint64_t> size = os::size_of_file(path);
  return size ? std::string{read_bytes(path, 0, *size)} : std::string{};
}

void remove_if_possible(const fs::path& folder) {
  std::error_code left_for_next_time;
  fs::remove_all(folder, left_for_next_time);
}

/// In one step, or it could be published or read when half of it is gone.
void discard(const fs::path& folder) {
  const fs::path discarded = fs::path{folder}.replace_extension(discarded_suffix);
  if (discarded != folder) {
    remove_if_possible(discarded);
    if (!os::try_rename(folder, discarded) && fs::exists(folder)) {
      throw Error(concat("could not remove ", discarded.string(), ". Remove it by hand"));
    }
    // Or a power cut could leave a published commit without its files.
    if (!folder.has_extension()) os::sync_folder(folder.parent_path());
  }
  remove_if_possible(discarded);
}

}  // namespace

void Directory::make_durable() const {
  os::make_synced_folders(path_);
}

void Directory::require_own() const {
  const bool is_named = path_.filename().string().starts_with(prefix_of_named);
  os::follow_output_links(is_named ? path_.parent_path() : path_);
  if (is_named) os::require_own(path_);
  for (const Folder& folder : list_folders(path_)) os::require_own(folder.path);
  os::require_own(claims_.path());
}

bool Directory::is_read_only() const {
  return (os::is_read_only(path_) || os::is_read_only(claims_.path())) && highest_serial() > 0;
}

void Directory::take_over(Claim claim, std::span<const Claim> predecessors) const {
  if (claims_.current() == no_claim) {
    if (std::ranges::find(predecessors, no_claim) == predecessors.end()) report_taken();
    fs::create_directories(path_);
    require_own();  // Until now, another could have taken the name.
    // Under this name, a draft that is left over is cleared away as a commit would be.
    if (claims_.make_first(claim, path_ / (folder_name(0, claim) + unfinished_suffix))) return;
  }
  // A rank 0 that was left behind may get in between, but each only once.
  for (std::size_t tries = 0; tries <= predecessors.size(); ++tries) {
    const Claim old = claims_.current();
    if (old == no_claim || std::ranges::find(predecessors, old) == predecessors.end()) break;
    if (claims_.replace(old, claim)) return;
  }
  report_taken();
}

void Directory::discard_unfinished(Claim claim) const {
  const std::vector<Folder> folders = list_folders(path_);
  require_claim(claim);
  for (const Folder& folder : folders) {
    if (!folder.is_published) discard(folder.path);
  }
}

void Directory::discard_first_state(Claim claim) const {
  const std::optional<WrittenCommit> written = newest();
  if (!written || !written->manifest.is_untouched()) return;
  // An earlier version of it may lie beside it.
  std::vector<Folder> folders = list_folders(path_);
  std::ranges::sort(folders, {}, &Folder::serial);
  require_claim(claim);
  for (const Folder& folder : folders) discard(folder.path);
}

bool Directory::share_file(std::uint64_t last, std::uint64_t serial, Claim claim, Rank origin,
                           std::uint64_t file, std::span<const Excerpt> excerpts) const {
  require_claim(claim);
  const fs::path source = path_ / folder_name(last, claim) / file_name(origin, file, last);
  const fs::path folder = path_ / (folder_name(serial, claim) + unfinished_suffix);
  try {
    if (!os::size_of_file(source) || !is_on_disk(source, excerpts)) return false;
    os::make_folder(folder);
  } catch (const Error&) {
    return false;  // If the trouble lasts, write_shards() reports it.
  }
  return os::try_link(source, folder / file_name(origin, file, serial));
}

std::vector<Extent> Directory::write_shards(std::uint64_t serial, Claim claim, Rank origin,
                                            std::span<const std::string_view> shards) const {
  require_claim(claim);
  const fs::path folder = path_ / (folder_name(serial, claim) + unfinished_suffix);
  try {
    os::make_folder(folder);
    os::write_synced_file(folder / file_name(origin, serial, serial), shards);
  } catch (const Error&) {
    require_claim(claim);  // A successor discards the folder, which is the better reason.
    throw;
  }

  std::vector<Extent> extents;
  std::uint64_t offset = 0;
  for (const std::string_view shard : shards) {
    extents.push_back({offset, shard.size(), checksum_of(shard), serial});
    offset += shard.size();
  }
  return extents;
}

void Directory::publish(const WrittenCommit& commit) const {
  const Manifest& manifest = commit.manifest;
  const std::string name = folder_name(manifest.serial, commit.writer);
  const fs::path unfinished = path_ / (name + unfinished_suffix);
  try {
    for (Rank origin = 0; origin < manifest.ranks; ++origin) {
      std::uint64_t size = 0;
      for (ShardId id = manifest.first_shard(origin, 0); id < manifest.first_shard(origin + 1, 0);
           ++id) {
        if (commit.extents.at(id).file == manifest.serial) size += commit.extents[id].size;
      }
      const fs::path file = unfinished / file_name(origin, manifest.serial, manifest.serial);
      if (os::size_of_file(file) == size) continue;
      throw Error(concat(file.string(), " is not there as rank ", origin,
                         " wrote it. Every process must see the same directory"));
    }
    const Bytes bytes = encode_manifest_file(commit);
    for (const char* const file : {manifest_name, spare_manifest_name}) {
      os::write_synced_file(unfinished / file, std::vector<std::string_view>{bytes});
    }
  } catch (const Error&) {
    require_claim(commit.writer);  // A successor discards the folder, which is the better reason.
    throw;
  }
  require_claim(commit.writer);
  if (!os::try_rename(unfinished, path_ / name)) report_taken();
  os::sync_folder(path_);
}

void Directory::remove_older(Claim claim) const {
  const std::vector<Folder> folders = list_folders(path_);
  const std::optional<Folder> newest = newest_among(folders);
  if (!newest || !has_claim(claim)) return;
  for (const Folder& folder : folders) {
    if (folder.serial < newest->serial) remove_if_possible(folder.path);
  }
}

void Directory::require_complete(const WrittenCommit& commit) const {
  const fs::path mark =
      path_ / folder_name(commit.manifest.serial, commit.writer) / mark_of_incomplete;
  if (!fs::exists(mark)) return;
  throw MisuseError(concat(mark.string(),
                           " shows that the phase which made this commit was refused, so a job "
                           "that goes on from it may skip work. Empty the directory to start "
                           "afresh, or remove that folder to go on all the same"));
}

std::string Directory::give_name(std::uint64_t serial, Claim writer, Claim claim,
                                 const std::string& name) const {
  if (claim == no_claim) {
    throw Error(concat(path_.string(), " is read-only, so it can't record that its commit is now ",
                       name, "'s. Make it writable, or use a copy"));
  }
  const fs::path folder = path_ / folder_name(serial, writer);
  const fs::path draft = path_ / (folder_name(0, claim) + unfinished_suffix);
  os::make_folder(draft);
  os::write_synced_file(draft / "name", std::vector<std::string_view>{name});
  // It fails if another name is there.
  if (!os::try_rename(draft, folder / taker_folder)) remove_if_possible(draft);
  os::sync_folder(folder);
  std::string taker = read_taker(folder);
  if (taker.empty()) report_taken();
  return taker;
}

std::uint64_t Directory::highest_serial() const {
  return newest_among(list_folders(path_)).value_or(Folder{}).serial;
}

std::optional<WrittenCommit> Directory::newest() const {
  while (const std::optional<Folder> folder = newest_among(list_folders(path_))) {
    try {
      WrittenCommit commit = read_either_manifest(folder->path);
      if (commit.name.empty()) commit.name = read_taker(folder->path);
      return commit;
    } catch (const Error&) {
      // Until the claim has been replaced, its holder may go on, and remove this one.
      if (highest_serial() <= folder->serial) throw;
    }
  }
  return std::nullopt;
}

Bytes Directory::read_shard(std::uint64_t serial, Claim writer, Rank origin,
                            const Extent& extent) const {
  const fs::path path =
      path_ / folder_name(serial, writer) / file_name(origin, extent.file, serial);
  try {
    Bytes shard = read_bytes(path, extent.offset, extent.size);
    if (checksum_of(shard) != extent.checksum) reject(path);
    return shard;
  } catch (const Error&) {
    if (highest_serial() > serial) report_taken();  // A successor has removed this commit.
    throw;
  }
}

void Directory::require_both_manifests(const WrittenCommit& commit) const {
  const fs::path folder = path_ / folder_name(commit.manifest.serial, commit.writer);
  read_manifest(folder, manifest_name);
  // Earlier formats may have no copy.
  if (commit.format >= 5 || fs::exists(folder / spare_manifest_name))
    read_manifest(folder, spare_manifest_name);
}

void Directory::require_claim(Claim claim) const {
  if (claim == no_claim) {
    throw Error(concat(
        path_.string(),
        " is read-only, so nothing can be committed there. Make it writable, or use a copy"));
  }
  if (!has_claim(claim)) report_taken();
}

void Directory::report_taken() const {
  throw Error(concat(path_.string(),
                     " has been taken over by another job or another side of this one, or has been "
                     "emptied. One job at a time may use it, and a new job can resume from its "
                     "last commit"));
}

}  // namespace relay::state
