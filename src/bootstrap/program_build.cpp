#include "bootstrap/program_build.hpp"

#include <link.h>

#include <cstring>
#include <fstream>
#include <mutex>
#include <optional>
#include <span>
#include <string_view>
#include <vector>

#include "channel/checksum.hpp"

namespace relay::bootstrap {
namespace {

struct Script {
  std::mutex lock;
  std::optional<std::string> digest;
};

Script& script() {
  static Script only;
  return only;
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

std::string_view build_id_of_the_executable() {
  std::string_view id;
  const auto take_the_first = [](dl_phdr_info* object, std::size_t /*size*/, void* result) {
    *static_cast<std::string_view*>(result) = build_id_of(*object);
    return 1;
  };
  ::dl_iterate_phdr(take_the_first, &id);
  return id;
}

std::uint64_t checksum_of_the_executable() {
  std::ifstream file{"/proc/self/exe", std::ios::binary};
  std::vector<char> part(std::size_t{1} << 16);
  std::uint64_t sum = 0;
  while (file.read(part.data(), std::ssize(part)).gcount() > 0)
    sum = checksum(std::as_bytes(std::span{part}.first(file.gcount())), sum);
  return sum;
}

}  // namespace

std::string own_build() {
  if (const std::lock_guard held{script().lock}; script().digest) return *script().digest;
  const std::string_view id = build_id_of_the_executable();
  return id.empty() ? std::to_string(checksum_of_the_executable()) : std::string{id};
}

void set_own_build(std::string digest_of_the_script) {
  const std::lock_guard held{script().lock};
  script().digest = std::move(digest_of_the_script);
}

}  // namespace relay::bootstrap
