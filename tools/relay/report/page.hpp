// The report: one HTML page, with no scripts and nothing to fetch.
#pragma once

#include <string>

#include "report/stats.hpp"

namespace relay::tool {

std::string render_page(const Stats& stats);

}  // namespace relay::tool
