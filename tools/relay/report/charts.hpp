// The report's charts over time and over ranks, as SVG. The page's style sheet colours them.
#pragma once

#include <span>
#include <string>

#include "report/stalls.hpp"

namespace relay::tool {

// These two have the same axis of time, and mark the failures on it.
std::string rate_chart(const Stats& stats, std::span<const Stall> stalls);
std::string activity_chart(const Stats& stats);

/// Items delivered to each rank.
std::string intake_chart(const Stats& stats);

}  // namespace relay::tool
