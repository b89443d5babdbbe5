#include "fake_line.hpp"

#include <algorithm>

namespace relay::sim {
namespace {

constexpr Duration keepalive_interval = 1s;
constexpr Duration shortest_back_off = 2ms;
constexpr Duration longest_back_off = 500ms;

}  // namespace

std::pair<Socket, Socket> Socket::connect(Stage& stage, Body& caller, Body& callee) {
  const auto connection = std::make_shared<Connection>(
      Connection{stage, {Inbox{&caller}, Inbox{&callee}}, stage.now()});
  return {Socket{connection, 0}, Socket{connection, 1}};
}

Socket::~Socket() {
  if (!connection_) return;
  Stage& stage = connection_->stage;
  // What a frozen process had yet to send dies with it.
  connection_->inboxes[1 - end_].letters.remove_if(
      [&](const Letter& letter) { return letter.departure > stage.now(); });
  const Duration delay = self().has_crashed ? stage.scenario.longest_exit : Duration{};
  const bool is_orderly = self().has_crashed && !self().has_lost_power && !resets_on_close_;
  post(Closed{is_orderly}, stage.now() + stage.random.skewed_up_to(delay));
}

void Socket::send(Message message) {
  connection_->stage.on_moment(Moment::step, self().id);
  if (!self().is_alive()) return;
  last_sent_at_ = self().control.runs_at();
  post(std::move(message), last_sent_at_);
}

void Socket::accept_tether() {
  if (self().is_alive()) post(Accepted{}, self().control.runs_at());
}

std::optional<Message> Socket::receive() {
  std::list<Letter>& letters = connection_->inboxes[end_].letters;
  if (letters.empty() || letters.front().arrival > connection_->stage.now()) return std::nullopt;
  Message message = std::move(letters.front().message);
  letters.pop_front();
  return message;
}

void Socket::carry_gossip() {
  connection_->carries_gossip = true;
  peer().control.wake();
}

void Socket::tell(std::shared_ptr<const Gossip> gossip, std::uint64_t version) {
  version_told_ = version;
  send(std::move(gossip));
}

void Socket::tell_outcome(const Gossip& outcome) {
  send(std::make_shared<const Gossip>(outcome));
  outcome_told_at_ = last_sent_at_;
}

Time Socket::last_answer() const {
  const Stage& stage = connection_->stage;
  if (self().host == peer().host) return stage.now();
  const auto was_answered = [&](Time time) {
    return time <= stage.now() && time < peer().ended_at &&
           stage.network.is_open(self().host, peer().host, time);
  };
  const Time made_at = connection_->made_at;
  const std::vector<Duration>& leads = stage.scenario.keepalive_leads;
  const Duration lead = leads.empty() ? 0s : leads[self().host];
  Time probe = stage.now() - (stage.now() - made_at + lead) % keepalive_interval;
  while (probe > made_at && !was_answered(probe)) probe -= keepalive_interval;
  probe = std::max(probe, made_at);
  return was_answered(last_sent_at_) ? std::max(probe, last_sent_at_) : probe;
}

void Socket::post(Message message, Time departure) {
  Stage& stage = connection_->stage;
  std::list<Letter>& letters = connection_->inboxes[1 - end_].letters;
  Time arrival = stage.network.message_arrival(self().host, peer().host, departure);
  if (!letters.empty()) arrival = std::max(arrival, letters.back().arrival);
  letters.push_back({departure, arrival, std::move(message)});
  stage.timeline.at(arrival, [&thread = peer().control] { thread.wake(); });
}

FakeLine::FakeLine(Stage& stage, Backlogs& backlogs, const Cohort& cohort, Rank self, Rank peer,
                   bool is_tether)
    : stage_(stage),
      backlogs_(backlogs),
      cohort_(cohort),
      self_(self),
      peer_(peer),
      is_tether_(is_tether) {}

std::optional<Message> FakeLine::receive() {
  const Cut* const firewall = firewall_in_the_way();
  if (socket_ && firewall && firewall->manner != Cut::Manner::refuses) {
    answer_before_reset_ = socket_->last_answer();
    drop();
  }
  if (!socket_ && stage_.now() >= next_dial_) dial();
  std::optional<Message> message = socket_ ? socket_->receive() : std::nullopt;
  if (message && std::holds_alternative<Accepted>(*message)) {
    is_accepted_ = was_ever_accepted_ = true;
    saw_orderly_close_ = false;
    back_off_ = {};
  } else if (message && std::holds_alternative<Closed>(*message)) {
    // A call that was never answered is reset.
    saw_orderly_close_ |= is_accepted_ && std::get<Closed>(*message).is_orderly;
    drop();
  } else if (message && std::holds_alternative<Later>(*message)) {
    drop();
  }
  if (!socket_) cohort_.body_of(self_).control.wake_by(next_dial_);
  return message;
}

void FakeLine::carry_gossip() {
  carries_gossip_ = true;
  if (socket_) socket_->carry_gossip();
}

std::optional<Refusal> FakeLine::refusal() const {
  if (usurpers_refusal_ == Refusal::by_newcomer) return Refusal::by_newcomer;
  return is_refused_ ? std::optional{Refusal::anonymous} : std::nullopt;
}

std::optional<Time> FakeLine::last_answer() const {
  return socket_ ? std::optional{socket_->last_answer()} : answer_before_reset_;
}

const Cut* FakeLine::firewall_in_the_way() const {
  return stage_.network.firewall_between(cohort_.body_of(self_).host, cohort_.body_of(peer_).host,
                                         stage_.now());
}

std::optional<Refusal> FakeLine::ask_for_a_usurper() const {
  if (const Cut* const cut = firewall_in_the_way()) {
    const bool has_moved = cut->manner == Cut::Manner::moves_address;
    return has_moved ? std::optional{Refusal::by_newcomer} : std::nullopt;
  }
  const Body& callee = cohort_.body_of(peer_);
  // Within a host, no two processes ever have the same address.
  if (cohort_.shape.share_node(self_, peer_) || stage_.now() < callee.port_taken_at) {
    return std::nullopt;
  }
  return callee.is_usurper_a_stranger ? Refusal::anonymous : Refusal::by_newcomer;
}

void FakeLine::dial() {
  Body& caller = cohort_.body_of(self_);
  Body& callee = cohort_.body_of(peer_);
  if (caller.control.runs_at() != stage_.now()) return;
  const bool is_rejected = firewall_in_the_way() != nullptr;
  if (!is_rejected && !stage_.network.is_open(caller.host, callee.host, stage_.now())) {
    is_refused_ = false;
    next_dial_ = stage_.network.arrival(caller.host, callee.host, stage_.now());
    return;
  }
  is_refused_ = is_rejected || !callee.is_alive();
  if (is_refused_) {
    usurpers_refusal_ = std::max(usurpers_refusal_, ask_for_a_usurper());
    drop();
    return;
  }
  auto [own_end, other_end] = Socket::connect(stage_, caller, callee);
  socket_.emplace(std::move(own_end));
  if (carries_gossip_) socket_->carry_gossip();
  backlogs_[callee.id].push_back({std::move(other_end), &cohort_, self_, is_tether_});
  callee.control.wake();
}

void FakeLine::drop() {
  socket_.reset();
  is_accepted_ = false;
  next_dial_ = stage_.now() + back_off_;
  back_off_ = std::clamp(2 * back_off_, shortest_back_off, longest_back_off);
}

}  // namespace relay::sim
