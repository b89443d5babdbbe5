#include "bootstrap/loaded_files.hpp"

#include "roster/packed_roster.hpp"

namespace relay::bootstrap {

std::optional<std::string> KnownFiles::what_differs(const LoadedFiles& files) const {
  for (const auto& [name, digest] : files) {
    const auto known = digests_.find(name);
    if (known != digests_.end() && known->second != digest)
      return "another build of " + name.substr(0, max_text_bytes);
  }
  return std::nullopt;
}

LoadedFiles KnownFiles::add(const LoadedFiles& files) {
  LoadedFiles fresh;
  for (const LoadedFile& file : files) {
    if (digests_.try_emplace(file.name, file.digest).second) fresh.push_back(file);
  }
  return fresh;
}

}  // namespace relay::bootstrap
