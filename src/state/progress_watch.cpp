#include "state/progress_watch.hpp"

#include <algorithm>
#include <chrono>
#include <utility>

namespace relay::state {
namespace {

using namespace std::chrono_literals;
using detail::decode;
using detail::encode;

/// A look takes microseconds, and a hint is worth seconds.
constexpr Duration poll_interval = 5ms;
constexpr Rank most_samples = 128;
/// The first slices only fill the buffers, so a sample waits for this part of a share.
constexpr std::uint64_t parts_of_a_share = 8;

enum Tag : std::uint64_t { slice_time, first_stop, share_is_made, half_have_made_theirs };

}  // namespace

ProgressWatch::ProgressWatch(Exchange& exchange, std::function<void()>& each_turn,
                             const CommitPace& pace, std::uint64_t share, bool may_stop_on_time)
    : exchange_(exchange),
      each_turn_(each_turn),
      pace_(pace),
      share_(share),
      sample_step_((exchange.job().size() / most_samples) | 1),
      has_made_share_(exchange.job().rank() == 0 ? exchange.job().size() : 0) {
  if (!may_stop_on_time) {
    stop_after_ = Duration::max();
  } else if (!pace.needs_a_forecast()) {
    stop_after_ = pace.time_to_next_stop();
  }
  owes_sample_ = !stop_after_ && exchange.job().rank() % sample_step_ == 0;
  exchange_.begin(Exchange::small_cell_bytes,
                  [this](Rank from, std::uint64_t tag, const detail::Bytes& bytes) {
                    receive(from, tag, bytes);
                  });
  each_turn_ = [this] { poll(); };
}

ProgressWatch::~ProgressWatch() {
  each_turn_ = nullptr;
}

void ProgressWatch::receive(Rank from, std::uint64_t tag, const detail::Bytes& bytes) {
  if (tag == slice_time) {
    slice_times_.push_back(decode<Duration>(bytes));
  } else if (tag == first_stop) {
    stop_after_ = decode<Duration>(bytes);
  } else if (tag == half_have_made_theirs) {
    usual_time_ = decode<Duration>(bytes);
  } else {
    has_made_share_.at(from) = true;
    ++shares_made_;
  }
}

void ProgressWatch::note_progress(std::uint64_t made, bool is_share_made) {
  const Duration time = Clock::now() - began_;
  if (owes_sample_ &&
      (made * parts_of_a_share >= share_ || time >= pace_.time_to_next_stop() / 2)) {
    owes_sample_ = false;
    exchange_.send({0, slice_time, encode(time / static_cast<Duration::rep>(made))});
    polled_at_ = {};
  }
  if (is_share_made) {
    exchange_.send({0, share_is_made, {}});
    polled_at_ = {};
  }
  poll();
}

bool ProgressWatch::is_time_to_stop() const {
  return stop_after_ && Clock::now() - began_ >= *stop_after_;
}

/// Whether others would end the rest of the share sooner, although that takes a stop of the whole
/// job.
bool ProgressWatch::is_far_behind(std::uint64_t made, std::uint64_t share) const {
  if (!usual_time_) return false;
  const auto times = [](Duration whole, std::uint64_t part, std::uint64_t of) {
    return whole * (static_cast<double>(part) / static_cast<double>(of));
  };
  // Another takes a slice's time for one, and may have to wait as long for its turn.
  return times(Clock::now() - began_, share - made, made) >
         times(*usual_time_, 2, share) + pace_.cost_of_dealing_again();
}

void ProgressWatch::poll() {
  const Time now = Clock::now();
  if (now < polled_at_ + poll_interval) return;
  polled_at_ = now;
  const Rank size = exchange_.job().size();
  try {
    exchange_.poll();
    if (2 * std::ssize(slice_times_) * sample_step_ >= size &&
        !std::exchange(has_told_first_stop_, true))
      tell_first_stop();
    if (2 * shares_made_ >= size && !std::exchange(has_told_stragglers_, true)) tell_stragglers();
  } catch (const EpochFailed&) {
    // The Updates hear of that by themselves.
  }
}

void ProgressWatch::tell_first_stop() {
  // These are the quicker half.
  stop_after_ = pace_.time_to_first_stop(std::ranges::max(slice_times_), share_);
  const detail::Bytes time = encode(*stop_after_);
  std::vector<Message> messages;
  for (Rank rank = 1; rank < exchange_.job().size(); ++rank)
    messages.push_back({rank, first_stop, time});
  exchange_.send(messages);
  exchange_.poll();
}

void ProgressWatch::tell_stragglers() {
  const detail::Bytes time = encode(Clock::now() - began_);
  std::vector<Message> messages;
  for (Rank rank = 0; rank < std::ssize(has_made_share_); ++rank) {
    if (!has_made_share_[rank]) messages.push_back({rank, half_have_made_theirs, time});
  }
  exchange_.send(messages);
}

void ProgressWatch::finish() {
  each_turn_ = nullptr;
  exchange_.finish();
}

}  // namespace relay::state
