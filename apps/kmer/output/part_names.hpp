// The names of a result in parts: FILE.manifest, and FILE.ID.gGENERATION.partRANK.
//
// What is between FILE and ".part" is the tag. The ID is drawn for each attempt, so a part never
// has the name of another. Older versions wrote no ID.
#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "relay/base/rank.hpp"

namespace kmer {

std::string draw_tag(int generation);

std::string manifest_name(const std::string& file);
std::string part_name(const std::string& file, std::string_view tag, relay::Rank rank);

/// Nothing unless `name` is that of a part of `file`.
std::optional<std::string> tag_of(const std::string& file, const std::string& name);

}  // namespace kmer
