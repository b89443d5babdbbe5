// Files that must outlast a power cut. All calls throw Error, with the path, if the system refuses.
//
// In a process that has an encryption key, what is written is encrypted and what is read must be.
// Sizes and offsets are those of the plain contents.
#pragma once

#include <cstddef>
#include <cstdint>
#include <filesystem>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

namespace relay::os {

/// An NFS client remembers for up to a minute that a name was missing, though another host may have
/// made it since. This has it ask again for the first name of the path that it can't find. It does
/// not throw.
void forget_missing_name(const std::filesystem::path& path);

/// Makes the names in it durable.
void sync_folder(const std::filesystem::path& path);

/// It may be there already, if it is this user's. The folder above it must be.
void make_folder(const std::filesystem::path& path);

/// The names in it, or none if it is not there.
std::vector<std::string> list_folder(const std::filesystem::path& path);

/// Returns false if `from` is not there, or if `to` is a folder that is not empty.
bool try_rename(const std::filesystem::path& from, const std::filesystem::path& to);
/// Gives a file a second name. Returns false if the system refuses, for whatever reason.
bool try_link(const std::filesystem::path& from, const std::filesystem::path& to);

/// Throws if it is there and is another user's. A link is not followed.
void require_own(const std::filesystem::path& path);

/// The same, but it passes if the system can't tell, as with a damaged inode.
void require_own_if_known(const std::filesystem::path& path);

/// False if it is not there.
bool is_read_only(const std::filesystem::path& path);

/// Nothing if it is not there.
std::optional<std::uint64_t> size_of_file(const std::filesystem::path& path);

/// Makes what is missing of the path, and syncs the folder and the way to it. It does so even if
/// they were there, since whoever made them may have died before syncing them. A read-only file
/// system that has no sync needs none.
void make_synced_folders(const std::filesystem::path& path);

/// The file must be new. It and its folder are synced.
void write_synced_file(const std::filesystem::path& path, std::span<const std::string_view> pieces);

/// Returns how many bytes it read, which is fewer than there is room for if the file ends first.
/// Throws if it is another user's, or does not decrypt.
std::size_t read_own_file(const std::filesystem::path& path, std::uint64_t offset,
                          std::span<char> room);

/// For a file that has made no sense: throws if that is because it is encrypted.
void refuse_if_key_is_missing(const std::filesystem::path& path);

}  // namespace relay::os
