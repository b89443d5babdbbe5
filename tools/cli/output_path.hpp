// os/output.hpp, for the programs that see none of the library's own headers.
#pragma once

#include <sys/stat.h>

#include <filesystem>
#include <string_view>

namespace relay::cli {

bool may_be_planted(const struct stat& found, const std::filesystem::path& place);
std::filesystem::path follow_output_links(const std::filesystem::path& path);
void write_output(const std::filesystem::path& path, std::string_view text);

}  // namespace relay::cli
