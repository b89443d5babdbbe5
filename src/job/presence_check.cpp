#include "job/presence_check.hpp"

#include <algorithm>
#include <chrono>
#include <utility>

#include "os/sweep.hpp"

namespace relay {
namespace {

using Microseconds = std::chrono::microseconds;

constexpr std::size_t most_calls_at_once = 16;
/// The first may have begun before the question. In the last, a process that has just woken gets
/// the time to take what has waited for it.
constexpr std::uint64_t rounds_for_a_check = 3;

}  // namespace

PresenceReport PresenceCheck::answer(const AskPresence& ask, Time now) {
  const std::uint64_t wanted = std::min(ask.rounds_wanted, rounds_done_ + rounds_for_a_check);
  if (generation_.self == 0 && wanted > rounds_wanted_) {
    rounds_wanted_ = wanted;
    switchboard_.wake_by(now);
  }
  const Duration absence =
      observer_.has_unanswered_connection()
          ? Duration::max()
          : now - std::min(links_.were_links_free_at(now), attendance_.last_call.load());
  return {static_cast<std::uint64_t>(absence / Microseconds{1}), rounds_done_};
}

void PresenceCheck::step(Time now) {
  if (generation_.ledger.is_halted()) {
    of_rank_0_.reset();
    return inquiries_.clear();
  }
  await_rounds(now);
  if (rounds_done_ < rounds_wanted_) continue_round(now);
}

std::uint64_t PresenceCheck::ask(Time now) {
  rounds_awaited_ = 0;
  of_rank_0_ = inquire_of(0, now);
  switchboard_.wake_by(now);
  return ++ticket_;
}

void PresenceCheck::await_rounds(Time now) {
  if (!of_rank_0_) return;
  const std::optional<PresenceReport> report = pursue(*of_rank_0_, rounds_awaited_, now);
  if (!report) return;
  if (rounds_awaited_ == 0) rounds_awaited_ = report->rounds_done + rounds_for_a_check;
  if (report->rounds_done < rounds_awaited_) return;
  confirmed_ticket_ = ticket_;
  of_rank_0_.reset();
}

void PresenceCheck::continue_round(Time now) {
  if (next_rank_ == 0) round_began_ = now;
  const Rank ranks = generation_.roster.size();
  for (; next_rank_ < ranks && inquiries_.size() < most_calls_at_once; ++next_rank_) {
    inquiries_.push_back(inquire_of(next_rank_, now));
  }
  sweep(inquiries_, [&](Inquiry& inquiry) {
    const std::optional<PresenceReport> report = pursue(inquiry, /*rounds_wanted=*/0, now);
    const bool has_called =
        report && std::cmp_less(report->absent_microseconds,
                                (inquiry.dialled() - round_began_) / Microseconds{1});
    if (has_called) switchboard_.wake_by(now);
    return has_called;
  });
  if (next_rank_ < ranks || !inquiries_.empty()) return;
  next_rank_ = 0;
  ++rounds_done_;
}

Inquiry PresenceCheck::inquire_of(Rank rank, Time now) const {
  // All may be asking rank 0 at once.
  const Duration shortest =
      generation_.self == 0 ? 2ms : 2ms + generation_.roster.size() * Microseconds{500};
  return {rank, shortest, shortest + 1s, now};
}

std::optional<PresenceReport> PresenceCheck::pursue(Inquiry& inquiry, std::uint64_t rounds_wanted,
                                                    Time now) {
  const AskPresence question{generation_.roster.id, rounds_wanted};
  return inquiry.pursue(
      switchboard_, generation_, question, [&] { return answer(question, now); }, now);
}

}  // namespace relay
