#include "job/presence_check.hpp"

#include <algorithm>
#include <chrono>
#include <utility>

#include "job/question.hpp"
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
  const Duration absence = now - std::min(now, attendance_.last_call.load());
  return {static_cast<std::uint64_t>(absence / Microseconds{1}), rounds_done_};
}

void PresenceCheck::step(Time now) {
  if (generation_.ledger.is_halted()) {
    of_rank_0_.reset();
    return inquiries_.clear();
  }
  ask_for_program(now);
  if (rounds_done_ < rounds_wanted_) continue_round(now);
}

void PresenceCheck::ask_for_program(Time now) {
  const std::uint64_t ticket = generation_.wait_board.presence_ticket();
  if (std::exchange(ticket_, ticket) != ticket) {
    rounds_awaited_ = 0;
    of_rank_0_ = Inquiry{.rank = 0, .began = now};
  }
  if (!of_rank_0_) return;
  const std::optional<PresenceReport> report = pursue(*of_rank_0_, rounds_awaited_, now);
  if (!report) return;
  if (rounds_awaited_ == 0) rounds_awaited_ = report->rounds_done + rounds_for_a_check;
  if (report->rounds_done < rounds_awaited_) return;
  generation_.wait_board.confirm_presence(ticket);
  of_rank_0_.reset();
}

void PresenceCheck::continue_round(Time now) {
  if (next_rank_ == 0) round_began_ = now;
  const Rank ranks = generation_.roster.size();
  for (; next_rank_ < ranks && inquiries_.size() < most_calls_at_once; ++next_rank_) {
    inquiries_.push_back({.rank = next_rank_, .began = now});
  }
  sweep(inquiries_, [&](Inquiry& inquiry) {
    const std::optional<PresenceReport> report = pursue(inquiry, /*rounds_wanted=*/0, now);
    const bool has_called =
        report && std::cmp_less(report->absent_microseconds,
                                (inquiry.dialled - round_began_) / Microseconds{1});
    if (has_called) switchboard_.wake_by(now);
    return has_called;
  });
  if (next_rank_ < ranks || !inquiries_.empty()) return;
  next_rank_ = 0;
  ++rounds_done_;
}

std::optional<PresenceReport> PresenceCheck::pursue(Inquiry& inquiry, std::uint64_t rounds_wanted,
                                                    Time now) {
  // All may be asking rank 0 at once.
  const Duration shortest =
      generation_.self == 0 ? 2ms : 2ms + generation_.roster.size() * Microseconds{500};
  const auto next_call = [&] {
    return inquiry.dialled + shortest +
           std::clamp<Duration>((inquiry.dialled - inquiry.began) / 4, 0s, 1s);
  };
  const AskPresence ask{generation_.roster.id, rounds_wanted};
  std::optional<Message> reply;
  try {
    if (!inquiry.channel && now >= next_call()) {
      inquiry.dialled = now;
      if (inquiry.rank == generation_.self) {
        reply = answer(ask, now);
      } else {
        inquiry.channel = put_question(switchboard_, generation_, inquiry.rank, ask);
      }
    }
    if (inquiry.channel) reply = inquiry.channel->receive_as<Message>();
    if (inquiry.channel && (reply || inquiry.channel->is_closed())) inquiry.channel.reset();
  } catch (const os::Exhausted&) {
    inquiry.channel.reset();
  }
  if (!inquiry.channel) {
    switchboard_.wake_by(next_call());
  } else if (inquiry.channel->needs_retry()) {
    switchboard_.wake_by(now + 1s);
  }
  const PresenceReport* const report = reply ? std::get_if<PresenceReport>(&*reply) : nullptr;
  return report != nullptr ? std::optional{*report} : std::nullopt;
}

}  // namespace relay
