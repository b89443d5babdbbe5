#include "quantities.hpp"

#include <fmt/core.h>

#include <array>

namespace relay::tool {

std::string quantity(double value, const std::string& unit) {
  constexpr std::array prefixes{"", "k", "M", "G", "T", "P", "E"};
  std::size_t prefix = 0;
  for (; value >= 999.5 && prefix + 1 < prefixes.size(); ++prefix) value /= 1000;
  const std::string suffix = prefixes[prefix] + unit;
  return fmt::format("{:.3g}{}{}", value, suffix.empty() ? "" : " ", suffix);
}

std::string length_of_time(double seconds) {
  if (seconds == 0) return "0";
  if (seconds < 0.9995) return fmt::format("{:.0f} ms", seconds * 1000);
  if (seconds < 600) return fmt::format("{:.3g} s", seconds);
  if (seconds < 36'000) return fmt::format("{:.3g} min", seconds / 60);
  return fmt::format("{:.1f} h", seconds / 3600);
}

std::string percent(double fraction) {
  return fmt::format("{:.{}f}%", 100 * fraction, fraction > 0 && fraction < 0.0995 ? 1 : 0);
}

std::string counted(std::size_t count, const std::string& one, const std::string& many) {
  return fmt::format("{} {}", count, count == 1 ? one : many);
}

}  // namespace relay::tool
