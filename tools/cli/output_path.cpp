#include "output_path.hpp"

#include "os/output.hpp"

namespace relay::cli {

bool may_be_planted(const struct stat& found, const std::filesystem::path& place) {
  return os::may_be_planted(found, place);
}

std::filesystem::path follow_output_links(const std::filesystem::path& path) {
  return os::follow_output_links(path);
}

void write_output(const std::filesystem::path& path, std::string_view text) {
  os::write_output(path, text);
}

}  // namespace relay::cli
