#include "output/part_names.hpp"

#include <fmt/format.h>

#include <random>
#include <regex>

namespace kmer {

std::string draw_tag(int generation) {
  std::random_device random;
  return fmt::format(".{:08x}{:04x}.g{}", random(), random() & 0xffff, generation);
}

std::string manifest_name(const std::string& file) {
  return file + ".manifest";
}

std::string part_name(const std::string& file, std::string_view tag, relay::Rank rank) {
  return fmt::format("{}{}.part{:05}", file, tag, rank);
}

std::optional<std::string> tag_of(const std::string& file, const std::string& name) {
  if (!name.starts_with(file)) return std::nullopt;
  const std::regex pattern{R"(((?:\.[0-9a-f]{12})?\.g\d{1,10})\.part\d{1,10})"};
  const std::string ending = name.substr(file.size());
  std::smatch match;
  if (!std::regex_match(ending, match, pattern)) return std::nullopt;
  return match[1];
}

}  // namespace kmer
