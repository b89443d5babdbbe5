#include "output/plot.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "output/wording.hpp"

namespace kmer {
namespace {

constexpr double width = 860;
constexpr double height = 480;
constexpr double left = 110;
constexpr double right = width - 30;
constexpr double top = 90;
constexpr double bottom = height - 60;

constexpr const char* kept_colour = "#2a6fb0";
constexpr const char* dropped_colour = "#b4b9c0";
constexpr const char* grid_colour = "#e4e6ea";
constexpr const char* axis_colour = "#6a7078";

/// Far enough to show 99.5% of the repeated k-mers, so that a few repeats don't squeeze the peak.
std::uint64_t last_count_shown(const Spectrum& spectrum) {
  constexpr std::uint64_t least = 20;
  const std::uint64_t repeated = spectrum.distinct() - spectrum.kmers_seen(1);
  std::uint64_t times = 1;
  for (std::uint64_t shown = 0; shown < repeated - repeated / 200;) {
    shown += spectrum.kmers_seen(++times);
  }
  return std::clamp(times + times / 4, least, Spectrum::last_bin);
}

/// 1, 2 or 5 times a power of ten, for at most ten ticks.
std::uint64_t tick_step(std::uint64_t range) {
  for (std::uint64_t power = 1;; power *= 10) {
    for (const std::uint64_t factor : {1, 2, 5}) {
      if (range <= 10 * factor * power) return factor * power;
    }
  }
}

/// Errors make so many k-mers that are seen once or twice that their bars would flatten the rest.
std::uint64_t highest_shown(const Spectrum& spectrum, std::uint64_t last_count) {
  constexpr std::uint64_t least = 5;
  std::uint64_t tallest = 0;
  for (std::uint64_t times = last_count; times > 2 || (times > 0 && tallest == 0); --times) {
    tallest = std::max(tallest, spectrum.kmers_seen(times));
  }
  return std::max(tallest + tallest / 5, least);
}

class Plot {
 public:
  explicit Plot(const Spectrum& spectrum)
      : spectrum_(spectrum),
        last_count_(last_count_shown(spectrum)),
        ceiling_(highest_shown(spectrum, last_count_)) {}

  std::string draw(int k, std::uint64_t min_count) && {
    svg_ = fmt::format(
        "<svg xmlns='http://www.w3.org/2000/svg' width='{0}' height='{1}' viewBox='0 0 {0} {1}' "
        "font-family='sans-serif' font-size='13' fill='#30343a'>\n"
        "<rect width='{0}' height='{1}' fill='white'/>\n",
        width, height);
    draw_titles(k, min_count);
    draw_axes();
    draw_bars(1, std::min(min_count - 1, last_count_), dropped_colour);
    draw_bars(min_count, last_count_, kept_colour);
    label_cut_bar();
    return svg_ + "</svg>\n";
  }

 private:
  double x_of(double times) const {
    return left + (right - left) * (times - 0.5) / static_cast<double>(last_count_);
  }

  double y_of(std::uint64_t kmers) const {
    const double share = static_cast<double>(kmers) / static_cast<double>(ceiling_);
    return bottom - (bottom - top) * std::min(share, 1.0);
  }

  void add_text(double x, double y, std::string_view attributes, std::string_view text) {
    svg_ += fmt::format("<text x='{:.1f}' y='{:.1f}' {}>{}</text>\n", x, y, attributes, text);
  }

  void add_line(double x1, double y1, double x2, double y2, std::string_view colour) {
    svg_ += fmt::format("<path d='M{:.1f} {:.1f}L{:.1f} {:.1f}' stroke='{}'/>\n", x1, y1, x2, y2,
                        colour);
  }

  void draw_titles(int k, std::uint64_t min_count) {
    std::string figures =
        fmt::format("{} in all, {} distinct", with_commas(spectrum_.occurrences()),
                    with_commas(spectrum_.distinct()));
    if (min_count > 1) figures += fmt::format(". Grey: below the minimum count of {}", min_count);
    add_text(left, 34, "font-size='19' font-weight='bold'", fmt::format("{}-mer spectrum", k));
    add_text(left, 56, "fill='#6a7078'", figures);
    add_text((left + right) / 2, height - 16, "text-anchor='middle'", "Times seen");
    add_text(-(top + bottom) / 2, 20, "text-anchor='middle' transform='rotate(-90)'",
             "Distinct k-mers");
  }

  void draw_axes() {
    for (std::uint64_t kmers = 0; kmers <= ceiling_; kmers += tick_step(ceiling_)) {
      add_line(left, y_of(kmers), right, y_of(kmers), grid_colour);
      add_text(left - 8, y_of(kmers) + 4, "text-anchor='end' font-size='11'", with_commas(kmers));
    }
    add_line(left, bottom, right, bottom, axis_colour);
    const std::uint64_t step = tick_step(last_count_);
    for (std::uint64_t times = step; times <= last_count_; times += step) {
      const double x = x_of(static_cast<double>(times));
      add_line(x, bottom, x, bottom + 5, axis_colour);
      add_text(x, bottom + 20, "text-anchor='middle' font-size='11'", with_commas(times));
    }
  }

  /// One outline for all, since separate bars thinner than a pixel would show seams.
  void draw_bars(std::uint64_t first, std::uint64_t last, std::string_view colour) {
    if (first > last) return;
    svg_ += fmt::format("<path fill='{}' d='M{:.2f} {}", colour,
                        x_of(static_cast<double>(first) - 0.5), bottom);
    for (std::uint64_t times = first; times <= last; ++times) {
      svg_ += fmt::format("V{:.1f}H{:.2f}", y_of(spectrum_.kmers_seen(times)),
                          x_of(static_cast<double>(times) + 0.5));
    }
    svg_ += fmt::format("V{}Z'/>\n", bottom);
  }

  void label_cut_bar() {
    if (spectrum_.kmers_seen(1) <= ceiling_) return;
    add_text(left, top - 5, "font-size='11' fill='#6a7078'",
             fmt::format("{} seen once (off the scale)", with_commas(spectrum_.kmers_seen(1))));
  }

  const Spectrum& spectrum_;
  std::uint64_t last_count_;
  std::uint64_t ceiling_;
  std::string svg_;
};

}  // namespace

std::string plot_spectrum(const Spectrum& spectrum, int k, std::uint64_t min_count) {
  return Plot{spectrum}.draw(k, min_count);
}

}  // namespace kmer
