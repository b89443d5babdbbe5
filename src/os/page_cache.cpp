#include "os/page_cache.hpp"

#include <fcntl.h>

#include "os/descriptor.hpp"

namespace relay::os {

void evict_from_page_cache(const std::filesystem::path& file) {
  const Descriptor opened{::open(file.c_str(), O_RDONLY | O_NONBLOCK | O_CLOEXEC)};
  if (opened) ::posix_fadvise(opened.number(), 0, 0, POSIX_FADV_DONTNEED);
}

}  // namespace relay::os
