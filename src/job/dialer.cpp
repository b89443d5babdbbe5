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
/// So many thirds are tried in quick succession, and must fail before a peer is reported.
constexpr int first_thirds = 8;
constexpr Duration gap_between_first_thirds = 200ms;
constexpr int later_thirds_per_timeout = 30;
constexpr Duration overdue_test = 1s;

}  // namespace

Dialer::Dialer(Switchboard& switchboard, Request request, Time now)
    : switchboard_(switchboard),
      request_(std::move(request)),
      began_(now),
      next_direct_(now),
      next_detour_(now + head_start_of_direct) {
  if (request_.address.is_local()) request_.routes = Routes::direct_only;
  const Thirds& thirds = switchboard.thirds;
  if (request_.routes == Routes::direct_only) {
    next_detour_ = never;
  } else if ((request_.routes == Routes::detour_first || thirds.detoured_since(request_.peer)) &&
             thirds.count_for(request_.peer) > 0) {
    request_.is_in_a_rush = false;
    next_detour_ = now;
    next_direct_ = now + head_start_of_detours;
  }
  switchboard.wake_by(now);
}

std::optional<Dialer::Answer> Dialer::step(Time now) {
  for (Attempt& attempt : attempts_) {
    attempt.step(now);
    if (attempt.stage() != Stage::answered) continue;
    switchboard_.thirds.note_route(request_.peer, attempt.third(), now);
    return Answer{attempt.take_answer(), attempt.take_channel(), attempt.third()};
  }
  sweep(attempts_, [&](const Attempt& attempt) { return judge(attempt, now); });
  for (;;) {
    const auto open = std::ranges::find(attempts_, Stage::open, &Attempt::stage);
    if (open == attempts_.end()) break;
    introduce(*open, now);
  }

  if (held_attempt() == nullptr && now >= next_direct_) dial_directly(now);
  if (held_attempt() != nullptr) {
    is_refused_ = was_queue_full_ = false;
  } else {
    switchboard_.wake_by(next_direct_);
  }
  if (!is_held_by(/*is_detour=*/true) && (held_attempt() == nullptr || is_path_bad())) {
    if (request_.is_in_a_rush)
      next_detour_ = std::max(next_detour_, began_ + switchboard_.length_of_a_rush());
    if (now >= next_detour_) dial_by_third(now);
    switchboard_.wake_by(next_detour_);
  }
  return std::nullopt;
}

bool Dialer::judge(const Attempt& attempt, Time now) {
  const AgentAddress* const third = attempt.third();
  const Stage stage = attempt.stage();
  if (third != nullptr && switchboard_.thirds.is_paused(*third)) {
    owed_thirds_.insert(third);
    return true;
  }
  // Nothing is said before the peer has spoken, so the attempt that loses leaves no trace there.
  if (stage == Stage::connecting) return is_held_by(third != nullptr);
  loses_full_packets_ |= attempt.test_delay(now) >= overdue_test;
  if (!attempt.has_ended()) return false;

  if (stage == Stage::put_off || stage == Stage::cut_off) ending_ = stage;
  if (stage != Stage::put_off) note_failure(attempt);
  if (third != nullptr) {
    was_third_refused_ |= stage == Stage::refused;
    // That third has done its part.
    if (stage == Stage::put_off) turn_ = std::max(turn_ - 1, 0);
    return true;
  }
  is_refused_ = stage == Stage::refused;
  was_queue_full_ = request_.address.is_local() && stage == Stage::unreachable;
  if (stage == Stage::put_off) next_detour_ = std::max(next_detour_, now + 2 * longest_back_off);
  next_direct_ = now + back_off_;
  back_off_ = std::clamp(2 * back_off_, shortest_back_off,
                         was_queue_full_ ? longest_back_off_in_a_crowd : longest_back_off);
  return true;
}

void Dialer::note_failure(const Attempt& attempt) {
  if (attempt.third() == nullptr) {
    direct_failures_ = std::min(direct_failures_ + 1, failures_of_a_bad_path);
    return;
  }
  failed_thirds_.insert(attempt.third());
  owed_thirds_.erase(attempt.third());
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
    note_failure(*earlier);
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

void Dialer::dial_directly(Time now) {
  next_direct_ = now + time_to_connect(now);
  make_room_for_direct(now);
  try {
    Attempt& attempt = attempts_.emplace_back(switchboard_, request_.address, request_.incarnation,
                                              nullptr, nullptr, request_.tests_routes, now);
    // It may have connected or failed at once.
    attempt.step(now);
    if (judge(attempt, now)) attempts_.pop_back();
  } catch (const os::Exhausted& error) {
    if (attempts_.empty() && request_.is_essential) switchboard_.note_shortage(error);
    attempts_.clear();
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
  return request_.is_urgent ? std::clamp((now - began_) / 8, shortest_time_to_connect, longest)
                            : longest;
}

void Dialer::dial_by_third(Time now) {
  next_detour_ = now + gap_between_first_thirds;
  if (attempts_by(/*is_detour=*/true) >= first_thirds) {
    const auto stale = std::ranges::find_if(attempts_, [](const Attempt& attempt) {
      return attempt.third() != nullptr && !attempt.has_time_limit();
    });
    if (stale == attempts_.end()) return;
    note_failure(*stale);
    attempts_.erase(stale);
  }
  Thirds::Ticket ticket = switchboard_.thirds.take_ticket();
  const AgentAddress* const third = ticket ? choose_third() : nullptr;
  if (third == nullptr) return;
  if (has_tried_thirds()) {
    next_detour_ =
        now + std::clamp<Duration>(switchboard_.timeouts.timeout / later_thirds_per_timeout,
                                   gap_between_first_thirds, 1s);
  }
  try {
    attempts_.emplace_back(switchboard_, request_.address, request_.incarnation, third,
                           std::move(ticket), request_.tests_routes, now);
  } catch (const os::Exhausted&) {
    // The direct attempts tell of a shortage that lasts.
  }
}

const AgentAddress* Dialer::choose_third() {
  Thirds& thirds = switchboard_.thirds;
  const auto is_in_use = [&](const AgentAddress* third) {
    return std::ranges::any_of(attempts_, [&](const Attempt& attempt) {
      return attempt.third() == third && attempt.has_time_limit();
    });
  };
  for (const AgentAddress* const third : owed_thirds_) {
    if (!thirds.is_paused(*third) && !is_in_use(third)) return third;
  }
  const int count = thirds.count_for(request_.peer);
  if (count == 0) next_detour_ = never;
  // It may be the only one that can bridge, and have failed only for a short cut.
  const AgentAddress* const proven = thirds.last_third_to(request_.peer);
  is_turn_of_the_proven_ = !is_turn_of_the_proven_;
  if (proven != nullptr && turn_ > 0 && is_turn_of_the_proven_ && !thirds.is_paused(*proven) &&
      !is_in_use(proven))
    return proven;
  for (int tries = 0; tries < count; ++tries) {
    const AgentAddress* const third = &thirds.candidate(request_.peer, turn_++);
    if (thirds.is_paused(*third)) {
      owed_thirds_.insert(third);
    } else if (count > 1 && third == request_.failed_third) {
      request_.failed_third = nullptr;
    } else if (!is_in_use(third)) {
      return third;
    }
  }
  return nullptr;
}

void Dialer::distrust() {
  for (Attempt& attempt : attempts_) {
    if (!attempt.is_held()) continue;
    attempt.distrust();
    note_failure(attempt);
    if (attempt.third() == nullptr) next_direct_ = {};
  }
  switchboard_.wake_by({});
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

bool Dialer::is_refused_everywhere() const {
  return is_refused_ && (was_third_refused_ || has_tried_thirds());
}

bool Dialer::has_tried_thirds() const {
  if (request_.routes == Routes::direct_only) return true;
  const int wanted = std::min(switchboard_.thirds.count_for(request_.peer), first_thirds);
  return owed_thirds_.empty() && std::ssize(failed_thirds_) >= wanted;
}

bool Dialer::awaits_a_paused_third() const {
  return std::ranges::any_of(owed_thirds_, [&](const AgentAddress* third) {
    return switchboard_.thirds.is_paused(*third);
  });
}

}  // namespace relay
