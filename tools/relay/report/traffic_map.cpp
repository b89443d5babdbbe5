#include "report/traffic_map.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <array>
#include <bit>
#include <cmath>

#include "quantities.hpp"

namespace relay::tool {
namespace {

constexpr double margin = 48;
constexpr double side = 400;
constexpr int shades = 24;
/// Up to this many places, each cell has a border and a hint. Up to the second, a figure too.
constexpr std::size_t most_with_hints = 32;
constexpr std::size_t most_with_figures = 8;

/// The heaviest cell, and the mean of those in use. What stays within a place is left out, since it
/// is counted on each hop and would drown the rest.
struct Extremes {
  std::size_t from = 0;
  std::size_t to = 0;
  double most = 0;
  double mean = 0;

  /// Even traffic comes out in a middle shade, so that dark always means more than the rest.
  double top_of_scale() const { return std::max(most, 2.5 * mean); }
  /// On an even scale, all but the heaviest cells would look alike.
  bool needs_steep_scale() const { return most > 10 * mean; }
  /// From 0 to 1.
  double depth_of(double bytes) const {
    return needs_steep_scale() ? std::cbrt(bytes / top_of_scale()) : bytes / top_of_scale();
  }
};

Extremes extremes_of(const Stats::Traffic& traffic) {
  Extremes extremes;
  double sum = 0;
  double cells = 0;
  for (std::size_t from = 0; from < traffic.bytes.size(); ++from) {
    for (std::size_t to = 0; to < traffic.bytes.size(); ++to) {
      const double bytes = traffic.bytes[from][to];
      if (from == to || bytes == 0) continue;
      sum += bytes;
      ++cells;
      if (bytes > extremes.most) extremes = {from, to, bytes};
    }
  }
  extremes.mean = ratio(sum, cells);
  return extremes;
}

const char* noun_of(const Stats::Traffic& traffic) {
  return traffic.is_between_ranks ? "rank" : "node";
}

std::string name_of(const Stats::Traffic& traffic, std::size_t place) {
  const int first = traffic.firsts[place];
  if (traffic.width <= 1) return fmt::format("{} {}", noun_of(traffic), first);
  return fmt::format("{}s {}-{}", noun_of(traffic), first, first + traffic.width - 1);
}

/// From pale to dark, as `shade` goes from 0 to `shades`.
std::string colour_of(int shade) {
  const double depth = static_cast<double>(shade) / shades;
  return fmt::format("hsl({:.0f},{:.0f}%,{:.0f}%)", 190 + 40 * depth, 60 + 5 * depth,
                     92 - 68 * depth);
}

class Map {
 public:
  explicit Map(const Stats::Traffic& traffic)
      : traffic_(traffic),
        size_(traffic.bytes.size()),
        cell_(ratio(side, static_cast<double>(size_))),
        extremes_(extremes_of(traffic)) {}

  std::string svg() const {
    return fmt::format(
        R"(<svg viewBox="0 0 {0} {1}" role="img" aria-label="Bytes sent between {2}s">{3}{4}{5}{6}</svg>)",
        side + margin + 12, side + margin + 46, noun_of(traffic_), cells(),
        size_ <= most_with_hints ? hints() : "", axes(), key());
  }

 private:
  double edge_of(std::size_t place) const { return margin + cell_ * static_cast<double>(place); }

  /// Negative for a cell that is left blank.
  int shade_of(std::size_t from, std::size_t to) const {
    const double bytes = traffic_.bytes[from][to];
    if (from == to || bytes == 0) return -1;
    return static_cast<int>(std::lround(shades * extremes_.depth_of(bytes)));
  }

  /// One path a shade, and one stroke for each run of it, which keeps 65,536 cells small.
  std::string cells() const {
    std::array<std::string, shades + 1> paths;
    for (std::size_t from = 0; from < size_; ++from) {
      for (std::size_t to = 0, end = 0; to < size_; to = end) {
        const int shade = shade_of(from, to);
        while (end < size_ && shade_of(from, end) == shade) ++end;
        if (shade >= 0) paths[shade] += fmt::format("M{} {}h{}", to, from, end - to);
      }
    }
    std::string strokes;
    for (int shade = 0; shade <= shades; ++shade) {
      if (paths[shade].empty()) continue;
      strokes += fmt::format(R"(<path stroke="{}" d="{}"/>)", colour_of(shade), paths[shade]);
    }
    return fmt::format(
        R"svg(<rect class="blank" x="{0}" y="{0}" width="{1}" height="{1}"/>)svg"
        R"svg(<g shape-rendering="crispEdges" transform="translate({0} {2}) scale({3})">{4}</g>)svg",
        margin, side, margin + cell_ / 2, cell_, strokes);
  }

  std::string hints() const {
    std::string text;
    for (std::size_t from = 0; from < size_; ++from) {
      for (std::size_t to = 0; to < size_; ++to) {
        const std::string bytes = quantity(traffic_.bytes[from][to], "B");
        const int shade = shade_of(from, to);
        if (size_ <= most_with_figures && shade >= 0) {
          text += fmt::format(R"(<text class="middle {}" x="{:.1f}" y="{:.1f}">{}</text>)",
                              shade > shades / 2 ? "on-dark" : "on-pale", edge_of(to) + cell_ / 2,
                              edge_of(from) + cell_ / 2 + 4, bytes);
        }
        text += fmt::format(
            R"(<rect class="cell" x="{0:.1f}" y="{1:.1f}" width="{2:.1f}" height="{2:.1f}">)"
            "<title>{3} to {4}: {5}</title></rect>",
            edge_of(to), edge_of(from), cell_, name_of(traffic_, from), name_of(traffic_, to),
            bytes);
      }
    }
    return text;
  }

  std::string axes() const {
    std::string text = fmt::format(
        R"svg(<text class="middle" x="{0}" y="18">to {1}</text>)svg"
        R"svg(<text class="middle" transform="translate(12 {0}) rotate(-90)">from {1}</text>)svg",
        margin + side / 2, noun_of(traffic_));
    const std::size_t step = size_ <= 16 ? 1 : std::bit_ceil(size_) / 8;
    for (std::size_t place = 0; place < size_; place += step) {
      const double middle = edge_of(place) + cell_ / 2;
      text += fmt::format(R"(<text class="middle" x="{0:.1f}" y="{1}">{2}</text>)"
                          R"(<text class="end" x="{1}" y="{3:.1f}">{2}</text>)",
                          middle, margin - 6, traffic_.firsts[place], middle + 4);
    }
    return text;
  }

  std::string key() const {
    constexpr double top = margin + side + 12;
    constexpr double swatch = side / (shades + 1);
    std::string text;
    for (int shade = 0; shade <= shades; ++shade) {
      text += fmt::format(R"(<rect x="{}" y="{}" width="{}" height="10" fill="{}"/>)",
                          margin + shade * swatch, top, swatch + 0.5, colour_of(shade));
    }
    if (extremes_.needs_steep_scale()) {
      text += fmt::format(R"(<text class="middle" x="{}" y="{}">{}</text>)", margin + side / 2,
                          top + 25, quantity(extremes_.most / 8, "B"));
    }
    return text +
           fmt::format(
               R"(<text x="{0}" y="{1}">0</text><text class="end" x="{2}" y="{1}">{3}</text>)",
               margin, top + 25, margin + side, quantity(extremes_.top_of_scale(), "B"));
  }

  const Stats::Traffic& traffic_;
  std::size_t size_;
  double cell_;
  Extremes extremes_;
};

}  // namespace

std::string traffic_map(const Stats::Traffic& traffic) {
  return Map{traffic}.svg();
}

std::string describe_traffic(const Stats::Traffic& traffic) {
  const Extremes extremes = extremes_of(traffic);
  if (extremes.most == 0) return fmt::format("Nothing was sent between {}s.", noun_of(traffic));
  if (extremes.most < 1.05 * extremes.mean) {
    return fmt::format("Even: about {} each way.", quantity(extremes.mean, "B"));
  }
  return fmt::format("Most from {} to {}: {}, {:.1f} times the mean.",
                     name_of(traffic, extremes.from), name_of(traffic, extremes.to),
                     quantity(extremes.most, "B"), extremes.most / extremes.mean);
}

}  // namespace relay::tool
