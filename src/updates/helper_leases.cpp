#include "relay/updates/detail/helper_leases.hpp"

#include <algorithm>
#include <utility>

namespace relay::detail {

void HelperLeases::ask_all_but(Rank spared) {
  stage_ = Stage::has_asked;
  spared_ = spared;
  tell_all(Signal::ask);
}

void HelperLeases::release_all() {
  if (std::exchange(stage_, Stage::has_released) != Stage::has_asked) return;
  std::ranges::fill(is_helper_, 0);
  // Also those whose answer is still on its way.
  tell_all(Signal::release);
}

void HelperLeases::hear(Rank from, Signal signal, bool has_closed) {
  switch (signal) {
    case Signal::ask:
      if (has_closed) return;
      is_client_[from] = 1;
      ++clients_;
      outbox_.push_back({from, Signal::accept});
      return;
    case Signal::accept:
      if (stage_ == Stage::has_asked) is_helper_[from] = 1;
      return;
    case Signal::release:
      clients_ -= std::exchange(is_client_[from], 0);
      return;
    case Signal::run:
      return;
  }
}

void HelperLeases::send(const std::function<bool(Rank target, Signal signal)>& offer) {
  while (!outbox_.empty() && offer(outbox_.front().target, outbox_.front().signal)) {
    outbox_.pop_front();
  }
}

void HelperLeases::tell_all(Signal signal) {
  const auto ranks = static_cast<Rank>(is_helper_.size());
  for (Rank step = 0; step < ranks; ++step) {
    const Rank target = (self_ + step) % ranks;
    if (target != spared_) outbox_.push_back({target, signal});
  }
}

}  // namespace relay::detail
