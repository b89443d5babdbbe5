#include "bootstrap/program_build.hpp"

#include <link.h>
#include <sys/auxv.h>

#include <algorithm>
#include <cstring>
#include <exception>
#include <filesystem>
#include <fstream>
#include <functional>
#include <map>
#include <mutex>
#include <optional>
#include <span>
#include <string_view>
#include <utility>
#include <vector>

#include "channel/checksum.hpp"
#include "os/environment.hpp"
#include "os/lasting.hpp"
#include "os/text.hpp"

namespace relay::bootstrap {
namespace {

namespace fs = std::filesystem;

constexpr std::size_t part_bytes = std::size_t{1} << 16;

struct Remembered {
  std::mutex lock;
  std::optional<std::string> script;
  /// Of the loaded files that have no build id, by their devices, inodes and addresses. Each
  /// follows the time at which its file was written.
  std::map<std::string, std::pair<std::int64_t, std::uint64_t>> checksums;
};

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

std::string_view bytes_of(const dl_phdr_info& object, const ElfW(Phdr) & segment) {
  // NOLINTNEXTLINE(performance-no-int-to-ptr): the loader gives addresses as numbers.
  return {reinterpret_cast<const char*>(object.dlpi_addr + segment.p_vaddr), segment.p_filesz};
}

std::span<const ElfW(Phdr)> segments_of(const dl_phdr_info& object) {
  return {object.dlpi_phdr, object.dlpi_phnum};
}

std::string_view build_id_of(const dl_phdr_info& object) {
  for (const auto& segment : segments_of(object)) {
    if (segment.p_type != PT_NOTE) continue;
    const auto id = build_id_among(bytes_of(object, segment), segment.p_align == 8 ? 8 : 4);
    if (!id.empty()) return id;
  }
  return {};
}

std::uintptr_t start_of(const dl_phdr_info& object) {
  const auto segments = segments_of(object);
  const auto first = std::ranges::find(segments, PT_LOAD, &ElfW(Phdr)::p_type);
  return object.dlpi_addr + (first == segments.end() ? 0 : first->p_vaddr);
}

/// The executable comes first. None is unloaded during its visit.
void for_each_object(const std::function<void(const dl_phdr_info&)>& visit) {
  std::exception_ptr error;
  auto guarded = [&](const dl_phdr_info& object) {
    try {
      visit(object);
    } catch (...) {
      error = std::current_exception();
    }
    return error ? 1 : 0;
  };
  const auto call = [](dl_phdr_info* object, std::size_t /*size*/, void* context) {
    return (*static_cast<decltype(guarded)*>(context))(*object);
  };
  ::dl_iterate_phdr(call, &guarded);
  if (error) std::rethrow_exception(error);
}

/// Zero if it can't be read.
std::uint64_t checksum_of_file(const std::string& path) {
  std::ifstream file{path, std::ios::binary};
  std::vector<char> part(part_bytes);
  std::uint64_t sum = 1;
  while (file.read(part.data(), std::ssize(part)).gcount() > 0)
    sum = checksum(std::as_bytes(std::span{part}.first(file.gcount())), sum);
  return file.eof() ? sum : 0;
}

struct MappedFile {
  std::string identity;
  /// Whole, and where the file is now. The kernel adds " (deleted)" to one that has been replaced.
  std::string path;
};

MappedFile file_mapped_at(std::uintptr_t address) {
  std::ifstream maps{"/proc/self/maps"};
  for (std::string line; std::getline(maps, line);) {
    auto words = in_plain_locale(std::istringstream{line});
    std::uintptr_t first = 0;
    std::uintptr_t end = 0;
    char dash = 0;
    std::string skipped;
    std::string device;
    std::string inode;
    words >> std::hex >> first >> dash >> end >> skipped >> skipped >> device >> inode >> std::ws;
    if (address < first || address >= end) continue;
    MappedFile file{.identity = concat(device, ' ', inode, ' ', first)};
    std::getline(words, file.path);
    return file;
  }
  return {};
}

/// All that is left of a file that is gone. Its variables' first values are not among it.
std::uint64_t checksum_of_constant_segments(const dl_phdr_info& object) {
  std::uint64_t sum = 0;
  for (const auto& segment : segments_of(object)) {
    if (segment.p_type == PT_LOAD && (segment.p_flags & (PF_R | PF_W)) == PF_R)
      sum = checksum(std::as_bytes(std::span{bytes_of(object, segment)}), sum);
  }
  return sum;
}

/// As the clock of files has it. Zero if it is gone.
std::int64_t time_of_writing(const std::string& path) {
  std::error_code gone;
  const auto time = fs::last_write_time(path, gone);
  return gone ? 0 : time.time_since_epoch().count();
}

std::uint64_t digest_of(const dl_phdr_info& object) {
  if (const std::string_view id = build_id_of(object); !id.empty()) return digest_of_bytes(id);
  const MappedFile file = file_mapped_at(start_of(object));
  auto& remembered = os::lasting<Remembered>();
  const std::scoped_lock held{remembered.lock};
  auto& [written_at, sum] = remembered.checksums[concat(file.identity, object.dlpi_name)];
  // A library that was closed and built again can come back with the same inode and address.
  const std::int64_t time = time_of_writing(file.path);
  if (time != 0 && std::exchange(written_at, time) != time) sum = 0;
  if (sum == 0) sum = checksum_of_file(file.path);
  // The executable has no name, and can be read even if it is gone.
  if (sum == 0 && *object.dlpi_name == '\0') sum = checksum_of_file("/proc/self/exe");
  if (sum == 0) sum = checksum_of_constant_segments(object);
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

bool starts_with_any(std::string_view text, std::initializer_list<std::string_view> starts) {
  return std::ranges::any_of(starts, [&](auto start) { return text.starts_with(start); });
}

bool is_a_library_of_the_program(const dl_phdr_info& object) {
  const fs::path path = object.dlpi_name;
  const bool is_the_kernels = start_of(object) == ::getauxval(AT_SYSINFO_EHDR);
  return !path.empty() && !is_the_kernels && !is_the_systems(path) &&
         !starts_with_any(path.filename().native(),
                          {"librelay.", "librelay++.", "librelay-convey.", "libpython3"});
}

fs::path whole_path_of(const dl_phdr_info& object) {
  const fs::path path = object.dlpi_name;
  if (path.is_absolute()) return path.lexically_normal();
  return fs::path{file_mapped_at(start_of(object)).path}.parent_path() / path.filename();
}

bool has_soname(const dl_phdr_info& object) {
  for (const auto& segment : segments_of(object)) {
    if (segment.p_type != PT_DYNAMIC) continue;
    const std::string_view bytes = bytes_of(object, segment);
    const std::span entries{reinterpret_cast<const ElfW(Dyn)*>(bytes.data()),
                            bytes.size() / sizeof(ElfW(Dyn))};
    return std::ranges::count(entries, DT_SONAME, &ElfW(Dyn)::d_tag) > 0;
  }
  return false;
}

bool is_in_the_search_path(const fs::path& path) {
  std::istringstream folders{os::text_from_environment("LD_LIBRARY_PATH").value_or("")};
  for (std::string folder; std::getline(folders, folder, ':');) {
    if (folder / path.filename() == path) return true;
  }
  return false;
}

/// It changes whenever a library is loaded.
std::uint64_t count_of_loads() {
  std::uint64_t count = 0;
  const auto take = [](dl_phdr_info* object, std::size_t /*size*/, void* result) {
    *static_cast<std::uint64_t*>(result) = object->dlpi_adds;
    return 1;
  };
  ::dl_iterate_phdr(take, &count);
  return count;
}

}  // namespace

bool is_the_systems(const fs::path& path) {
  return starts_with_any(path.lexically_normal().native(),
                         {"/lib/", "/lib64/", "/usr/lib/", "/usr/lib64/"});
}

std::uint64_t digest_of_bytes(std::string_view bytes) {
  // In the same parts as a file.
  std::uint64_t sum = 1;
  for (std::size_t start = 0; start < bytes.size(); start += part_bytes)
    sum = checksum(std::as_bytes(std::span{bytes.substr(start, part_bytes)}), sum);
  return sum;
}

std::uint64_t digest_of_file(const std::string& path) {
  const std::string id = build_id_in_file(path);
  return id.empty() ? checksum_of_file(path) : digest_of_bytes(id);
}

std::vector<Library> own_libraries_if_changed(std::uint64_t& loads_seen) {
  std::vector<Library> libraries;
  const std::uint64_t loads = count_of_loads();
  if (loads == loads_seen) return libraries;
  for_each_object([&](const dl_phdr_info& object) {
    if (is_a_library_of_the_program(object))
      libraries.push_back({object.dlpi_name, whole_path_of(object), digest_of(object),
                           has_soname(object) || is_in_the_search_path(object.dlpi_name)});
  });
  loads_seen = loads;
  return libraries;
}

std::string own_build() {
  auto& remembered = os::lasting<Remembered>();
  if (const std::scoped_lock held{remembered.lock}; remembered.script) return *remembered.script;
  std::string build;
  for_each_object([&](const dl_phdr_info& object) {
    if (build.empty()) build = std::to_string(digest_of(object));
  });
  return build;
}

void set_own_script(std::string digest) {
  auto& remembered = os::lasting<Remembered>();
  const std::scoped_lock held{remembered.lock};
  remembered.script = std::move(digest);
}

}  // namespace relay::bootstrap
