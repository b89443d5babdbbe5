#include "os/environment.hpp"

#include <charconv>
#include <cmath>
#include <cstdlib>
#include <limits>
#include <string_view>

#include "os/text.hpp"
#include "relay/base/error.hpp"

namespace relay::os {
namespace {

/// Takes a number off the front of `text`.
template <typename Number>
bool take_number(std::string_view& text, Number& number) {
  const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), number);
  text.remove_prefix(end - text.data());
  return error == std::errc{};
}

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
  std::string_view rest = *value;
  int count = 0;
  if (!take_number(rest, count) || !rest.empty() || count < 0) {
    reject(name, *value, "a whole number");
  }
  return count;
}

std::optional<std::size_t> bytes_from_environment(const char* name) {
  const auto value = text_from_environment(name);
  if (!value) return std::nullopt;
  std::string_view rest = *value;
  std::size_t number = 0;
  const bool is_number = take_number(rest, number);
  const int shift = rest == "K" ? 10 : rest == "M" ? 20 : rest == "G" ? 30 : 0;
  const bool fits = number <= std::numeric_limits<std::size_t>::max() >> shift;
  if (!is_number || !fits || (shift == 0 && !rest.empty())) {
    reject(name, *value, "a number of bytes, such as 8388608 or 8M");
  }
  return number << shift;
}

std::optional<std::chrono::microseconds> seconds_from_environment(const char* name) {
  constexpr double max_seconds = 1e8;
  const auto value = text_from_environment(name);
  if (!value) return std::nullopt;
  std::string_view rest = *value;
  double seconds = 0;
  if (!take_number(rest, seconds) || !rest.empty() || !(seconds >= 0 && seconds <= max_seconds)) {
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
  std::string_view rest = *value;
  PortRange range;
  bool is_range = take_number(rest, range.first) && rest.starts_with('-');
  if (is_range) rest.remove_prefix(1);
  is_range = is_range && take_number(rest, range.last) && rest.empty();
  if (!is_range || range.first == 0 || range.first > range.last) {
    reject(name, *value, "a range of ports, such as 9000-9127");
  }
  return range;
}

}  // namespace relay::os
