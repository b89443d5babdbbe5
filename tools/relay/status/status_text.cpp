#include "status/status_text.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <map>

#include "os/text.hpp"
#include "quantities.hpp"
#include "status/progress.hpp"

namespace relay::tool {
namespace {

using Lines = std::vector<std::string>;

constexpr std::size_t most_hosts = 4;

const std::map<std::string, std::string> explanations{
    {"paused", "paused, or too slow to answer"},
    {"unreachable", "no answer from the host"},
    {"gone", "exited or left the job"},
    {"gone untold", "gone, and the others have not been told. Is a launcher or agent paused?"},
    {"regrouping", "in another generation"},
    {"busy", "busy, and not calling advance()"},
    {"not pulling", "not pulling what has arrived"},
    {"not begun", "yet to begin the epoch"},
    {"not closed", "still pushing, while others have closed"}};

std::string text_of(const Json& value) {
  return value.get<std::string>();
}

/// Nothing for no lines.
std::string section(std::string title, const Lines& lines) {
  std::string text;
  for (const std::string& line : lines) {
    text += fmt::format("{:<17}{}\n", std::exchange(title, ""), line);
  }
  return text;
}

Lines group_lines(const Json& groups) {
  Lines lines;
  for (const Json& group : groups) {
    Lines hosts = group["hosts"];
    const bool has_more = hosts.size() > most_hosts;
    hosts.resize(std::min(hosts.size(), most_hosts));
    lines.push_back(fmt::format(
        "{} (on {}{}): {}", list_named("rank", group["ranks"].get<std::vector<Rank>>()),
        fmt::join(hosts, ", "), has_more ? " and others" : "", explanations.at(group["reason"])));
  }
  return lines;
}

Lines detour_lines(const Json& detours) {
  Lines lines;
  for (const Json& detour : detours) {
    Lines hosts = detour["to_hosts"];
    const std::size_t more = hosts.size() - std::min(hosts.size(), most_hosts);
    hosts.resize(hosts.size() - more);
    lines.push_back(fmt::format("{} reaches {}{} only through other hosts", text_of(detour["host"]),
                                fmt::join(hosts, ", "),
                                more > 0 ? fmt::format(" and {} more", more) : ""));
  }
  return lines;
}

Lines conveyor_lines(const Json& conveyors) {
  Lines lines;
  for (const Json& conveyor : conveyors) {
    Lines counts;
    for (const auto& [phase, count] : conveyor["ranks"].items()) {
      if (count > 0) counts.push_back(fmt::format("{} {}", count.dump(), phase));
    }
    lines.push_back(fmt::format("{} of conveyor {}: {}", conveyor["epoch"].dump(),
                                conveyor["conveyor"].dump(), fmt::join(counts, ", ")));
  }
  return lines;
}

Lines queue_lines(const Json& queues) {
  Lines lines;
  for (const Json& queue : queues) {
    lines.push_back(fmt::format(
        "rank {} -> rank {} (on {}), hop {} of conveyor {}: full {} of the time",
        queue["from"].dump(), queue["to"].dump(), text_of(queue["to_host"]), queue["hop"].dump(),
        queue["conveyor"].dump(), percent(queue["share_of_time_full"])));
  }
  return lines;
}

Lines target_lines(const Json& targets, double ranks) {
  Lines lines;
  for (const Json& target : targets) {
    const double share = target["share"];
    lines.push_back(fmt::format("rank {} (on {}): {} items/s, {} of all, {:.1f} times the mean",
                                target["rank"].dump(), text_of(target["host"]),
                                quantity(target["delivered_per_s"]), percent(share),
                                share * ranks));
  }
  return lines;
}

}  // namespace

std::string status_text(const Json& status) {
  std::string text =
      fmt::format("{}: {}. {} on {}, generation {}, up {}\n\n", text_of(status["program"]),
                  text_of(status["state"]), counted(status["processes"], "process", "processes"),
                  counted(status["nodes"], "node", "nodes"), status["generation"].dump(),
                  length_of_time(status["age_s"]));
  if (!status["failure"].is_null()) {
    text += section("failure", {text_of(status["failure"]["message"])});
  }
  if (const Json& progress = status["progress"]; !progress.is_null()) {
    text += section("progress", {describe_phase(progress)});
    text += section("last commit", {describe_last_commit(progress)});
  }
  text += section("epoch", conveyor_lines(status["conveyors"]));
  text += section("rate", {fmt::format("{} items/s delivered, {} between nodes",
                                       quantity(status["delivered_per_s"]),
                                       quantity(status["wire_bytes_per_s"], "B/s"))});
  text +=
      section("so far", {fmt::format("{} items pushed, {} delivered", quantity(status["pushed"]),
                                     quantity(status["delivered"]))});
  if (const Json& fullest = status["fullest_process"]; !fullest.is_null()) {
    text += section("most memory", {fmt::format("rank {} (on {}): {}", fullest["rank"].dump(),
                                                text_of(fullest["host"]),
                                                quantity(fullest["resident_bytes"], "B"))});
  }
  const Lines awaited = group_lines(status["waiting_for"]);
  text += section("waiting for", awaited.empty() ? Lines{"nobody"} : awaited);
  Lines slow;
  for (const Json& host : status["slow_hosts"]) {
    slow.push_back(fmt::format("{} (on {}): {}",
                               list_named("rank", host["ranks"].get<std::vector<Rank>>()),
                               text_of(host["hosts"].front()), text_of(host["evidence"])));
  }
  text += section("setting the pace", slow);
  text += section("detours", detour_lines(status["detours"]));
  text += section("not answering", group_lines(status["not_answering"]));
  text += section("fullest queues", queue_lines(status["fullest_queues"]));
  text += section("hottest targets", target_lines(status["hottest_targets"], status["answered"]));
  if (const Lines addresses = status["join_at"]; !addresses.empty())
    text += section("join at", {fmt::format("{}", fmt::join(addresses, " or "))});
  return text;
}

}  // namespace relay::tool
