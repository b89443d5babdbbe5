#include "fake_tcp.hpp"

#include <algorithm>

namespace relay::sim {
namespace {

// As in Linux.
constexpr Duration first_retransmission = 204ms;
constexpr Duration first_call_retransmission = 1s;
constexpr Duration longest_acknowledgement_delay = 40ms;
constexpr Duration least_time_between_answers = 500ms;
constexpr int most_retries = 15;
/// Of 4,096 places in a listener's queue, each host of a job of 256 has this many.
constexpr int backlog_per_host = 16;

/// Any more would amount to a cut, which is a fault of its own.
constexpr int most_losses_in_a_row = 2;
constexpr int packets_per_loss = 4;

}  // namespace

void Socket::connect(Listeners& listeners, std::uint16_t port) {
  const Time now = stage_.now();
  bool has_arrived = false;
  Fate fate = exchange(now, /*is_call=*/true, has_arrived);
  const auto listener = listeners.find({peer_host_, port});
  // Without the key, a kernel can't even refuse.
  if (listener == listeners.end() ? is_signed() : listener->second.key != key_)
    fate = Fate::dropped;
  if (is_signed() && !stage_.scenario.can_sign(host_, peer_host_)) fate = Fate::dropped;
  const Time arrival = now + stage_.paths.draw_transit();
  const Time answer_at = arrival + stage_.paths.draw_transit();
  if (fate == Fate::rejected || (fate == Fate::passes && listener == listeners.end())) {
    return fail_at(answer_at);
  }
  if (fate == Fate::dropped ||
      std::ssize(listener->second.backlog) >= backlog_per_host * stage_.scenario.host_count) {
    return retry(first_call_retransmission,
                 [&listeners, port](Socket& self) { self.connect(listeners, port); });
  }
  auto& [owner, backlog, key] = listener->second;
  peer_ = backlog.emplace_back(std::make_shared<Socket>(stage_, owner, peer_host_, host_)).get();
  peer_->peer_ = this;
  peer_->caller_host_ = host_;
  peer_->key_ = key;
  peer_->established_at_ = arrival;
  established_at_ = answer_at_ = answer_at;
  retries_ = 0;
  schedule_probe(answer_at);
  wake_by(answer_at);
}

Socket::State Socket::poll() {
  const Time now = stage_.now();
  if (next_probe_at_ <= now) catch_up_on_probes();
  if (now < established_at_ && now < failed_at_) {
    wake_by(std::min(established_at_, failed_at_));
    return State::connecting;
  }
  if (has_arrivals()) return State::established;
  if (std::min(finished_at_, failed_at_) <= now) {
    return finished_at_ < failed_at_ ? State::finished : State::failed;
  }
  wake_by(std::min({finished_at_, failed_at_, inbox_.empty() ? never : inbox_.front().arrival}));
  return State::established;
}

std::optional<wire::Bytes> Socket::read() {
  if (!has_arrivals()) return std::nullopt;
  wire::Bytes message = std::move(inbox_.front().bytes);
  inbox_.erase(inbox_.begin());
  // The window has opened.
  if (peer_ != nullptr && !peer_->unsent_.empty() && (!peer_->is_retrying_ || peer_->is_closing_))
    peer_->transmit();
  return message;
}

void Socket::write(wire::Bytes message) {
  catch_up_on_probes();
  unsent_.push_back(std::move(message));
  // Behind a packet that was lost, the congestion window may or may not have room for more.
  if (!is_retrying_ || (unsent_.size() == 1 && stage_.scenario.sends_past_losses)) transmit();
}

void Socket::reset() {
  const Time now = stage_.now();
  // It is sent only once.
  if (peer_ != nullptr && !stage_.paths.is_forgotten(host_, peer_host_, established_at_, now) &&
      stage_.paths.fate_of(host_, peer_host_, caller_host_, now) == Fate::passes) {
    peer_->fail_at(std::max(now + stage_.paths.draw_transit(), peer_->data_at_));
  }
  owner_ = nullptr;
  fail_at(now);
}

void Socket::close() {
  if (!inbox_.empty() || established_at_ > stage_.now()) return reset();
  owner_ = nullptr;
  is_closing_ = true;
  if (!is_retrying_) transmit();
}

bool Socket::has_taken_all() const {
  return std::ssize(unsent_) <= stage_.scenario.messages_per_socket;
}

std::size_t Socket::count_unacknowledged() {
  // An acknowledgement stands for all the messages before it too.
  const auto has_come = [&](Time time) { return time <= stage_.now(); };
  const auto last = std::find_if(acknowledgements_.rbegin(), acknowledgements_.rend(), has_come);
  acknowledgements_.erase(acknowledgements_.begin(), last.base());
  return unsent_.size() + acknowledgements_.size();
}

void Socket::keep_alive(Duration interval) {
  keepalive_ = interval;
  schedule_probe(stage_.now());
}

void Socket::probe_now() {
  catch_up_on_probes();
  const Time now = stage_.now();
  if (next_probe_at_ == never || now < std::max(answer_at_, data_at_) + keepalive_) return;
  probe(now);
  // Linux restarts its timer after every forced probe, answered or not.
  schedule_probe(now);
}

std::optional<Time> Socket::last_answer() {
  catch_up_on_probes();
  if (answer_at_ <= data_at_ || answer_at_ > stage_.now()) return std::nullopt;
  return answer_at_;
}

Fate Socket::exchange(Time time, bool is_call, bool& has_arrived) {
  const Paths& paths = stage_.paths;
  Fate there = paths.fate_of(host_, peer_host_, caller_host_, time, is_call);
  bool is_answered = paths.fate_of(peer_host_, host_, caller_host_, time) == Fate::passes;
  const bool is_lost = paths.is_lossy(host_, peer_host_, time) &&
                       losses_in_a_row_ < (is_call ? 1 : most_losses_in_a_row) &&
                       stage_.random.one_in(packets_per_loss);
  losses_in_a_row_ = is_lost ? losses_in_a_row_ + 1 : 0;
  if (is_lost) is_answered = false;
  if (is_lost && stage_.random.one_in(2)) there = Fate::dropped;
  if (stage_.scenario.plant == Plant::sleeping_kernel && peer_ != nullptr &&
      peer_->owner_ != nullptr && peer_->owner_->was_paused_in({time, time})) {
    there = Fate::dropped;
  }
  if (paths.is_forgotten(host_, peer_host_, established_at_, time)) there = Fate::dropped;

  has_arrived = there == Fate::passes && time < peer_gone_at_;
  if (is_signed() && !has_arrived) return Fate::dropped;
  if (there != Fate::passes) return there;
  if (!is_answered) return Fate::dropped;
  return has_arrived ? Fate::passes : Fate::rejected;
}

void Socket::transmit() {
  const Time now = stage_.now();
  if (peer_ != nullptr) peer_->catch_up_on_probes();
  if (failed_at_ != never) return;
  bool has_arrived = false;
  const Fate fate = exchange(now, /*is_call=*/false, has_arrived);
  // Data for a socket that nobody can read any more ends it.
  const bool is_unwanted = has_arrived && peer_->is_closing_ && !unsent_.empty();
  if (is_unwanted) {
    peer_->reset();
  } else if (has_arrived) {
    deliver();
  }
  acknowledged_at_ = never;
  if (fate == Fate::rejected || (is_unwanted && fate == Fate::passes))
    return fail_at(now + stage_.paths.draw_transit());
  if (fate == Fate::dropped) return retry(first_retransmission, &Socket::transmit);
  if (!is_retrying_) retries_ = 0;
  acknowledged_at_ = std::max(now, peer_->data_at_) + stage_.paths.draw_transit() +
                     stage_.random.skewed_up_to(longest_acknowledgement_delay);
  std::ranges::replace(acknowledgements_, never, acknowledged_at_);
  schedule_probe(acknowledged_at_);
}

void Socket::deliver() {
  const Time arrival = std::max(stage_.now() + stage_.paths.draw_transit(), peer_->data_at_);
  const bool had_taken_all = has_taken_all();
  const auto room = stage_.scenario.messages_per_socket - std::ssize(peer_->inbox_);
  const auto sent = std::span{unsent_}.first(std::min(room, std::ssize(unsent_)));
  for (wire::Bytes& bytes : sent) peer_->inbox_.push_back({arrival, std::move(bytes)});
  if (!sent.empty()) {
    peer_->data_at_ = arrival;
    peer_->schedule_probe(arrival);
  }
  acknowledgements_.insert(acknowledgements_.end(), sent.size(), never);
  unsent_.erase(unsent_.begin(), unsent_.begin() + std::ssize(sent));
  if (is_closing_ && unsent_.empty()) peer_->finished_at_ = std::min(peer_->finished_at_, arrival);
  // Nobody else holds on to it.
  if (is_closing_ && !unsent_.empty()) retry(first_retransmission, &Socket::transmit);
  peer_->wake_by(arrival);
  if (!had_taken_all && has_taken_all()) wake_by(stage_.now());
}

void Socket::retry(Duration first_wait, std::function<void(Socket&)> again) {
  if (std::exchange(is_retrying_, true)) return;
  if (retries_ == most_retries) return fail_at(stage_.now());
  const Duration wait = first_wait * (1 << retries_++);
  stage_.timeline.at(stage_.now() + wait, [self = shared_from_this(), again = std::move(again)] {
    self->is_retrying_ = false;
    // One that has vanished sends no more.
    const bool is_held = self.use_count() > 1 || self->is_closing_;
    if (is_held && self->failed_at_ == never) again(*self);
  });
}

void Socket::catch_up_on_probes() {
  while (next_probe_at_ <= stage_.now()) {
    const Time time = next_probe_at_;
    schedule_probe(time);
    probe(time);
  }
}

void Socket::probe(Time time) {
  // Retransmissions take their place while anything is unacknowledged.
  if (!unsent_.empty() || acknowledged_at_ > time || finished_at_ != never) return;
  if (time < probe_answered_at_ + least_time_between_answers) return;
  bool has_arrived = false;
  const Fate fate = exchange(time, /*is_call=*/false, has_arrived);
  if (has_arrived) probe_answered_at_ = time;
  if (fate == Fate::passes) answer_at_ = time;
  if (fate == Fate::rejected) fail_at(time);
}

/// The kernel's timers may be an eighth late.
void Socket::schedule_probe(Time after) {
  const bool is_on = keepalive_ > 0s && established_at_ != never && failed_at_ == never;
  next_probe_at_ = is_on ? after + keepalive_ + stage_.random.up_to(keepalive_ / 8) : never;
}

void Socket::fail_at(Time time) {
  if (failed_at_ == never && established_at_ != never && owner_ != nullptr) {
    stage_.trace("host {} has a connection with host {} reset", host_, peer_host_);
  }
  failed_at_ = std::min(failed_at_, time);
  next_probe_at_ = never;
  wake_by(time);
  detach();
}

void Socket::wake_by(Time time) const {
  if (owner_ != nullptr) owner_->wake_by(time);
}

void Socket::detach() {
  if (peer_ == nullptr) return;
  peer_gone_at_ = peer_->peer_gone_at_ = stage_.now();
  std::exchange(peer_, nullptr)->peer_ = nullptr;
}

}  // namespace relay::sim
