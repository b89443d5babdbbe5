#include "relay_bench/progress.hpp"

#include <fmt/format.h>
#include <unistd.h>

#include <cstdio>
#include <string>

namespace bench {
namespace {

constexpr const char* erase_line = "\r\033[K";
constexpr std::chrono::milliseconds redraw_interval{100};
constexpr std::size_t bar_columns = 30;

}  // namespace

Progress::Progress(bool wanted, std::uint64_t items_per_epoch, std::uint64_t epochs)
    : visible_(wanted && ::isatty(STDERR_FILENO) == 1),
      items_per_epoch_(items_per_epoch),
      epochs_(epochs) {}

Progress::~Progress() {
  if (drawn_ != started_) std::fputs(erase_line, stderr);
}

void Progress::draw(std::uint64_t items_left_in_epoch) {
  const Clock::time_point now = Clock::now();
  if (now - drawn_ < redraw_interval) return;
  drawn_ = now;

  const double left = items_per_epoch_ == 0 ? 0 : double(items_left_in_epoch) / items_per_epoch_;
  const double share = (double(epoch_) - left) / epochs_;
  const std::string bar(static_cast<std::size_t>(share * bar_columns), '#');
  fmt::print(stderr, "{}  [{:.<{}}] {:3.0f}%  epoch {} of {}  {:.1f} s", erase_line, bar,
             bar_columns, 100 * share, epoch_, epochs_, Seconds(now - started_).count());
}

}  // namespace bench
