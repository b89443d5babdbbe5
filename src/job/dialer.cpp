#include "job/dialer.hpp"

#include <algorithm>

#include "os/sweep.hpp"

namespace relay {
namespace {

using Stage = Attempt::Stage;

constexpr Duration shortest_back_off = 2ms;
constexpr Duration longest_back_off = 500ms;
/// Strangers take the places in a queue as they come free, so a rare caller would never get one.
constexpr Duration longest_back_off_in_a_crowd = 8ms;
constexpr Duration shortest_time_to_connect = 250ms;

constexpr Duration head_start_of_direct = 500ms;
constexpr Duration head_start_of_detours = 1500ms;
/// After so many, a direct attempt that is held no longer keeps detours from being tried.
constexpr int failures_of_a_bad_path = 2;
constexpr Duration overdue_test = 1s;
/// An agent that took so long to answer may have been out of reach until now.
constexpr Duration late_answer = 1s;

}  // namespace

Dialer::Dialer(Switchboard& switchboard, Request request, Time now)
    : switchboard_(switchboard),
      request_(std::move(request)),
      began_(now),
      next_direct_(now),
      is_direct_free_(!request_.is_urgent),
      next_detour_(now + head_start_of_direct),
      searched_at_(now) {
  if (request_.address.is_local()) request_.routes = Routes::direct_only;
  const bool is_detoured = switchboard.detoured_since(request_.host).has_value();
  if (request_.routes == Routes::back_to_direct) is_direct_free_ = !is_detoured;
  if (may_detour() && (is_detoured || request_.routes == Routes::detour_first)) {
    next_detour_ = now;
    // Or calls that are soon over would never find out that the path has healed.
    is_direct_free_ = request_.routes == Routes::direct_first && path().may_scout(now, now);
    if (!is_direct_free_) next_direct_ = now + head_start_of_detours;
  }
  switchboard.wake_by(now);
}

bool Dialer::may_detour() const {
  return (request_.routes == Routes::direct_first || request_.routes == Routes::detour_first) &&
         switchboard_.thirds.count_for(request_.host) > 0;
}

std::optional<Dialer::Answer> Dialer::step(Time now) {
  for (Attempt& attempt : attempts_) {
    attempt.step(now);
    if (attempt.take_crowding()) path().note_crowding(now);
    if (attempt.stage() != Stage::answered) continue;
    note_success(attempt, now);
    return Answer{attempt.take_answer(), attempt.take_channel(), attempt.third()};
  }
  sweep(attempts_, [&](const Attempt& attempt) { return judge(attempt, now); });
  for (;;) {
    const auto open = std::ranges::find(attempts_, Stage::open, &Attempt::stage);
    if (open == attempts_.end()) break;
    introduce(*open, now);
  }

  if (held_attempt() == nullptr && now >= next_direct_ && can_afford_direct(now))
    dial_directly(now);
  if (held_attempt() != nullptr) {
    is_refused_ = was_queue_full_ = false;
  } else {
    const bool is_short = now >= next_direct_ && !is_direct_free_ && !request_.address.is_local();
    switchboard_.wake_by(is_short ? Switchboard::next_look(now) : next_direct_);
  }
  if (!is_held_by(/*is_detour=*/true) && (held_attempt() == nullptr || is_path_bad())) {
    if (now >= next_detour_) dial_by_third(now);
    switchboard_.wake_by(next_detour_);
  }
  return std::nullopt;
}

void Dialer::note_success(const Attempt& attempt, Time now) {
  if (has_paid_) switchboard_.budget.reward();
  if (attempt.third() != nullptr) {
    path().note_third(*attempt.third(), now);
  } else if (has_paid_ || switchboard_.detoured_since(request_.host)) {
    path().note_healed(now);
  }
}

bool Dialer::judge(const Attempt& attempt, Time now) {
  const AgentAddress* const third = attempt.third();
  Stage stage = attempt.stage();
  if (third != nullptr && switchboard_.thirds.is_paused(*third)) {
    path().owe(*third);
    return true;
  }
  // Nothing is said before the peer has spoken, so the attempt that loses leaves no trace there.
  if (stage == Stage::connecting) return is_held_by(third != nullptr);
  loses_full_packets_ |= attempt.test_delay(now) >= overdue_test;
  if (!attempt.has_ended()) return false;

  if (stage == Stage::put_off || stage == Stage::cut_off) ending_ = stage;
  // Its turn was over, which says nothing against the peer.
  if (third != nullptr && attempt.was_cut_off_waiting() && path().is_crowded(now)) {
    stage = Stage::crowded_out;
    ending_ = Stage::put_off;
  }
  if (stage != Stage::put_off && stage != Stage::crowded_out) note_failure(attempt, now);
  if (third != nullptr) {
    judge_detour(*third, stage, now);
    return true;
  }
  is_direct_free_ |= stage == Stage::put_off;
  is_refused_ = stage == Stage::refused;
  was_queue_full_ = request_.address.is_local() && stage == Stage::unreachable;
  if (stage == Stage::put_off) next_detour_ = std::max(next_detour_, now + 2 * longest_back_off);
  next_direct_ = now + back_off_;
  back_off_ = std::clamp(2 * back_off_, shortest_back_off,
                         was_queue_full_ ? longest_back_off_in_a_crowd : longest_back_off);
  return true;
}

void Dialer::judge_detour(const AgentAddress& third, Stage stage, Time now) {
  was_third_refused_ |= stage == Stage::refused;
  if (stage != Stage::put_off && stage != Stage::crowded_out) return;
  call_back_ = &third;
  call_back_at_ = now + longest_back_off;
  is_call_back_free_ = stage == Stage::put_off;
  if (stage == Stage::crowded_out) {
    path().owe(third);
  } else {
    // That third has done its part, so there is no other to look for.
    next_detour_ = call_back_at_;
    awaits_a_third_ = false;
  }
}

void Dialer::note_failure(const Attempt& attempt, Time now) {
  if (attempt.third() != nullptr) {
    detour_failed_at_ = now;
    return path().note_failure(*attempt.third(), now, attempt.reaches_its_third());
  }
  direct_failures_ = std::min(direct_failures_ + 1, failures_of_a_bad_path);
}

void Dialer::introduce(Attempt& attempt, Time now) {
  const auto earlier = std::ranges::find(attempts_, Stage::introduced, &Attempt::stage);
  const bool must_wait = !request_.may_repeat && earlier != attempts_.end() &&
                         now < earlier->since() + switchboard_.timeouts.timeout / 2;
  if (must_wait) {
    attempts_.remove_if([&](const Attempt& each) { return &each == &attempt; });
    return;
  }
  if (earlier != attempts_.end()) {
    note_failure(*earlier, now);
    if (earlier->third() == nullptr) direct_failures_ = failures_of_a_bad_path;
  }
  // Detours take longer, and a path that passes only handshakes must not keep ending them.
  const bool spares_detours = attempt.third() == nullptr && is_path_bad();
  attempts_.remove_if([&](const Attempt& each) {
    const bool is_spared = spares_detours && each.third() != nullptr && each.stage() <= Stage::open;
    return &each != &attempt && !is_spared;
  });
  attempt.introduce(request_.message(attempt), request_.descriptors, now);
}

bool Dialer::is_path_bad() const {
  return direct_failures_ >= failures_of_a_bad_path;
}

bool Dialer::can_afford_direct(Time now) {
  if (std::exchange(is_direct_free_, false) || request_.address.is_local()) return true;
  if (path().healed_at() > dialled_at_.value_or(began_)) return true;
  if (last_try_since_ && path().answers(began_, now)) return true;
  // Calls on a path that is known to be dead must leave the budget to those through thirds.
  if (request_.routes != Routes::back_to_direct && !(may_detour() && path().needs_detours(now)))
    return pay(next_direct_, now);
  const bool may_scout = path().may_scout(next_direct_, now);
  has_paid_ |= may_scout;
  return may_scout;
}

bool Dialer::pay(Time waiting_since, Time now) {
  const bool is_paid = switchboard_.budget.pay(path().prospect(began_, now), waiting_since, now);
  has_paid_ |= is_paid;
  return is_paid;
}

void Dialer::dial_directly(Time now) {
  dialled_at_ = now;
  // The path may be one that loses only large packets.
  const bool must_test = request_.tests_routes || switchboard_.detoured_since(request_.host);
  next_direct_ = now + time_to_connect(now);
  make_room_for_direct(now);
  try {
    Attempt& attempt = attempts_.emplace_back(switchboard_, request_.address, request_.incarnation,
                                              nullptr, nullptr, must_test, now);
    // It may have connected or failed at once.
    attempt.step(now);
    if (judge(attempt, now)) attempts_.pop_back();
  } catch (const os::Exhausted& error) {
    if (attempts_.empty() && request_.is_essential) switchboard_.note_shortage(error);
    attempts_.clear();
    is_direct_free_ = true;
    next_direct_ = now + (request_.is_essential ? shortest_back_off : longest_back_off);
  }
}

/// One earlier attempt stays, since on a slow or lossy path fresh ones would all end too soon.
void Dialer::make_room_for_direct(Time now) {
  std::vector<const Attempt*> direct;
  for (const Attempt& attempt : attempts_) {
    if (attempt.third() == nullptr) direct.push_back(&attempt);
  }
  if (direct.size() < 2) return;
  const Attempt& older = *direct.front();
  const Attempt& newer = *direct.back();
  const bool keeps_older =
      older.stage() > newer.stage() ||
      (older.stage() == newer.stage() && now < older.since() + switchboard_.timeouts.timeout);
  const Attempt* const dropped = keeps_older ? &newer : &older;
  attempts_.remove_if([&](const Attempt& each) { return &each == dropped; });
}

/// The kernel's own retries grow ever further apart, so a fresh attempt finds a healed path sooner.
/// Each has a new port, and so may be given a different route.
Duration Dialer::time_to_connect(Time now) const {
  const auto longest = std::clamp<Duration>(switchboard_.timeouts.timeout / 10, 1s, 5s);
  // Until the host answers its agent the trouble is the path's, and may be a queue that calls fill.
  const bool is_prompt = request_.address.is_local() ||
                         (path().answers(began_, now) && path().usual_delay(now) < late_answer);
  return request_.is_urgent && is_prompt
             ? std::clamp((now - began_) / 2, shortest_time_to_connect, longest)
             : longest;
}

void Dialer::dial_by_third(Time now) {
  next_detour_ = may_detour() ? now + HostPath::shortest_gap : never;
  if (next_detour_ == never) return;
  if (attempts_by(/*is_detour=*/true) >= HostPath::first_thirds) {
    const auto stale = std::ranges::find_if(attempts_, [](const Attempt& attempt) {
      return attempt.third() != nullptr && !attempt.has_time_limit();
    });
    if (stale == attempts_.end()) return;
    note_failure(*stale, now);
    attempts_.erase(stale);
  }
  Thirds::Ticket ticket = switchboard_.thirds.take_ticket();
  const AgentAddress* const third = ticket ? choose_third(now) : nullptr;
  awaits_a_third_ = third == nullptr;
  if (awaits_a_third_) {
    next_detour_ = Switchboard::next_look(now);
    return;
  }
  tried_thirds_[third] = now;
  try {
    attempts_.emplace_back(switchboard_, request_.address, request_.incarnation, third,
                           std::move(ticket), request_.tests_routes, now);
  } catch (const os::Exhausted&) {
    // The direct attempts tell of a shortage that lasts.
  }
}

const AgentAddress* Dialer::choose_third(Time now) {
  if (call_back_ != nullptr && now >= call_back_at_ &&
      (is_call_back_free_ || pay(call_back_at_, now)))
    return std::exchange(call_back_, nullptr);
  const AgentAddress* const other = request_.failed_third != nullptr ? search(now) : nullptr;
  const AgentAddress* const failed = std::exchange(request_.failed_third, nullptr);
  if (other != nullptr) return other;
  for (const auto& [third, since] : path().leads(began_, now)) {
    if (third == nullptr || third == call_back_ || is_in_use(*third)) continue;
    const auto tried = tried_thirds_.find(third);
    if (switchboard_.thirds.is_paused(*third)) {
      path().owe(*third);
    } else if (tried == tried_thirds_.end() || tried->second < since) {
      return third;
    }
  }
  return failed == nullptr ? search(now) : nullptr;
}

const AgentAddress* Dialer::search(Time now) {
  const auto excludes = [&](const AgentAddress& third) {
    return &third == request_.failed_third || &third == call_back_ || is_in_use(third);
  };
  const bool is_last_try =
      last_try_since_ && path().answers(began_, now) && !has_tried_thirds(*last_try_since_, now);
  const AgentAddress* const third =
      path().search({began_, searched_at_, excludes, is_last_try}, now);
  if (third == nullptr) return nullptr;
  searched_at_ = now;
  has_paid_ |= !is_last_try;
  return third;
}

bool Dialer::is_in_use(const AgentAddress& third) const {
  return std::ranges::any_of(attempts_, [&](const Attempt& attempt) {
    return attempt.third() == &third && attempt.has_time_limit();
  });
}

void Dialer::distrust(Time now) {
  for (Attempt& attempt : attempts_) {
    if (!attempt.is_held()) continue;
    attempt.distrust();
    note_failure(attempt, now);
    if (attempt.third() == nullptr) next_direct_ = now;
  }
  switchboard_.wake_by(now);
}

void Dialer::note_answer(AgentId third, Time asked_at, Time now) {
  if (request_.address.is_local()) return;
  path().note_answer(third, asked_at, now);
  if (std::exchange(awaits_a_third_, false)) next_detour_ = now;
  if (dialled_at_) next_direct_ = std::min(next_direct_, *dialled_at_ + time_to_connect(now));
  // No attempt has met the network as it is now. On a slow path, though, every answer is late.
  if (now >= asked_at + late_answer + 2 * path().usual_delay(now) ||
      (!dialled_at_ && now >= next_direct_)) {
    is_direct_free_ = true;
    next_direct_ = std::min(next_direct_, now);
  }
  switchboard_.wake_by(now);
}

void Dialer::begin_last_try(Time now) {
  if (last_try_since_) return;
  last_try_since_ = now;
  tried_thirds_.clear();
}

const Attempt* Dialer::held_attempt() const {
  const auto held = std::ranges::find_if(attempts_, &Attempt::is_held);
  return held != attempts_.end() ? &*held : nullptr;
}

bool Dialer::is_held_by(bool is_detour) const {
  return std::ranges::any_of(attempts_, [&](const Attempt& attempt) {
    return attempt.is_held() && (attempt.third() != nullptr) == is_detour;
  });
}

int Dialer::attempts_by(bool is_detour) const {
  return static_cast<int>(std::ranges::count_if(attempts_, [&](const Attempt& attempt) {
    return (attempt.third() != nullptr) == is_detour;
  }));
}

std::optional<std::uint64_t> Dialer::held_progress() const {
  const Attempt* const held = held_attempt();
  return held != nullptr ? std::optional{held->progress()} : std::nullopt;
}

bool Dialer::has_spoken() const {
  return std::ranges::any_of(attempts_, [](const Attempt& attempt) {
    return attempt.stage() == Stage::introduced && attempt.is_held();
  });
}

bool Dialer::is_refused_everywhere(Time now) const {
  return is_refused_ && (was_third_refused_ || has_tried_thirds(began_, now));
}

bool Dialer::has_tried_thirds(Time since, Time now) const {
  // The others' failures may have been with another process, or by chance.
  return !may_detour() || (detour_failed_at_ >= since && path().is_exhausted(since, now));
}

bool Dialer::has_last_try_failed(Time now) const {
  return last_try_since_ && has_tried_thirds(*last_try_since_, now);
}

bool Dialer::awaits_a_paused_third() const {
  return may_detour() && path().awaits_a_paused_third();
}

}  // namespace relay
