#include "report/report_command.hpp"

#include <fmt/core.h>

#include <filesystem>
#include <fstream>
#include <memory>

#include "os/descriptor.hpp"
#include "os/log.hpp"
#include "os/output.hpp"
#include "os/text.hpp"
#include "report/page.hpp"
#include "report/source.hpp"
#include "report/summary.hpp"

namespace relay::tool {
namespace {

namespace fs = std::filesystem;

struct Request {
  std::vector<fs::path> paths;
  std::string run;
  std::string page_path;
  bool wants_json = false;
};

nlohmann::ordered_json load_merged(const Source& source, const std::string& run) {
  const fs::path& path = source.path();
  const auto file = source.open();
  nlohmann::ordered_json merged;
  try {
    merged = read_merged(*file);
    stats_of(merged);
  } catch (const Error& error) {
    throw Error(fmt::format("{} is not a file that `relay run --stats` or RELAY_STATS wrote: {}",
                            path.string(), error.what()));
  }
  if (!run.empty() && merged["job"] != run)
    throw Error(fmt::format("{} is not of run {}", path.string(), run));
  return merged;
}

nlohmann::ordered_json merge(const Request& request) {
  const std::vector<Source> sources(request.paths.begin(), request.paths.end());
  if (sources.size() == 1 && !sources.front().holds_records())
    return load_merged(sources.front(), request.run);

  const std::string run = request.run.empty() ? choose_latest_run(sources) : request.run;
  Summary summary;
  for (const Source& source : sources)
    source.read(run, [&](insight::Record record) { summary.add(std::move(record)); });
  if (summary.is_empty()) throw Error(fmt::format("there are no statistics of run {} here", run));
  nlohmann::ordered_json merged = summary.to_json();
  if (const std::vector<int> missing = merged.at("missing"); !missing.empty()) {
    os::log(os::LogLevel::warn, "run ", run, " has no figures from ", list_named("rank", missing),
            ". A process writes them as it leaves the job, on its own host. If the hosts share no "
            "file system, copy their folders here and name them all");
  }
  return merged;
}

/// Beside the statistics, also if they are named as "." or "run/".
fs::path default_page_path(fs::path path) {
  if (path.filename().empty() || path.filename() == "." || path.filename() == "..")
    path = fs::canonical(path);
  return path.replace_extension(".html");
}

bool holds_other_than_a_report(const std::filesystem::path& path) {
  std::error_code absent;
  if (!is_regular_file(path, absent) || std::filesystem::is_empty(path, absent)) return false;
  std::string head(4096, ' ');
  std::ifstream{path}.read(head.data(), std::ssize(head));
  return !head.starts_with("<!DOCTYPE") || head.find("Relay report</title>") == std::string::npos;
}

void write_report(const Request& request) {
  const nlohmann::ordered_json merged = merge(request);
  if (request.wants_json) {
    fmt::print("{}\n", merged.dump());
    return;
  }
  const std::string page = render_page(stats_of(merged));
  fs::path path = request.page_path;
  if (path.empty()) path = default_page_path(request.paths.front());
  if (std::error_code absent; fs::equivalent(path, request.paths.front(), absent)) {
    throw Error("the page would replace the statistics. Name another file with --output");
  }
  if (holds_other_than_a_report(path)) {
    throw Error(path.string() + " is not a report. Remove it, or name another file with --output");
  }
  os::write_output(path, page);
  fmt::print("{}\n", path.string());
}

}  // namespace

void add_report_command(CLI::App& app) {
  CLI::App* const command = app.add_subcommand(
      "report", "Merge the statistics of `relay run --stats` into one HTML page");
  const auto request = std::make_shared<Request>();
  command->add_option("PATH", request->paths, "The statistics, or a copy from each host")
      ->required()
      ->type_name("");
  command->add_option("--run", request->run, "Which run (default: the latest)")->type_name("NAME");
  CLI::Option* const output =
      command->add_option("-o,--output", request->page_path, "The page (default: PATH, as .html)")
          ->type_name("PAGE");
  command->add_flag("--json", request->wants_json, "Print the merged figures instead")
      ->excludes(output);
  command->callback([request] { write_report(*request); });
}

}  // namespace relay::tool
