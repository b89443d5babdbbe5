#include "collectives/code_location.hpp"

#include <link.h>

#include <algorithm>
#include <cstddef>
#include <span>

#include "channel/checksum.hpp"

namespace relay::collectives {
namespace {

using Segment = ElfW(Phdr);

struct Search {
  std::uintptr_t address = 0;
  CodeLocation found;
};

int look_in(dl_phdr_info* file, std::size_t /*size*/, void* context) {
  Search& search = *static_cast<Search*>(context);
  const std::span segments{file->dlpi_phdr, file->dlpi_phnum};
  const std::uintptr_t offset = search.address - file->dlpi_addr;
  const auto has_it = [&](const Segment& segment) {
    return segment.p_type == PT_LOAD && offset - segment.p_vaddr < segment.p_memsz;
  };
  if (std::ranges::none_of(segments, has_it)) return 0;

  std::uint64_t build = checksum(std::as_bytes(segments), /*seed=*/0);
  for (const Segment& segment : segments) {
    // The notes include the linker's build ID.
    if (segment.p_type != PT_NOTE) continue;
    // NOLINTNEXTLINE(performance-no-int-to-ptr)
    const auto* const notes = reinterpret_cast<const std::byte*>(file->dlpi_addr + segment.p_vaddr);
    build = checksum({notes, segment.p_memsz}, build);
  }
  search.found = {static_cast<std::uint32_t>(build), static_cast<std::uint32_t>(offset)};
  return 1;
}

}  // namespace

CodeLocation CodeLocation::of(std::uintptr_t address) {
  Search search{.address = address};
  if (address != 0) ::dl_iterate_phdr(look_in, &search);
  return search.found;
}

}  // namespace relay::collectives
