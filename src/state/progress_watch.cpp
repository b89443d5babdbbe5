#include "state/progress_watch.hpp"

#include <algorithm>
#include <bit>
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
/// A sample follows each of these.
constexpr std::uint64_t parts_of_a_share = 8;

enum Tag : std::uint64_t {
  sample_of_pace,
  first_stop,
  share_is_made,
  half_have_made_theirs,
  share_is_given_up,
  stop_is_certain
};

}  // namespace

ProgressWatch::ProgressWatch(Exchange& exchange, std::function<void()>& each_turn,
                             const CommitPace& pace, std::uint64_t share, bool may_stop_on_time)
    : exchange_(exchange),
      each_turn_(each_turn),
      pace_(pace),
      share_(share),
      sample_step_((exchange.job().size() / most_samples) | 1),
      has_ended_share_(exchange.job().rank() == 0 ? exchange.job().size() : 0) {
  if (!may_stop_on_time) {
    stop_after_ = Duration::max();
  } else if (!pace.needs_a_forecast()) {
    stop_after_ = pace.time_to_next_stop();
  }
  exchange_.begin_in_background(Exchange::small_cell_bytes,
                                [this](Rank from, std::uint64_t tag, const detail::Bytes& bytes) {
                                  receive(from, tag, bytes);
                                });
  each_turn_ = [this] { poll(); };
}

ProgressWatch::~ProgressWatch() {
  each_turn_ = nullptr;
}

void ProgressWatch::receive(Rank from, std::uint64_t tag, const detail::Bytes& bytes) {
  if (tag == sample_of_pace) {
    const auto sample = decode<PaceSample>(bytes);
    std::vector<PaceSample>& alike = samples_[sample.number];
    alike.push_back(sample);
    if (std::ssize(alike) != (exchange_.job().size() - 1) / sample_step_ / 2 + 1) return;
    std::ranges::sort(alike, {}, &PaceSample::slice_time);
    median_ = alike[alike.size() / 2];
  } else if (tag == first_stop) {
    stop_after_ = decode<Duration>(bytes);
  } else if (tag == half_have_made_theirs) {
    usual_time_ = decode<Duration>(bytes);
    when_told_ = {now_.made, Clock::now() - began_};
  } else if (tag == stop_is_certain) {
    is_stop_certain_ = true;
  } else {
    has_ended_share_.at(from) = true;
    ++(tag == share_is_made ? shares_made_ : shares_given_up_);
  }
}

void ProgressWatch::note_progress(std::uint64_t made, bool is_share_made) {
  now_ = {made, Clock::now() - began_};
  if (std::has_single_bit(made)) marks_ = {marks_[1], now_};
  send_sample_if_due();
  if (is_share_made) {
    exchange_.send({0, share_is_made, {}});
    polled_at_ = {};
  }
  poll();
}

Duration ProgressWatch::slice_time() const {
  const Progress& since = marks_[0];
  return (now_.time - since.time) /
         std::max<Duration::rep>(static_cast<Duration::rep>(now_.made - since.made), 1);
}

void ProgressWatch::send_sample_if_due() {
  if (stop_after_ || exchange_.job().rank() % sample_step_ != 0) return;
  // In a long phase, the first stop comes before the first of those parts has ended.
  const bool is_late = samples_sent_ == 0 && now_.time >= pace_.time_to_next_stop() / 2;
  if (now_.made * parts_of_a_share < share_ * (samples_sent_ + 1) && !is_late) return;
  exchange_.send(
      {0, sample_of_pace, encode(PaceSample{samples_sent_++, now_.made, now_.time, slice_time()})});
  polled_at_ = {};
}

bool ProgressWatch::is_time_to_stop() const {
  return stop_after_ && Clock::now() - began_ >= *stop_after_;
}

bool ProgressWatch::gives_up_share(std::uint64_t left) {
  if (!usual_time_) return false;
  const CommitPace::Lag lag{.usual_slice = *usual_time_ / static_cast<Duration::rep>(share_),
                            .own_slice = now_.time / static_cast<Duration::rep>(now_.made),
                            .waited = now_.time - when_told_.time,
                            .made = now_.made - when_told_.made,
                            .left = left,
                            .is_stop_certain = is_stop_certain_};
  if (!pace_.pays_to_deal_again(lag)) return false;
  exchange_.send({0, share_is_given_up, {}});
  polled_at_ = {};
  return true;
}

void ProgressWatch::poll() {
  const Time now = Clock::now();
  if (now < polled_at_ + poll_interval) return;
  polled_at_ = now;
  const Rank size = exchange_.job().size();
  try {
    exchange_.poll();
    if (const auto median = std::exchange(median_, {}); median && !stop_after_)
      plan_first_stop(*median);
    if (2 * shares_made_ >= size && !std::exchange(has_told_stragglers_, true))
      tell_stragglers(half_have_made_theirs);
    if (shares_given_up_ > 0 && !std::exchange(has_told_of_stop_, true))
      tell_stragglers(stop_is_certain);
  } catch (const EpochFailed&) {
    // The Updates hear of that by themselves.
  }
}

void ProgressWatch::plan_first_stop(const PaceSample& sample) {
  const auto slices = [&](std::uint64_t count) {
    return sample.slice_time * static_cast<Duration::rep>(count);
  };
  const std::uint64_t left = share_ - std::min(share_, sample.made);
  const Duration buffered = std::max(slices(sample.made) - sample.time, Duration{});
  const CommitPace::Forecast phase{sample.slice_time, share_, buffered,
                                   exchange_.job().node_count()};
  const Duration wait = pace_.work_before_first_stop(phase) - slices(sample.made);
  // The word needs some slices to get round. Or the next sample will know better.
  if (wait > slices(share_ / parts_of_a_share + 2)) return;
  stop_after_ = Clock::now() - began_ + std::max(wait, Duration{});
  if (left * 3 < share_) stop_after_ = Duration::max();
  const detail::Bytes time = encode(*stop_after_);
  std::vector<Message> messages;
  for (Rank rank = 1; rank < exchange_.job().size(); ++rank)
    messages.push_back({rank, first_stop, time});
  exchange_.send(messages);
  exchange_.poll();
}

void ProgressWatch::tell_stragglers(std::uint64_t tag) {
  const detail::Bytes time = encode(Clock::now() - began_);
  std::vector<Message> messages;
  for (Rank rank = 0; rank < std::ssize(has_ended_share_); ++rank) {
    if (!has_ended_share_[rank]) messages.push_back({rank, tag, time});
  }
  exchange_.send(messages);
}

void ProgressWatch::finish() {
  each_turn_ = nullptr;
  exchange_.finish();
}

}  // namespace relay::state
