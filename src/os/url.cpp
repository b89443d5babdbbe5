#include "os/url.hpp"

#include <algorithm>
#include <cctype>

#include "os/text.hpp"
#include "relay/base/error.hpp"

namespace relay::os {

void refuse_url_for_commits(std::string_view directory) {
  const std::size_t end = directory.find(":/");
  if (end == std::string_view::npos || end == 0) return;
  const auto is_of_scheme = [](unsigned char letter) {
    return std::isalnum(letter) != 0 || letter == '+' || letter == '-' || letter == '.' ||
           letter == '_' || letter == ':';
  };
  if (!std::ranges::all_of(directory.substr(0, end), is_of_scheme)) return;
  throw MisuseError(concat(directory,
                           " is an address, and Relay writes commits only to a file system. Give a "
                           "path on a file system that all hosts share"));
}

}  // namespace relay::os
