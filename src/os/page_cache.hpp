// What the kernel keeps of a file in memory.
#pragma once

#include <filesystem>

namespace relay::os {

/// The next read of a file that has been synced then comes from its disk or server. It is only
/// advice, and reports no error.
void evict_from_page_cache(const std::filesystem::path& file);

}  // namespace relay::os
