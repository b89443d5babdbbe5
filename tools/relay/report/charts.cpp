#include "report/charts.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <array>
#include <cmath>
#include <functional>

#include "quantities.hpp"

namespace relay::tool {
namespace {

constexpr double left_margin = 62;
constexpr double right_margin = 22;
constexpr double top_margin = 18;
constexpr double bottom_margin = 24;
constexpr double full_width = 960;

/// 1, 2 or 5 times a power of ten, and the least such that is not below `rough`.
double round_step(double rough) {
  const double power = std::pow(10, std::floor(std::log10(rough)));
  for (const double factor : {1, 2, 5}) {
    if (factor * power >= rough) return factor * power;
  }
  return 10 * power;
}

/// Two axes that start at zero, and what is drawn between them.
class Plot {
 public:
  using Label = std::function<std::string(double)>;

  struct Size {
    double width = 0;
    double height = 0;
  };

  Plot(Size size, double most_across, double most_up)
      : size_(size), most_across_(std::max(most_across, 1e-3)), most_up_(std::max(most_up, 1.0)) {}

  double across(double value) const {
    return left_margin +
           std::clamp(value / most_across_, 0.0, 1.0) * (size_.width - left_margin - right_margin);
  }
  double up(double value) const {
    return size_.height - bottom_margin -
           std::min(value / most_up_, 1.0) * (size_.height - top_margin - bottom_margin);
  }

  void add_grid(const Label& label) {
    const double step = round_step(most_up_ / 5);
    for (int tick = 0; tick * step <= most_up_; ++tick) {
      body_ += fmt::format(
          R"(<path class="grid" d="M{0} {1:.1f}H{2}"/><text class="end" x="{3}" y="{4:.1f}">{5}</text>)",
          left_margin, up(tick * step), size_.width - right_margin, left_margin - 8,
          up(tick * step) + 4, label(tick * step));
    }
  }

  void add_label_below(double value, const std::string& label) {
    body_ += fmt::format(R"(<text class="middle" x="{:.1f}" y="{}">{}</text>)", across(value),
                         size_.height - 6, label);
  }

  /// Columns of equal width that fill the axis.
  void add_columns(const char* style, std::span<const double> heights) {
    std::string path = fmt::format("M{} {}", left_margin, up(0));
    double columns = 0;
    for (const double height : heights) {
      const double edge = most_across_ * ++columns / static_cast<double>(heights.size());
      path += fmt::format("V{:.1f}H{:.1f}", up(height), across(edge));
    }
    body_ += fmt::format(R"(<path class="{}" d="{}V{}Z"/>)", style, path, up(0));
  }

  /// With a hint, which the browser shows when it is pointed at.
  void add_bar(const char* style, double from, double to, double height, const std::string& hint) {
    body_ += fmt::format(
        R"(<rect class="{}" x="{:.1f}" y="{:.1f}" width="{:.1f}" height="{:.1f}"><title>{}</title></rect>)",
        style, across(from), up(height), std::max(across(to) - across(from), 1.0),
        up(0) - up(height), hint);
  }
  void add_band(const char* style, double from, double to, const std::string& hint) {
    add_bar(style, from, to, most_up_, hint);
  }
  void add_note_above(const char* style, double value, const char* note) {
    body_ += fmt::format(R"(<text class="middle {}" x="{:.1f}" y="12">{}</text>)", style,
                         across(value), note);
  }

  std::string svg(const char* description) const {
    return fmt::format(R"(<svg viewBox="0 0 {} {}" role="img" aria-label="{}">{}</svg>)",
                       size_.width, size_.height, description, body_);
  }

 private:
  Size size_;
  double most_across_;
  double most_up_;
  std::string body_;
};

void add_time_axis(Plot& plot, double seconds) {
  const auto [unit_s, unit] = seconds > 36'000 ? std::pair{3600, "h"}
                              : seconds > 600  ? std::pair{60, "min"}
                                               : std::pair{1, "s"};
  const double step = round_step(std::max(seconds, 1e-3) / unit_s / 10);
  for (int tick = 0; tick * step * unit_s <= seconds; ++tick) {
    plot.add_label_below(tick * step * unit_s, fmt::format("{:g} {}", tick * step, unit));
  }
}

void mark_events(Plot& plot, const Stats& stats, std::span<const Stall> stalls) {
  for (const Stall& stall : stalls) {
    plot.add_band("stall", stall.at_s, stall.at_s + stall.seconds,
                  "stalled for " + length_of_time(stall.seconds));
    if (!stall.has_failure && stall.seconds > stats.seconds() / 30) {
      plot.add_note_above("stall-note", stall.at_s + stall.seconds / 2, "stall");
    }
  }
  for (const Stats::Failure& failure : stats.failures) {
    plot.add_band("failure", failure.at_s, failure.at_s, "failure");
    plot.add_note_above("failure", failure.at_s, "failure");
  }
}

double largest(std::span<const double> values) {
  return values.empty() ? 0 : std::ranges::max(values);
}

std::string plain_quantity(double value) {
  return quantity(value);
}

}  // namespace

std::string rate_chart(const Stats& stats, std::span<const Stall> stalls) {
  std::vector<double> rates;
  for (const Activity& slice : stats.timeline) rates.push_back(slice.delivered / stats.slice_s);
  Plot plot{{full_width, 210}, stats.seconds(), 1.05 * largest(rates)};
  plot.add_grid(plain_quantity);
  add_time_axis(plot, stats.seconds());
  plot.add_columns("rate", rates);
  for (std::size_t slice = 0; slice < rates.size(); ++slice) {
    plot.add_band("hint", stats.time_of(slice), stats.time_of(slice + 1),
                  fmt::format("at {}: {} items/s, {} between nodes",
                              length_of_time(stats.time_of(slice)), quantity(rates[slice]),
                              quantity(stats.timeline[slice].wire_bytes / stats.slice_s, "B/s")));
  }
  mark_events(plot, stats, stalls);
  return plot.svg("Items delivered a second, over time");
}

std::string activity_chart(const Stats& stats) {
  // From the top down, since each layer is drawn over the one before.
  constexpr std::array layers{
      std::pair{"away", &Activity::away_s}, std::pair{"waiting", &Activity::waiting_s},
      std::pair{"blocked", &Activity::blocked_s}, std::pair{"working", &Activity::working_s}};
  std::vector<double> heights;
  for (const Activity& slice : stats.timeline) {
    heights.push_back(slice.in_epochs_s() / stats.slice_s);
  }
  Plot plot{{full_width, 170}, stats.seconds(), 1.001 * largest(heights)};
  plot.add_grid([](double processes) { return fmt::format("{:g}", processes); });
  add_time_axis(plot, stats.seconds());
  for (const auto& [style, seconds] : layers) {
    plot.add_columns(style, heights);
    for (std::size_t slice = 0; slice < heights.size(); ++slice) {
      heights[slice] =
          std::max(0.0, heights[slice] - stats.timeline[slice].*seconds / stats.slice_s);
    }
  }
  mark_events(plot, stats, {});
  return plot.svg("What the processes were doing, over time");
}

std::string intake_chart(const Stats& stats) {
  constexpr int most_bars = 256;
  int ranks = 1;
  for (const Stats::Process& process : stats.processes) ranks = std::max(ranks, process.rank + 1);
  const int ranks_per_bar = (ranks + most_bars - 1) / most_bars;
  // Of several ranks, a bar shows the busiest, so that one hot rank among thousands stands out.
  std::vector<const Stats::Process*> busiest(most_bars);
  double most = 0;
  for (const Stats::Process& process : stats.processes) {
    const Stats::Process*& known = busiest[process.rank / ranks_per_bar];
    if (known == nullptr || process.activity.delivered > known->activity.delivered) {
      known = &process;
    }
    most = std::max(most, process.activity.delivered);
  }

  Plot plot{{full_width / 2, 190}, static_cast<double>(ranks), 1.05 * most};
  plot.add_grid(plain_quantity);
  const int step = static_cast<int>(round_step(std::max(1.0, ranks / 8.0)));
  for (int rank = 0; rank < ranks; rank += step) {
    plot.add_label_below(rank + 0.5, std::to_string(rank));
  }
  const double gap = ranks <= 64 ? 0.1 : 0;
  for (const Stats::Process* const process : busiest) {
    if (process == nullptr) continue;
    const int first = process->rank - process->rank % ranks_per_bar;
    const double from = first + gap;
    const double to = first + ranks_per_bar - gap;
    if (process->reported) {
      plot.add_bar(
          "working", from, to, process->activity.delivered,
          fmt::format("rank {}: {} items", process->rank, quantity(process->activity.delivered)));
    } else {
      plot.add_band("missing", from, to, fmt::format("rank {} did not report", process->rank));
    }
  }
  return plot.svg("Items delivered to each rank");
}

}  // namespace relay::tool
