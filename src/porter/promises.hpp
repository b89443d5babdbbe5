// Which of a porter's incoming links have said that more is on its way. A full buffer says so, and
// the part-filled one that ends a stream takes it back. While any has, the next hop waits for full
// buffers, however slowly they fill; once none has, it has no reason to.
#pragma once

#include <algorithm>
#include <utility>
#include <vector>

#include "os/clock.hpp"

namespace relay {

class Promises {
 public:
  explicit Promises(std::size_t links = 0) : by_link_(links) {}

  /// For each buffer that is read.
  void note(std::size_t link, bool has_more) {
    count_ += static_cast<int>(has_more) - static_cast<int>(by_link_[link]);
    by_link_[link] = has_more;
    is_renewed_ |= has_more;
  }

  /// A sender whose push was refused need not try again, so they lapse if none is renewed.
  void review(Time now, Duration patience) {
    if (std::exchange(is_renewed_, false)) lapse_at_ = now + patience;
    if (count_ == 0 || now < lapse_at_) return;
    std::fill(by_link_.begin(), by_link_.end(), false);
    count_ = 0;
  }

  bool is_any_open() const { return count_ > 0; }

 private:
  std::vector<bool> by_link_;
  int count_ = 0;
  bool is_renewed_ = false;
  Time lapse_at_{};
};

}  // namespace relay
