#include "job/link_keeper.hpp"

#include <algorithm>
#include <utility>

namespace relay {
namespace {

/// At a normal end, the link is often destroyed within this time of its peer's reset.
constexpr Duration wait_before_a_call = 5ms;
constexpr Duration look_interval = 250ms;
/// A link takes about half of this to notice that a connection carries nothing.
constexpr Duration short_life = 4s;
constexpr int short_lives_of_a_bad_path = 2;
/// It doubles with each short life, since a path may take calls and yet carry no items.
constexpr Duration wait_before_going_back = 1s;
constexpr int most_doublings = 6;
constexpr Duration shortest_time_to_follow = 5s;
/// Five to be bridged, and two each for the challenge, the verdict, the test and the Hello.
constexpr int round_trips_of_a_detour = 13;
constexpr Duration time_to_answer = 2s;
constexpr Duration time_to_take_up = 1s;

}  // namespace

LinkKeeper::LinkKeeper(Context& context, Rank peer, const Hello& hello, Route route,
                       const os::Socket& socket, Time now)
    : context_(context),
      peer_(peer),
      hello_(hello),
      box_(std::make_shared<RedialBox>(context.generation.wake_control_thread)),
      route_(route),
      stood_at_(now),
      has_had_trouble_(route.is_detour) {
  if (route.is_detour) detour_.emplace(socket.descriptor());
}

std::optional<os::Socket> LinkKeeper::take_given_back() {
  std::optional<os::Socket> socket = box_->take_given_back();
  if (route_.is_detour) socket.reset();
  return socket;
}

bool LinkKeeper::leads_to_parent() const {
  return hello_.hop == LinkId::tree && peer_ == context_.parent;
}

Time LinkKeeper::was_free_at(Time now) const {
  if (has_peer_let_go_ || is_abandoned()) return now;
  if (box_->is_asked()) return {};
  return route_.third != nullptr ? context_.switchboard.thirds.ran_at(*route_.third) : now;
}

void LinkKeeper::step(Time now) {
  end_old_detour(now);
  box_->set_crowded(is_crowded(now));
  // The link has counted the time in which a third that might bridge it was paused, or full.
  if (is_crowded(now) || context_.switchboard.thirds.is_any_paused())
    may_give_up_at_ = now + context_.switchboard.timeouts.timeout;
  if (box_->take_giving_up() && now >= may_give_up_at_ && !std::exchange(is_given_up_, true))
    context_.for_agent.emplace_back(context_.switchboard.path_to(host()).dead_link_to(peer_, now));
  if (!call_) plea_.reset();
  if (!call_ && !change_ && !box_->is_asked() && route_.third == nullptr && !is_left_behind(now) &&
      now >= calls_back_until_) {
    call_at_ = never;
    return;
  }

  // Once a process has left, the ledger ends every epoch, and calls to that one would be refused.
  const Ledger& ledger = context_.generation.ledger;
  const bool is_over = has_peer_let_go_ || ledger.has_leavers() || ledger.verdict();
  if (is_over || ledger.is_halted()) {
    change_.reset();
    if (is_over || (call_ && !call_->is_overdue() && !call_->is_refused())) call_.reset();
  } else if (wants_call(now)) {
    if (!call_) begin_call(now);
  } else {
    call_at_ = never;
    // The peer may have adopted what was offered.
    if (call_ && !call_->has_spoken()) call_.reset();
    if (!call_) continue_changing_route(now);
  }
  if (call_) continue_call(now);
}

bool LinkKeeper::is_crowded(Time now) const {
  return route_.is_detour && context_.switchboard.path_to(host()).is_crowded(now);
}

/// A program may compute for any time, and the third takes a detour that stands for a dead path.
void LinkKeeper::end_old_detour(Time now) {
  if (!old_detour_) return;
  const Time due = stood_at_ + time_to_take_up;
  if (now < due) return context_.switchboard.wake_by(due);
  if (box_->has_untaken_news()) old_detour_->trigger();
  old_detour_.reset();
}

void LinkKeeper::begin_call(Time now) {
  has_had_trouble_ = true;
  change_.reset();
  // A connection can't carry anything before the peer is back, and may lose its turn meanwhile.
  const bool may_wait = is_peer_away_ && is_crowded(now);
  call_at_ = std::min(call_at_, now + (may_wait ? time_to_take_up : wait_before_a_call));
  if (now < call_at_) return context_.switchboard.wake_by(call_at_);
  judge_life(now);
  using enum Dialer::Routes;
  const bool is_path_bad = short_lives_ >= short_lives_of_a_bad_path;
  Dialer::Request call = request(is_path_bad ? detour_first : direct_first);
  call.is_urgent = call.is_essential = true;
  call_.emplace(context_.switchboard, context_.generation, context_.for_agent, std::move(call),
                now);
}

bool LinkKeeper::wants_call(Time now) {
  if (route_.third == nullptr) return box_->is_asked();
  // A paused third's kernel goes on acknowledging, so the link notices nothing.
  Thirds& thirds = context_.switchboard.thirds;
  thirds.watch(*route_.third, now);
  context_.switchboard.wake_by(now + look_interval);
  return box_->is_asked() || thirds.is_paused(*route_.third);
}

/// After its vote a process waits only for its parent, and other peers may finish and exit.
bool LinkKeeper::is_needed() const {
  const Ledger::Progress progress = context_.generation.ledger.progress_of(hello_.conveyor);
  return progress.awaited > progress.done && (!progress.has_voted || leads_to_parent());
}

void LinkKeeper::continue_call(Time now) {
  if (!is_needed()) {
    call_->restart_clock(now);
    context_.switchboard.wake_by(now + look_interval);
  }
  if (std::optional<Dialer::Answer> answer = call_->step(now))
    return take_answer(std::move(*answer), now);
  if (call_->loses_full_packets()) ask_for_a_call(now);
}

void LinkKeeper::ask_for_a_call(Time now) {
  if (!plea_ && now >= next_plea_) {
    next_plea_ = now + time_to_answer;
    Hello hello = hello_;
    hello.count = highest_count_ + 1;
    hello.asks_for_a_call = true;
    plea_.emplace(context_.switchboard, context_.generation, peer_, hello, now);
  }
  if (plea_) plea_->step(now);
  if (plea_ && plea_->is_over()) plea_.reset();
}

Duration LinkKeeper::time_to_follow() const {
  return shortest_time_to_follow + round_trips_of_a_detour * context_.switchboard.round_trip();
}

bool LinkKeeper::is_left_behind(Time now) const {
  const std::optional<Time> since = context_.switchboard.detoured_since(host());
  return since && !route_.is_detour && stood_at_ < *since && now < *since + time_to_follow();
}

void LinkKeeper::continue_changing_route(Time now) {
  // The peer has just run for the handshake, so a paused one gets only one more call.
  if (change_ && now - time_to_answer - 2 * context_.switchboard.round_trip() >= spoke_at_)
    change_.reset();
  const int doublings = std::min(short_lives_, most_doublings);
  const bool goes_back =
      route_.third != nullptr && now >= stood_at_ + wait_before_going_back * (1 << doublings);
  const bool calls_back = now < calls_back_until_;
  if (!goes_back && !calls_back && !is_left_behind(now) && !(change_ && change_->has_spoken()))
    return change_.reset();
  if (!change_) {
    using enum Dialer::Routes;
    spoke_at_ = never;
    const Dialer::Routes routes = calls_back  ? direct_first
                                  : goes_back ? back_to_direct
                                              : detour_first;
    change_.emplace(context_.switchboard, request(routes), now);
  }
  context_.switchboard.wake_by(now + look_interval);
  const bool had_spoken = change_->has_spoken();
  std::optional<Dialer::Answer> answer = change_->step(now);
  if (answer) return take_answer(std::move(*answer), now);
  if (!had_spoken && change_->has_spoken()) spoke_at_ = std::min(spoke_at_, now);
}

Message LinkKeeper::message_for(const Attempt& attempt) {
  offered_ = {++highest_count_, context_.generation.self};
  Hello hello = hello_;
  hello.count = offered_.count;
  return attempt.stamp(hello);
}

Dialer::Request LinkKeeper::request(Dialer::Routes routes) {
  Dialer::Request request = request_to(context_.generation, peer_);
  request.message = [this](const Attempt& attempt) { return message_for(attempt); };
  request.routes = routes;
  request.failed_third = route_.third;
  request.tests_routes = true;
  return request;
}

void LinkKeeper::hear(const QueueState& state, Time now) {
  if (call_) call_->hear(state, now);
}

void LinkKeeper::take_answer(Dialer::Answer answer, Time now) {
  call_.reset();
  change_.reset();
  context_.switchboard.wake_by(now);
  const bool is_peer_away = std::holds_alternative<AcceptedWhileAway>(answer.message);
  if (is_peer_away || std::holds_alternative<Accepted>(answer.message)) {
    return adopt(offered_, std::move(answer.channel), {answer.third != nullptr, answer.third},
                 is_peer_away, now);
  }
  const LetGo* const let_go = std::get_if<LetGo>(&answer.message);
  if (let_go == nullptr) return;
  // First, so that the link's end is no fault.
  if (leads_to_parent()) context_.generation.ledger.learn_done(hello_.conveyor, let_go->done);
  has_peer_let_go_ = true;
  route_ = {};
  box_->note_let_go();
  context_.doorbell.ring();
}

void LinkKeeper::welcome(const Hello& hello, std::unique_ptr<Channel> channel, Time now) {
  const Number number{hello.count, peer_};
  if (hello.asks_for_a_call) calls_back_until_ = now + time_to_follow();
  highest_count_ = std::max(highest_count_, hello.count);
  const bool is_offering = (call_ && call_->has_spoken()) || (change_ && change_->has_spoken());
  if (hello.asks_for_a_call || number <= number_ || (is_offering && number < offered_)) {
    tell(*channel, Later{});
    return context_.switchboard.hang_up(std::move(channel), now);
  }
  tell(*channel, box_->has_untaken_news() ? Message{AcceptedWhileAway{}} : Message{Accepted{}});
  // A new connection has room for it, so this one has broken, and the peer will call again.
  if (!channel->is_flushed()) return;
  if (number.count > number_.count) judge_life(now);
  call_.reset();
  change_.reset();
  adopt(number, std::move(channel), {hello.is_detour}, /*is_peer_away=*/false, now);
}

void LinkKeeper::adopt(Number number, std::unique_ptr<Channel> channel, Route route,
                       bool is_peer_away, Time now) {
  if (!box_->has_untaken_news()) old_detour_ = detour_;
  detour_.reset();
  if (route.is_detour) detour_.emplace(channel->socket().descriptor());
  number_ = number;
  route_ = route;
  is_peer_away_ = is_peer_away;
  stood_at_ = now;
  is_life_judged_ = false;
  calls_back_until_ = {};
  call_at_ = never;
  has_had_trouble_ = true;
  channel->leave_poller();
  context_.gauges.emplace_back(peer_, channel->socket().descriptor());
  const FrameSequences sequences = channel->frame_sequences();
  box_->put({std::move(*channel).dismantle(), sequences, route.is_detour, is_peer_away});
  context_.doorbell.ring();
}

void LinkKeeper::judge_life(Time now) {
  if (route_.is_detour || std::exchange(is_life_judged_, true)) return;
  short_lives_ = now < stood_at_ + short_life ? short_lives_ + 1 : 0;
}

}  // namespace relay
