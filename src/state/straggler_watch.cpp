#include "state/straggler_watch.hpp"

#include <chrono>
#include <utility>

namespace relay::state {
namespace {

using namespace std::chrono_literals;

/// A look takes microseconds, and a hint is worth seconds.
constexpr Duration poll_interval = 5ms;
/// About what it takes a large job to drain its links and deal again.
constexpr Duration cost_of_a_stop = 1s;

enum Tag : std::uint64_t { share_is_made, half_have_made_theirs };

}  // namespace

bool is_far_behind(std::uint64_t made, std::uint64_t share, Duration time, Duration usual_time) {
  const auto times = [](Duration whole, std::uint64_t part, std::uint64_t of) {
    return whole * (static_cast<double>(part) / static_cast<double>(of));
  };
  // Another takes a slice's time for one, and may have to wait as long for its turn.
  return times(time, share - made, made) > times(usual_time, 2, share) + cost_of_a_stop;
}

StragglerWatch::StragglerWatch(Exchange& exchange, std::function<void()>& each_turn)
    : exchange_(exchange),
      each_turn_(each_turn),
      has_made_share_(exchange.job().rank() == 0 ? exchange.job().size() : 0) {
  exchange_.begin(Exchange::small_cell_bytes,
                  [this](Rank from, std::uint64_t tag, const detail::Bytes& bytes) {
                    receive(from, tag, bytes);
                  });
  each_turn_ = [this] { poll(); };
}

StragglerWatch::~StragglerWatch() {
  each_turn_ = nullptr;
}

void StragglerWatch::receive(Rank from, std::uint64_t tag, const detail::Bytes& bytes) {
  if (tag == half_have_made_theirs) {
    usual_time_ = detail::decode<Duration>(bytes);
  } else {
    has_made_share_.at(from) = true;
    ++shares_made_;
  }
}

bool StragglerWatch::should_give_up(std::uint64_t made, std::uint64_t share) {
  poll();
  return usual_time_ && is_far_behind(made, share, Clock::now() - began_, *usual_time_);
}

void StragglerWatch::note_stop() {
  exchange_.send({0, share_is_made, {}});
  polled_at_ = {};
}

void StragglerWatch::poll() {
  const Time now = Clock::now();
  if (now < polled_at_ + poll_interval) return;
  polled_at_ = now;
  try {
    exchange_.poll();
    if (2 * shares_made_ >= exchange_.job().size() && !std::exchange(has_told_, true))
      tell_stragglers();
  } catch (const EpochFailed&) {
    // The Updates hear of that by themselves.
  }
}

void StragglerWatch::tell_stragglers() {
  const detail::Bytes time = detail::encode(Clock::now() - began_);
  std::vector<Message> messages;
  for (Rank rank = 0; rank < std::ssize(has_made_share_); ++rank) {
    if (!has_made_share_[rank]) messages.push_back({rank, half_have_made_theirs, time});
  }
  exchange_.send(messages);
}

void StragglerWatch::finish() {
  each_turn_ = nullptr;
  exchange_.finish();
}

}  // namespace relay::state
