// Files that must outlast a power cut. All calls throw Error, with the path, if the system refuses.
#pragma once

#include <cstddef>
#include <cstdint>
#include <filesystem>
#include <span>
#include <string_view>

namespace relay::os {

/// Makes the names in it durable.
void sync_folder(const std::filesystem::path& path);

/// Makes what is missing of the path, and syncs the folder and the way to it. It does so even if
/// they were there, since whoever made them may have died before syncing them.
void make_synced_folders(const std::filesystem::path& path);

/// The file must be new. It and its folder are synced.
void write_synced_file(const std::filesystem::path& path, std::span<const std::string_view> pieces);

/// Returns how many bytes it read, which is fewer than there is room for if the file ends first.
std::size_t read_file(const std::filesystem::path& path, std::uint64_t offset,
                      std::span<char> room);

}  // namespace relay::os
