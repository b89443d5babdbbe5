// The report's square of who sent how much to whom, as SVG.
#pragma once

#include <string>

#include "report/stats.hpp"

namespace relay::tool {

std::string traffic_map(const Stats::Traffic& traffic);
/// One sentence on how even the traffic was.
std::string describe_traffic(const Stats::Traffic& traffic);

}  // namespace relay::tool
