#include "results/commit_reader.hpp"

#include <algorithm>
#include <utility>

#include "os/encryption_key.hpp"
#include "os/file.hpp"
#include "os/text.hpp"
#include "os/url.hpp"
#include "results/container_type.hpp"
#include "results/padding.hpp"
#include "results/part_builder.hpp"
#include "state/launch_settings.hpp"
#include "updates/label_of_sets.hpp"

namespace relay::results {
namespace {

namespace fs = std::filesystem;

using state::Directory;
using state::Manifest;
using state::WrittenCommit;

/// More is not taken on a manifest's word.
constexpr std::uint64_t most_reserved_per_stored_byte = 16;

WrittenCommit newest_in(const Directory& directory) {
  const os::ReadingResults reading;
  directory.require_own();
  std::optional<WrittenCommit> written = directory.newest();
  if (!written) throw Error(concat(directory.path().string(), " has no commit any more"));
  return std::move(*written);
}

std::string at_or_empty(const std::vector<std::string>& texts, std::size_t index) {
  return index < texts.size() ? texts[index] : "";
}

/// The receipts get the last number, so that the containers of later stages follow the first ones.
std::size_t place_of(const WrittenCommit& written, std::size_t number) {
  const std::size_t receipts = written.manifest.receipts();
  if (number + 1 == written.manifest.containers) return receipts;
  return number < receipts ? number : number + 1;
}

bool has_label_of_sets(const ContainerInfo& container, std::uint64_t label) {
  const auto type = ContainerType::parse(container.type);
  const bool has_their_type =
      container.type.empty() || (type && type->array_size && type->value == type->key);
  return has_their_type && (container.operation.empty() || container.operation == "add") &&
         detail::is_label_of_sets(label, container.name);
}

/// Python once started a bool with "min" as 255, which C++ can't read as one.
void mend_bools(const ContainerInfo& container, const RecordLayout& layout, detail::Bytes& values) {
  const auto type = ContainerType::parse(container.type);
  if (!type || type->layout() != layout) return;
  for (const std::size_t offset : type->offsets_of_bools()) {
    for (std::size_t place = offset; place < values.size(); place += layout.element_bytes)
      values[place] = values[place] != 0 ? 1 : 0;
  }
}

/// Without those that the program has destroyed.
std::vector<ContainerInfo> list_containers(const WrittenCommit& written) {
  const Manifest& manifest = written.manifest;
  std::vector<std::uint64_t> bytes(manifest.containers);
  for (state::ShardId shard = 0; shard < manifest.shard_count(); ++shard)
    bytes[manifest.container_of(shard)] += written.extents[shard].size;

  std::vector<ContainerInfo> containers;
  for (std::size_t number = 0; number + 1 < manifest.containers; ++number) {
    const std::size_t place = place_of(written, number);
    // The types of the State's values come first.
    ContainerInfo container{number, at_or_empty(written.container_names, place),
                            at_or_empty(written.descriptions, place + 1),
                            at_or_empty(manifest.operations, place + 1), bytes[place]};
    if (place > manifest.receipts())
      container.operation = manifest.later.at(place - manifest.receipts() - 1).operation;
    if (place < manifest.names.size() && has_label_of_sets(container, manifest.names[place]))
      container.operation = detail::operation_of_sets;
    if (written.descriptions.empty() || !container.type.empty())
      containers.push_back(std::move(container));
  }
  return containers;
}

std::string counted(std::uint64_t count, const char* noun) {
  return concat(count, ' ', noun, count == 1 ? "" : "s");
}

}  // namespace

std::vector<fs::path> folders_with_commits(const fs::path& directory) {
  const os::ReadingResults reading;
  os::refuse_url_for_commits(directory.native());
  if (std::error_code unknown; !fs::is_directory(directory, unknown))
    throw Error(concat(directory.string(), " is no directory"));
  std::vector<fs::path> folders{directory};
  for (const std::string& name : os::list_folder(directory)) {
    if (!name.starts_with(Directory::prefix_of_named) && !state::is_subfolder_of_unnamed(name))
      continue;
    // Such as an archive of one. What can't be examined is left in, to be reported.
    std::error_code unknown;
    if (fs::is_directory(directory / name, unknown) || unknown == std::errc::permission_denied)
      folders.push_back(directory / name);
  }
  std::erase_if(folders, [](const fs::path& one) { return Directory{one}.highest_serial() == 0; });
  std::ranges::sort(folders);
  if (!folders.empty()) return folders;
  throw Error(concat(directory.string(),
                     " has no commit. Give the directory that has the folders commit-*, and not "
                     "one of those"));
}

CommitReader::CommitReader(const fs::path& folder)
    // The program may change its working directory.
    : directory_(fs::absolute(folder)),
      written_(newest_in(directory_)),
      containers_(list_containers(written_)) {}

CommitReader CommitReader::of_results(const fs::path& directory, bool allows_half_a_phase) {
  const os::ReadingResults reading;
  const std::vector<fs::path> folders = folders_with_commits(directory);
  const bool asks_for_own = directory.filename() == "." && directory.has_parent_path();
  if (folders.size() > 1 && !(asks_for_own && folders.front() == directory)) {
    std::string names;
    for (const fs::path& folder : folders)
      names +=
          concat(names.empty() ? "" : ", ", (folder == directory ? folder / "." : folder).string());
    throw MisuseError(
        concat(directory.string(), " has the commits of several Checkpoints. Give one of ", names));
  }
  CommitReader commit{folders.front()};
  commit.directory_.require_complete(commit.written_);
  if (commit.has_half_a_phase() && !allows_half_a_phase) {
    throw MisuseError(concat("the commit in ", folders.front().string(),
                             " has half a phase: ", commit.progress(),
                             ". Resume the job to finish that. To read it as it is, set the option "
                             "allows_half_a_phase"));
  }
  return commit;
}

std::string CommitReader::progress() const {
  std::string whole = counted(written_.manifest.phases, "whole phase");
  const state::HalfDone& half = written_.manifest.half_done;
  if (half.empty()) return whole;
  if (half.finished.empty()) return whole + ", and some of the updates of the next";
  return concat(whole, ", and ", half.slices - half.slices_left(), " of the ",
                counted(half.slices, "slice"), " of the next");
}

const ContainerInfo& CommitReader::find(const ContainerId& id) const {
  const auto* const name = std::get_if<std::string>(&id);
  std::string titles;
  for (const ContainerInfo& container : containers_) {
    if (name != nullptr ? !name->empty() && container.name == *name
                        : std::cmp_equal(container.number, std::get<int>(id)))
      return container;
    titles += concat(titles.empty() ? "" : ", ", title_of(container));
  }
  throw MisuseError(
      concat("the commit in ", directory_.path().string(), " has no container ",
             name != nullptr ? concat('"', *name, '"') : concat("number ", std::get<int>(id)),
             ". It has ", titles.empty() ? "none" : titles));
}

const ContainerInfo& CommitReader::find_result(const ContainerId& id) const {
  const ContainerInfo& container = find(id);
  if (container.operation != detail::operation_of_sets) return container;
  throw MisuseError(concat("the container ", title_of(container),
                           " is a DisjointSets, of which a commit has only the joins. Have the job "
                           "copy its local() into an Array, and read that"));
}

detail::Bytes CommitReader::read_shard(state::ShardId shard) const {
  const os::ReadingResults reading;
  const Manifest& manifest = written_.manifest;
  try {
    return directory_.read_shard(manifest.serial, written_.writer, manifest.origin_of(shard),
                                 written_.extents[shard]);
  } catch (const Error&) {
    require_newest();
    throw;
  }
}

void CommitReader::require_both_manifests() const {
  const os::ReadingResults reading;
  try {
    directory_.require_both_manifests(written_);
  } catch (const Error&) {
    require_newest();
    throw;
  }
}

/// It is the better reason for any file that is missing.
void CommitReader::require_newest() const {
  if (directory_.highest_serial() <= written_.manifest.serial) return;
  throw Error(concat("a job has made a newer commit in ", directory_.path().string(),
                     ", and removed this one. Open the directory again, or read a copy"));
}

void CommitReader::for_each_section(std::size_t container, std::size_t part,
                                    const SectionVisitor& visit) const {
  const Manifest& manifest = written_.manifest;
  for (const state::ShardId shard : shards_of(container, part)) {
    const auto pass_on = [&](Section kind, std::string_view plain) {
      visit(manifest.pieces[manifest.piece_of(shard)].depth == 0, kind, plain);
      return true;
    };
    const detail::Bytes bytes = read_shard(shard);
    manifest.is_plain ? pass_on(Section::entries, bytes) : detail::for_each_section(bytes, pass_on);
  }
}

std::vector<state::ShardId> CommitReader::shards_of(std::size_t container, std::size_t part) const {
  if (part >= parts())
    throw MisuseError(concat("there is no part ", part, ": the commit has ", parts()));
  const Manifest& manifest = written_.manifest;
  const state::PieceRange chain =
      chain_of(manifest.pieces, place_of(written_, container), state::Stage::with_slices);
  std::vector<state::ShardId> shards;
  for (std::size_t piece = chain.first; piece < chain.end(); ++piece) {
    const state::ShardId first = manifest.first_shard(static_cast<Rank>(part), piece);
    for (std::size_t next = 0; next < state::shards_per_part; ++next)
      shards.push_back(first + next);
  }
  return shards;
}

detail::Columns CommitReader::read(std::size_t container, const RecordLayout& wanted,
                                   std::size_t part) const {
  const std::vector<state::Piece>& pieces = written_.manifest.pieces;
  const state::PieceRange chain =
      chain_of(pieces, place_of(written_, container), state::Stage::with_slices);
  const ContainerInfo& info = find(static_cast<int>(container));
  const std::uint64_t stored = info.bytes;
  const std::uint64_t plain =
      written_.manifest.is_plain || chain.count == 0
          ? stored
          : std::min(pieces[chain.first].plain_bytes, most_reserved_per_stored_byte * stored);
  const std::optional<ContainerType> type = ContainerType::parse(info.type);
  const RecordLayout layout = type ? type->layout().value_or(wanted) : wanted;
  PartBuilder builder{layout, plain / parts() * 9 / 8};
  for_each_section(container, part,
                   [&](bool is_of_first_piece, Section kind, std::string_view bytes) {
                     builder.add(is_of_first_piece, kind, bytes);
                   });
  detail::Columns columns = std::move(builder).finish();
  mend_bools(info, layout, columns.values);
  drop_padding(layout, wanted, columns);
  return columns;
}

std::string title_of(const ContainerInfo& container) {
  return container.name.empty() ? concat("number ", container.number)
                                : concat('"', container.name, '"');
}

}  // namespace relay::results
