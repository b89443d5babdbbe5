// A line on the terminal that shows how far this process's pushes have got.
#pragma once

#include <cstdint>

#include "common/clock.hpp"

namespace bench {

class Progress {
 public:
  /// It shows nothing unless `wanted` and standard error is a terminal.
  Progress(bool wanted, std::uint64_t items_per_epoch, std::uint64_t epochs);
  Progress(const Progress&) = delete;
  Progress& operator=(const Progress&) = delete;
  /// Erases the line.
  ~Progress();

  void begin_epoch() { ++epoch_; }

  void update(std::uint64_t items_left_in_epoch) {
    if (visible_) draw(items_left_in_epoch);
  }

 private:
  void draw(std::uint64_t items_left_in_epoch);

  bool visible_;
  std::uint64_t items_per_epoch_;
  std::uint64_t epochs_;
  std::uint64_t epoch_ = 0;  ///< Counted from 1.
  Clock::time_point started_ = Clock::now();
  Clock::time_point drawn_ = started_;
};

}  // namespace bench
