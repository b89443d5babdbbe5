// Numbers as people read them, to three figures.
#pragma once

#include <string>

namespace relay::tool {

/// "12.3 M", or with a unit "12.3 MB". Powers of 1,000.
std::string quantity(double value, const std::string& unit = "");
/// "250 ms", "4.2 s", "3.5 min".
std::string length_of_time(double seconds);
std::string percent(double fraction);
/// "1 node", "8 nodes".
std::string counted(std::size_t count, const std::string& one, const std::string& many);

/// Zero if there is no whole.
inline double ratio(double part, double whole) {
  return whole > 0 ? part / whole : 0;
}

}  // namespace relay::tool
