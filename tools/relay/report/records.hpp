// Finds the lines of one run in folders of statistics and in saved streams, and reads them.
#pragma once

#include <filesystem>
#include <functional>
#include <optional>
#include <span>
#include <string>
#include <string_view>

#include "stats/record.hpp"

namespace relay::tool {

/// Other text may come before the record, as in a log. Nothing if it is damaged.
std::optional<insight::Record> parse_record(std::string_view line);

/// Whether it is a folder, or a file with any record in it.
bool holds_records(const std::filesystem::path& path);

/// The run that began last. Throws Error unless every path agrees on that.
std::string latest_run_in(std::span<const std::filesystem::path> paths);

/// Gives `take` each record of that run, and warns of damaged ones.
void read_records(const std::filesystem::path& path, const std::string& run,
                  const std::function<void(insight::Record)>& take);

}  // namespace relay::tool
