#include "report/page.hpp"

#include <fmt/chrono.h>

#include <algorithm>
#include <functional>

#include "os/text.hpp"
#include "quantities.hpp"
#include "report/charts.hpp"
#include "report/style.hpp"
#include "report/traffic_map.hpp"

namespace relay::tool {
namespace {

constexpr std::size_t most_stalls_listed = 5;
constexpr std::size_t most_ranks_listed = 8;
/// A rank is hot if it got this many times the mean.
constexpr double hot_factor = 1.5;

std::string escaped(const std::string& text) {
  std::string safe;
  for (const char letter : text) {
    const bool is_markup = letter == '<' || letter == '>' || letter == '&' || letter == '"';
    safe += is_markup ? fmt::format("&#{};", int{letter}) : std::string{letter};
  }
  return safe;
}

std::string finding(const std::string& text, const char* style = "") {
  return fmt::format("<li class=\"{}\">{}</li>\n", style, escaped(text));
}

std::string cause_of(const Stall& stall) {
  if (stall.has_failure) return "around the failure";
  if (stall.absent_ranks.empty()) return "while processes waited for others to begin, push or pull";
  return fmt::format("with {} paused or not calling advance()",
                     list_named("rank", stall.absent_ranks));
}

class Page {
 public:
  explicit Page(const Stats& stats) : stats_(stats), stalls_(find_stalls(stats)) {
    for (const Stats::Process& process : stats.processes) {
      if (process.reported) {
        busiest_.push_back(&process);
      } else {
        missing_.push_back(process.rank);
      }
      if (process.is_unfinished) unfinished_.push_back(process.rank);
      delivered_ += process.activity.delivered;
      wire_bytes_ += process.activity.wire_bytes;
      held_up_s_ += process.held_up_others_s;
    }
    for (std::vector<int>* const ranks : {&missing_, &unfinished_}) {
      std::ranges::sort(*ranks);
      ranks->erase(std::unique(ranks->begin(), ranks->end()), ranks->end());
    }
    std::ranges::stable_sort(busiest_, std::greater{}, [](const Stats::Process* process) {
      return process->activity.delivered;
    });
  }

  std::string html() const {
    return fmt::format(R"(<!DOCTYPE html>
<html lang="en"><head><meta charset="utf-8"/>
<meta name="viewport" content="width=device-width, initial-scale=1"/>
<title>{}: Relay report</title><style>{}</style></head><body>
{}{}<ul class="findings">
{}</ul>
{}<div class="columns"><div>{}</div><div>{}</div></div>
</body></html>
)",
                       escaped(stats_.program), report_style, heading(), figures(),
                       failure_findings() + stall_findings() + heat_finding(), over_time(),
                       traffic(), intake());
  }

 private:
  std::string heading() const {
    const auto start = fmt::gmtime(static_cast<std::time_t>(stats_.start_unix_s));
    return fmt::format(
        "<h1>{}{}</h1>\n<p>{} on {}{}{}</p>\n", escaped(stats_.program),
        missing_.empty() ? "" : " <span>figures missing</span>",
        counted(stats_.processes.size(), "process", "processes"),
        counted(stats_.nodes, "node", "nodes"),
        stats_.generation > 0 ? ", " + counted(stats_.generation, "regroup", "regroups") : "",
        stats_.timeline.empty() ? "" : fmt::format(", from {:%Y-%m-%d %H:%M:%S} UTC", start));
  }

  std::string figures() const {
    double stalled_s = 0;
    for (const Stall& stall : stalls_) stalled_s += stall.seconds;
    const auto figure = [](const std::string& value, const char* name) {
      return fmt::format("<div><b>{}</b>{}</div>", value, name);
    };
    return "<div class=\"figures\">" +
           figure(length_of_time(stats_.seconds()), "first epoch to last") +
           figure(quantity(delivered_), "items delivered") +
           figure(quantity(ratio(delivered_, stats_.seconds())), "items a second") +
           figure(quantity(wire_bytes_, "B"), "sent between nodes") +
           figure(stalls_.empty() ? "never" : length_of_time(stalled_s), "stalled") + "</div>\n";
  }

  std::string failure_findings() const {
    std::string text;
    for (const Stats::Failure& failure : stats_.failures) {
      text += finding(fmt::format("Failed at {}: {}.", length_of_time(std::max(0.0, failure.at_s)),
                                  failure.message),
                      "bad");
    }
    if (!unfinished_.empty()) {
      text += finding(fmt::format("Left in the middle of an epoch, or after a failure: {}.",
                                  list_named("rank", unfinished_)),
                      "bad");
    }
    if (missing_.empty()) return text;
    return text + finding(fmt::format("No figures from {}. What was done there is missing below.",
                                      list_named("rank", missing_)),
                          "bad");
  }

  std::string stall_findings() const {
    std::vector<Stall> longest = stalls_;
    std::ranges::stable_sort(longest, std::greater{}, &Stall::seconds);
    longest.resize(std::min(longest.size(), most_stalls_listed));
    std::ranges::sort(longest, {}, &Stall::at_s);
    std::string text;
    for (const Stall& stall : longest) {
      const std::string start = stall.at_s == 0 ? "the start" : length_of_time(stall.at_s);
      text += finding(fmt::format("Stalled for {} from {}, {}.", length_of_time(stall.seconds),
                                  start, cause_of(stall)));
    }
    if (const std::size_t rest = stalls_.size() - longest.size(); rest > 0) {
      text += finding(fmt::format("And {}.", counted(rest, "shorter stall", "shorter stalls")));
    }
    return text;
  }

  std::string heat_finding() const {
    if (busiest_.empty()) return {};
    const Stats::Process& hottest = *busiest_.front();
    const double share = ratio(hottest.activity.delivered, delivered_);
    const double factor = share * static_cast<double>(busiest_.size());
    if (factor < hot_factor) return {};
    return finding(
        fmt::format("Rank {} (on {}) is hot: it got {} of all items, {:.1f} times the mean.",
                    hottest.rank, hottest.host, percent(share), factor));
  }

  std::string over_time() const {
    return fmt::format(R"(<h2>Rate</h2>
<p>Items delivered a second by the whole job, in slices of {}.</p>
{}
<h2>What the processes were doing</h2>
<p class="key"><span><i class="working"></i>moving items</span>
<span><i class="blocked"></i>blocked by a full queue</span>
<span><i class="waiting"></i>waiting for others</span>
<span><i class="away"></i>paused, or not calling advance()</span>
<span>blank: outside any epoch</span></p>
{}
)",
                       length_of_time(stats_.slice_s), rate_chart(stats_, stalls_),
                       activity_chart(stats_));
  }

  std::string traffic() const {
    return fmt::format("<h2>Traffic between {}</h2>\n<p>{} Counted before packing.</p>\n{}\n",
                       stats_.traffic.is_between_ranks ? "ranks" : "nodes",
                       describe_traffic(stats_.traffic), traffic_map(stats_.traffic));
  }

  std::string intake() const {
    std::string rows;
    for (const Stats::Process* const process :
         std::span{busiest_}.first(std::min(busiest_.size(), most_ranks_listed))) {
      const Activity& activity = process->activity;
      rows += fmt::format(
          "<tr><td>{} on {}</td><td>{}</td><td>{}</td><td>{}</td><td>{}</td></tr>\n", process->rank,
          escaped(process->host), process->node, quantity(activity.delivered),
          percent(ratio(activity.working_s, activity.in_epochs_s())),
          percent(ratio(process->held_up_others_s, held_up_s_)));
    }
    return fmt::format(R"(<h2>Targets</h2>
<p>Items delivered to each rank, and the ranks that got most.</p>
{}
<table><tr><th>Rank</th><th>Node</th><th>Items</th>
<th title="Its time in epochs that was spent moving items">Busy</th>
<th title="Of all the time that queues were full, the part of those that lead to it">Full queues</th></tr>
{}</table>
)",
                       intake_chart(stats_), rows);
  }

  const Stats& stats_;
  std::vector<Stall> stalls_;
  /// Those that reported, by items delivered.
  std::vector<const Stats::Process*> busiest_;
  std::vector<int> missing_;
  std::vector<int> unfinished_;
  double delivered_ = 0;
  double wire_bytes_ = 0;
  double held_up_s_ = 0;
};

}  // namespace

std::string render_page(const Stats& stats) {
  return Page{stats}.html();
}

}  // namespace relay::tool
