// Options from environment variables. An unset or empty one gives nothing; one that makes no sense
// throws MisuseError, naming it.
#pragma once

#include <chrono>
#include <cstddef>
#include <optional>
#include <string>

#include "relay/base/options.hpp"

namespace relay::os {

std::optional<std::string> text_from_environment(const char* name);
/// "on" or "off".
std::optional<bool> switch_from_environment(const char* name);
/// Not negative.
std::optional<int> count_from_environment(const char* name);
/// A whole number, which K, M or G may follow, for powers of 1,024.
std::optional<std::size_t> bytes_from_environment(const char* name);
/// Seconds, with or without a fraction.
std::optional<std::chrono::microseconds> seconds_from_environment(const char* name);
/// "tcp", "ucx" or "ucx-tcp".
std::optional<Fabric> fabric_from_environment(const char* name);
/// FIRST-LAST.
std::optional<PortRange> ports_from_environment(const char* name);

}  // namespace relay::os
