#include "bootstrap/file_versions.hpp"

#include <algorithm>
#include <map>
#include <set>
#include <string_view>

namespace relay::bootstrap {
namespace {

using Digests = std::set<std::uint64_t>;

/// The versions of one name in some processes.
struct Versions {
  void add(const Versions& more) {
    in_use.insert(more.in_use.begin(), more.in_use.end());
    ever_loaded.insert(more.ever_loaded.begin(), more.ever_loaded.end());
    most_in_one = std::max(most_in_one, more.in_use.size());
  }

  bool clash(const Digests& earlier) const {
    const auto was_there = [&](std::uint64_t digest) { return earlier.contains(digest); };
    return in_use.size() > most_in_one ||
           (!earlier.empty() && !in_use.empty() && std::ranges::none_of(ever_loaded, was_there));
  }

  Digests in_use;
  Digests ever_loaded;
  std::size_t most_in_one = 0;
};

struct Name {
  std::map<std::size_t, Versions> by_report;
  Digests earlier;
};

std::map<std::string_view, Name> sort_by_name(std::span<const FileReport> reports) {
  std::map<std::string_view, Name> names;
  for (std::size_t place = 0; place < reports.size(); ++place) {
    for (const FileVersion& file : reports[place].own) {
      Versions& versions = names[file.name].by_report[place];
      versions.ever_loaded.insert(file.digest);
      if (!file.is_replaced) versions.in_use.insert(file.digest);
    }
    for (const FileVersion& file : reports[place].of_the_job)
      names[file.name].earlier.insert(file.digest);
  }
  return names;
}

std::vector<std::size_t> unfit_newcomers(const Name& name, std::span<const FileReport> reports) {
  Versions of_first_members;
  for (const auto& [place, versions] : name.by_report) {
    if (!reports[place].is_newcomer) of_first_members.add(versions);
  }
  std::vector<std::size_t> misfits;
  if (of_first_members.clash(name.earlier)) return misfits;
  for (const auto& [place, versions] : name.by_report) {
    Versions with_it = of_first_members;
    with_it.add(versions);
    if (with_it.clash(name.earlier)) misfits.push_back(place);
  }
  return misfits;
}

/// Nothing if all fit.
std::optional<std::size_t> first_misfit(const Name& name) {
  Versions all;
  std::optional<std::size_t> first;
  for (const auto& [place, versions] : name.by_report) {
    all.add(versions);
    first = all.clash(name.earlier) ? std::optional{first.value_or(place)} : std::nullopt;
  }
  return first;
}

}  // namespace

std::optional<FileClash> find_clash(std::span<const FileReport> reports) {
  for (const auto& [text, name] : sort_by_name(reports)) {
    const std::optional<std::size_t> misfit = first_misfit(name);
    if (!misfit) continue;
    FileClash clash{std::string{text}, unfit_newcomers(name, reports)};
    clash.is_of_newcomers = !clash.misfits.empty();
    if (!clash.is_of_newcomers) clash.misfits = {*misfit};
    return clash;
  }
  return std::nullopt;
}

FileVersions unite(std::span<const FileReport> reports) {
  std::set<FileVersion> all;
  for (const FileReport& report : reports) {
    for (const FileVersion& file : report.own) all.insert({file.path, file.name, file.digest});
    all.insert(report.of_the_job.begin(), report.of_the_job.end());
  }
  return {all.begin(), all.end()};
}

}  // namespace relay::bootstrap
