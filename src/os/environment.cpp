#include "os/environment.hpp"

#include <cmath>
#include <cstdlib>
#include <string_view>

#include "os/numbers.hpp"
#include "os/text.hpp"
#include "relay/base/error.hpp"

namespace relay::os {
namespace {

[[noreturn]] void reject(const char* name, const std::string& value, const char* expected) {
  throw MisuseError(concat(name, " is \"", value, "\", but must be ", expected));
}

}  // namespace

std::optional<std::string> text_from_environment(const char* name) {
  const char* const value = std::getenv(name);
  if (value == nullptr || *value == '\0') return std::nullopt;
  return value;
}

std::optional<bool> switch_from_environment(const char* name) {
  const auto value = text_from_environment(name);
  if (!value) return std::nullopt;
  if (*value != "on" && *value != "off") reject(name, *value, "on or off");
  return *value == "on";
}

std::optional<int> count_from_environment(const char* name) {
  const auto value = text_from_environment(name);
  if (!value) return std::nullopt;
  const auto count = parse_number<int>(*value);
  if (!count || *count < 0) reject(name, *value, "a whole number");
  return count;
}

std::optional<std::size_t> bytes_from_environment(const char* name) {
  const auto value = text_from_environment(name);
  if (!value) return std::nullopt;
  const auto bytes = parse_bytes(*value);
  if (!bytes) reject(name, *value, bytes_expected);
  return bytes;
}

std::optional<std::chrono::microseconds> seconds_from_environment(const char* name) {
  constexpr double max_seconds = 1e8;
  const auto value = text_from_environment(name);
  if (!value) return std::nullopt;
  const double seconds = parse_number<double>(*value).value_or(-1);
  if (!(seconds >= 0 && seconds <= max_seconds)) {
    reject(name, *value, "a number of seconds, such as 30 or 2.5");
  }
  return std::chrono::microseconds{std::llround(seconds * 1e6)};
}

std::optional<Fabric> fabric_from_environment(const char* name) {
  const auto value = text_from_environment(name);
  if (!value) return std::nullopt;
  if (*value == "tcp") return Fabric::tcp;
  if (*value == "ucx") return Fabric::ucx;
  if (*value == "ucx-tcp") return Fabric::ucx_tcp;
  reject(name, *value, "tcp, ucx or ucx-tcp");
}

std::optional<PortRange> ports_from_environment(const char* name) {
  const auto value = text_from_environment(name);
  if (!value) return std::nullopt;
  const std::string_view text = *value;
  const std::size_t dash = text.find('-');
  const PortRange range{parse_number<std::uint16_t>(text.substr(0, dash)).value_or(0),
                        parse_number<std::uint16_t>(text.substr(dash + 1)).value_or(0)};
  if (dash == std::string_view::npos || range.first == 0 || range.first > range.last) {
    reject(name, *value, "a range of ports, such as 9000-9127");
  }
  return range;
}

}  // namespace relay::os
