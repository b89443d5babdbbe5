// From how many other hosts on, what they all send to a slow one must slow down under trouble.
#pragma once

#include <cstddef>

namespace relay {

/// The retries, pings and calls of fewer fill no link, and on a lossy one each is a chance.
/// See journal/2781-a-slow-link-among-many-hosts.md.
constexpr bool may_fill_a_link(std::size_t other_hosts) {
  return other_hosts >= 16;
}

}  // namespace relay
