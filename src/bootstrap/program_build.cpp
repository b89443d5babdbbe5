#include "bootstrap/program_build.hpp"

#include <link.h>

#include <algorithm>
#include <cstring>
#include <filesystem>
#include <fstream>
#include <mutex>
#include <optional>
#include <span>
#include <string_view>
#include <vector>

#include "channel/checksum.hpp"

namespace relay::bootstrap {
namespace {

namespace fs = std::filesystem;

struct SharedScript {
  std::mutex lock;
  std::optional<Script> script;
};

SharedScript& shared_script() {
  static SharedScript only;
  return only;
}

std::optional<Script> own_script() {
  const std::lock_guard held{shared_script().lock};
  return shared_script().script;
}

/// Each note has a header, a name and a value. The last two begin at multiples of `alignment`.
std::string_view build_id_among(std::string_view notes, std::size_t alignment) {
  constexpr std::string_view owner{"GNU\0", 4};
  const auto aligned = [&](std::size_t bytes) {
    return (bytes + alignment - 1) / alignment * alignment;
  };
  ElfW(Nhdr) header{};
  while (notes.size() >= sizeof header) {
    std::memcpy(&header, notes.data(), sizeof header);
    const std::size_t value_at = aligned(sizeof header + header.n_namesz);
    const std::size_t end = aligned(value_at + header.n_descsz);
    if (end > notes.size()) break;
    if (header.n_type == NT_GNU_BUILD_ID && notes.substr(sizeof header, header.n_namesz) == owner)
      return notes.substr(value_at, header.n_descsz);
    notes.remove_prefix(end);
  }
  return {};
}

std::string_view build_id_of(const dl_phdr_info& object) {
  for (const auto& segment : std::span{object.dlpi_phdr, object.dlpi_phnum}) {
    if (segment.p_type != PT_NOTE) continue;
    // NOLINTNEXTLINE(performance-no-int-to-ptr): the loader gives addresses as numbers.
    const auto* const start = reinterpret_cast<const char*>(object.dlpi_addr + segment.p_vaddr);
    const auto id = build_id_among({start, segment.p_memsz}, segment.p_align == 8 ? 8 : 4);
    if (!id.empty()) return id;
  }
  return {};
}

struct LoadedObject {
  std::string path;
  std::string build_id;
};

/// The executable comes first.
std::vector<LoadedObject> loaded_objects() {
  std::vector<LoadedObject> objects;
  const auto take = [](dl_phdr_info* object, std::size_t /*size*/, void* result) {
    static_cast<std::vector<LoadedObject>*>(result)->push_back(
        {object->dlpi_name, std::string{build_id_of(*object)}});
    return 0;
  };
  ::dl_iterate_phdr(take, &objects);
  return objects;
}

std::uint64_t checksum_of_file(const std::string& path) {
  std::ifstream file{path, std::ios::binary};
  std::vector<char> part(std::size_t{1} << 16);
  std::uint64_t sum = 0;
  while (file.read(part.data(), std::ssize(part)).gcount() > 0)
    sum = checksum(std::as_bytes(std::span{part}.first(file.gcount())), sum);
  return sum;
}

/// Empty if it is no library, or has none.
std::string build_id_in_file(const std::string& path) {
  std::ifstream file{path, std::ios::binary};
  const auto read = [&](std::uint64_t offset, void* into, std::size_t bytes) {
    return static_cast<bool>(
        file.seekg(static_cast<std::streamoff>(offset))
            .read(static_cast<char*>(into), static_cast<std::streamsize>(bytes)));
  };
  ElfW(Ehdr) header{};
  if (!read(0, &header, sizeof header) || std::memcmp(header.e_ident, ELFMAG, SELFMAG) != 0)
    return {};
  for (std::size_t index = 0; index < header.e_phnum; ++index) {
    ElfW(Phdr) segment{};
    if (!read(header.e_phoff + index * sizeof segment, &segment, sizeof segment)) break;
    if (segment.p_type != PT_NOTE) continue;
    std::string notes(std::min<std::size_t>(segment.p_filesz, 1 << 16), '\0');
    if (!read(segment.p_offset, notes.data(), notes.size())) break;
    const auto id = build_id_among(notes, segment.p_align == 8 ? 8 : 4);
    if (!id.empty()) return std::string{id};
  }
  return {};
}

std::uint64_t digest_of(const std::string& path, const std::string& build_id) {
  return build_id.empty() ? checksum_of_file(path)
                          : checksum(std::as_bytes(std::span{build_id}), 0);
}

bool starts_with_any(std::string_view text, std::initializer_list<std::string_view> starts) {
  return std::ranges::any_of(starts, [&](auto start) { return text.starts_with(start); });
}

/// Empty if it is Relay's or an interpreter's.
std::string name_of_library(const fs::path& path) {
  const std::string name = path.filename();
  const bool is_exempt =
      starts_with_any(name, {"librelay.", "librelay++.", "librelay-convey.", "libpython3"});
  return is_exempt ? "" : name;
}

}  // namespace

bool is_the_systems(const fs::path& path) {
  // The executable and the kernel's own object have no folder.
  return !path.has_parent_path() ||
         starts_with_any(path.lexically_normal().native(),
                         {"/lib/", "/lib64/", "/usr/lib/", "/usr/lib64/"});
}

std::uint64_t digest_of_file(const std::string& path) {
  return digest_of(path, build_id_in_file(path));
}

std::map<std::string, std::uint64_t> own_libraries_except(const std::set<std::string>& paths) {
  std::map<std::string, std::uint64_t> digests;
  for (const auto& [path, build_id] : loaded_objects()) {
    if (!paths.contains(path) && !is_the_systems(path) && !name_of_library(path).empty())
      digests[path] = digest_of(path, build_id);
  }
  return digests;
}

std::string own_build() {
  if (const std::optional<Script> script = own_script()) return script->digest;
  const std::string id = loaded_objects().front().build_id;
  return id.empty() ? std::to_string(checksum_of_file("/proc/self/exe")) : id;
}

LoadedFiles own_loaded_files() {
  std::map<std::string, std::string> names = own_script().value_or(Script{}).modules;
  std::map<std::string, std::string> build_ids;
  for (const auto& [path, build_id] : loaded_objects()) {
    names.try_emplace(path, name_of_library(path));
    build_ids[path] = build_id;
  }
  // Libraries from two folders can have one name.
  std::map<std::string, std::uint64_t> digests;
  for (const auto& [path, name] : names) {
    if (name.empty() || is_the_systems(path)) continue;
    digests[name] += digest_of(path, build_ids[path]);
  }
  LoadedFiles files;
  for (const auto& [name, digest] : digests) files.push_back({name, digest});
  return files;
}

void set_own_script(Script script) {
  const std::lock_guard held{shared_script().lock};
  shared_script().script = std::move(script);
}

}  // namespace relay::bootstrap
