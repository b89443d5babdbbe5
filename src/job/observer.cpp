#include "job/observer.hpp"

#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <thread>

#include "insight/card.hpp"
#include "job/messages.hpp"
#include "os/log.hpp"

namespace relay {
namespace {

using namespace insight;

/// While accounts keep coming at least this often, the writer asks for none: one that is handed in
/// is final, and one that is asked for may lack the process's last moments.
constexpr Duration quiet_before_asking = 1s;
/// After waiting in vain for this many writers, a process calls the next ones all at once, since
/// whole nodes may be paused. If it then meets another that is silent, it gives up on the file.
constexpr int silent_writers_before_roll_call = 2;
constexpr std::size_t most_in_roll_call = 256;
/// For a silent writer that may have woken. The roll call is shorter by what these can add up to.
constexpr Duration second_chance = 500ms;
constexpr Duration verdict_poll = 5ms;
/// One would do, but it may crash or be a newcomer itself. A list takes some 60 bytes a member.
constexpr int most_that_tell_of_members = 64;

bool is_silence(Response response) {
  return response == Response::silent || response == Response::unreachable;
}

/// One writer may have the whole job calling at once.
Duration patience_in(const Roster& roster) {
  return 5s + roster.size() * 5ms;
}

Failure explain_by_launch_ranks(Verdict verdict, const Roster& roster) {
  // The verdict on a crash or an abort also has those that had left in good order.
  if ((verdict.cause == crash_cause() && verdict.lost != verdict.left) ||
      verdict.cause.reason == Reason::aborted)
    verdict.lost = verdict.lost - verdict.left;
  Failure failure = explain(verdict, roster);
  for (Rank& rank : failure.lost) rank = roster.members[rank].launch_rank;
  return failure;
}

void announce(const Generation& generation) {
  if (generation.self != 0) return;
  os::log(os::LogLevel::info, "generation ", generation.roster.generation,
          " has formed. Processes: ", generation.roster.size(),
          ", nodes: ", generation.shape.node_count());
}

}  // namespace

Observer::Observer(const Attendance& attendance)
    : attendance_(attendance),
      stats_path_(stats_path_from_environment()),
      logbook_(stats_path_.has_value()) {}

void Observer::open(const Secret& secret, std::shared_ptr<const Generation> first) {
  secret_ = secret;
  enter(std::move(first));
  try {
    card_ = post_card({secret, current_->own_entry()});
  } catch (const Error& error) {
    os::log(os::LogLevel::info, "`relay status` won't find this process: ", error.what());
  }
  if (stats_path_ && current_->self == 0 && ::access(stats_path_->c_str(), W_OK) != 0 &&
      ::access(stats_path_->parent_path().c_str(), W_OK) != 0) {
    os::log(os::LogLevel::warn, "rank 0 won't be able to write the statistics to ", *stats_path_,
            ". Make its folder before the job ends");
  }
}

void Observer::enter(std::shared_ptr<const Generation> next) {
  announce(*next);
  const std::scoped_lock lock{mutex_};
  if (current_) record_failure(Clock::now());
  // A summary that is made later knows only the first and the last generation.
  if (stats_path_ && current_ != first_) summary();
  current_ = std::move(next);
  if (!first_ && stats_path_) first_ = current_;
  if (stats_path_) current_->ledger.ask_who_crashes();
  if (summary_) summary_->admit(current_->roster);
}

void Observer::look_for_failure() {
  const std::scoped_lock lock{mutex_};
  record_failure(Clock::now());
}

void Observer::close(bool has_finished, const Resign& resign) {
  try {
    if (stats_path_ && current_) see_to_statistics(has_finished, resign);
  } catch (const std::exception& error) {
    os::log(os::LogLevel::warn, "no statistics from rank ", current_->self, ": ", error.what());
  }
  card_.close();
}

std::optional<wire::Bytes> Observer::answer(std::span<const std::byte> bytes, Time now) {
  const auto question = wire::decode<Question>(bytes);
  if (!question) return std::nullopt;
  const std::scoped_lock lock{mutex_};
  // The asker calls again, and by then this process may have finished joining.
  if (!current_) return std::nullopt;
  return wire::encode(reply_to(*question, now));
}

Reply Observer::reply_to(const Question& question, Time now) {
  record_failure(now, /*overlooks_exits=*/true);
  if (std::holds_alternative<AskRoster>(question)) return current_->roster;
  if (std::holds_alternative<AskReading>(question)) {
    Reading reading = logbook_.reading(current_->roster.generation, now);
    reading.away =
        in_microseconds(now - std::min(now, attendance_.last_call.load(std::memory_order_relaxed)));
    return reading;
  }
  if (!stats_path_) return Acknowledgement{false};
  if (const auto* const request = std::get_if<AskAccount>(&question)) {
    if (request->own) earlier_writers_[request->own->incarnation] = *request->own;
    if (request->position < held_.size()) return held_[request->position];
    collected_stage_ = std::max(collected_stage_.value_or(0), request->stage);
    return account_for_writer();
  }
  if (const auto* const passed = std::get_if<PassedOn>(&question)) {
    for (const Account& account : passed->accounts)
      store_.keep(account, AccountStore::Origin::passed_on);
    return Acknowledgement{true};
  }
  const auto& account = std::get<Account>(question);
  // It comes too late for this file, so its sender must write the next.
  if (is_written_as_done_ && !account.incidents.empty() &&
      account.incidents.back().generation >= current_->roster.generation)
    return Acknowledgement{false};
  if (has_handed_in_) return Acknowledgement{false};
  store_.keep(account, AccountStore::Origin::handed_in);
  hold(account);
  summary().add(account);
  account_arrived_.notify_one();
  return Acknowledgement{true};
}

void Observer::record_failure(Time now, bool overlooks_exits) {
  const auto verdict = current_->ledger.verdict();
  if (!verdict || (overlooks_exits && verdict->cause == exit_cause())) return;
  Failure failure = explain_by_launch_ranks(*verdict, current_->roster);
  logbook_.record(
      {current_->roster.generation, 0, std::move(failure.message), std::move(failure.lost)}, now);
}

Summary& Observer::summary() {
  if (!summary_) summary_.emplace(first_->roster).admit(current_->roster);
  return *summary_;
}

Account Observer::account_for_writer() {
  Account account = logbook_.account(current_->own_entry());
  const int stride = (current_->roster.size() - 1) / most_that_tell_of_members + 1;
  if (current_->roster.generation == 0 || current_->self % stride != 0) return account;
  store_.add_members_to(summary());
  if (PastMembers past = summary().past_members(); past.has_newcomers())
    account.past = std::move(past);
  return account;
}

/// Accounts that were only asked for are not kept, but a later edition must not lack their
/// failures.
void Observer::keep_failures(Account own, const Summary& written) const {
  if (written.incidents().empty()) return;
  own.past.reset();
  own.incidents.clear();
  for (const auto& [generation, incident] : written.incidents()) own.incidents.push_back(incident);
  store_.keep(own);
}

void Observer::hold(const Account& account) {
  const auto verdict = current_->ledger.verdict();
  Rank lowest = 0;
  while (verdict && verdict->cause != exit_cause() && verdict->lost.contains(lowest) &&
         !verdict->left.contains(lowest))
    ++lowest;
  if (lowest >= current_->self) return;
  const auto known = std::ranges::find(held_, account.incarnation, &Account::incarnation);
  if (known != held_.end()) {
    *known = account;
  } else if (held_.size() < summary().rows().size()) {
    held_.push_back(account);
  }
}

/// The verdict follows the alarm by a moment, and one that aborts may be leaving by then.
bool Observer::await_verdict(bool has_finished, const Resign& resign) {
  const Ledger& ledger = current_->ledger;
  const Time limit = Clock::now() + patience_in(current_->roster);
  for (bool is_first = true; ledger.is_halted() && !ledger.verdict() && Clock::now() < limit;) {
    // The verdict must know that this process is leaving, or it would be in no list.
    if (std::exchange(is_first, false)) resign(/*awaits_ruling=*/true);
    std::this_thread::sleep_for(verdict_poll);
  }
  const auto verdict = ledger.verdict();
  // An alarm that has come only just now is for the one that raised it to report.
  const bool has_failed = verdict ? !has_finished || verdict->cause != exit_cause()
                                  : Clock::now() >= limit && ledger.is_halted();
  if (has_failed) {
    look_for_failure();
    // Only the first record of a generation counts.
    logbook_.record({current_->roster.generation, 0, unknown_failure}, Clock::now());
  }
  return has_failed;
}

void Observer::see_to_statistics(bool has_finished, const Resign& resign) {
  const bool has_failed = await_verdict(has_finished, resign);
  const auto verdict = current_->ledger.verdict();
  const RankSet lost = verdict ? verdict->lost : RankSet{};
  // The others have gone on without it, and theirs is the story of the job.
  if (lost.contains(current_->self) && !verdict->left.contains(current_->self)) return;
  std::unique_lock lock{mutex_};
  const Account account = account_for_writer();
  lock.unlock();
  store_.keep(account);
  resign(/*awaits_ruling=*/false);

  Edition edition{job_name(*secret_), program_invocation_short_name, current_->roster.generation,
                  has_failed};
  // A verdict also has those that are leaving, and have yet to hand in or to write.
  RankSet absent = has_failed && verdict ? lost - verdict->left : RankSet{};
  if (leave_it_to_a_lower_rank(edition, account, absent)) return;
  collect_accounts(edition, absent);

  // A slow disk must not hold up the control thread, so the file is written without the lock.
  lock.lock();
  // The writer has waited a second for the account of any that crashed, so its agent knows by now.
  if (!has_failed && current_->ledger.has_heard_of_crash() && !yet_to_report({}).empty()) {
    RankSet crashed = current_->ledger.crashed();
    if (!crashed.fits(current_->roster.size())) crashed = {};
    Failure failure =
        explain_by_launch_ranks({{Reason::lost, late_crash}, crashed}, current_->roster);
    if (failure.lost.empty()) failure.message = unnamed_crash;
    logbook_.record({edition.generation, 0, failure.message, failure.lost}, Clock::now());
    summary().add(logbook_.account(current_->own_entry()));
  }
  // A later writer may yet ask, and is told of the members in it.
  Summary finished = summary();
  // Another process may have failed the job while this one was collecting.
  edition.has_failed |= finished.incidents().contains(edition.generation);
  is_written_as_done_ = !edition.has_failed;
  lock.unlock();
  // Their holder has crashed, called exit(), or written an earlier edition.
  store_.add_to(finished);
  edition.has_failed |= finished.incidents().contains(edition.generation);
  for (const Incident& own : account.incidents) finished.insist_on(own);
  keep_failures(account, finished);
  try {
    save_stats(*stats_path_, edition, finished);
  } catch (const std::exception&) {
    current_->ledger.note_statistics_seen_to();
    throw;
  }
  current_->ledger.note_statistics_seen_to();
  os::log(os::LogLevel::info, "rank ", current_->self, " on ", current_->own_entry().host,
          " wrote the statistics to ", *stats_path_);
}

bool Observer::leave_it_to_a_lower_rank(const Edition& edition, const Account& account,
                                        RankSet& absent) {
  std::vector<Rank> silent;
  bool has_called_again = false;
  for (Rank rank = 0; rank < current_->self && !is_collected(edition); ++rank) {
    if (absent.contains(rank)) continue;
    const Handover outcome = hand_over(rank, account, patience_in(current_->roster));
    if (outcome == Handover::accepted) return true;
    if (outcome == Handover::declined && !silent.empty() &&
        !std::exchange(has_called_again, true)) {
      // It may have handed in to one of those, which is then awake.
      for (const Rank earlier : silent) {
        if (hand_over(earlier, account, second_chance) == Handover::accepted) return true;
      }
    }
    if (outcome == Handover::declined || is_collected(edition)) continue;
    silent.push_back(rank);
    absent.insert(rank);
    if (std::ssize(silent) > silent_writers_before_roll_call) {
      throw Error(concat(name_ranks(current_->roster, {rank}), " and those below do not answer"));
    }
    if (std::ssize(silent) == silent_writers_before_roll_call) call_the_roll(rank + 1, absent);
  }
  return is_collected(edition);
}

Observer::Handover Observer::hand_over(Rank writer, const Account& own, Duration patience) {
  // Its own goes after the rest, since the writer waits for that. A few may come meanwhile.
  bool is_own_in = false;
  for (std::size_t position = 0;;) {
    std::unique_lock lock{mutex_};
    has_handed_in_ = is_own_in;
    const bool is_held = position < held_.size();
    if (!is_held && is_own_in) return Handover::accepted;
    const Account account = is_held ? held_[position++] : own;
    lock.unlock();
    const Handover outcome = hand_in(writer, account, patience);
    if (outcome != Handover::accepted) {
      lock.lock();
      has_handed_in_ = false;
      return outcome;
    }
    is_own_in |= !is_held;
  }
}

Observer::Handover Observer::hand_in(Rank writer, const Account& account, Duration patience) {
  bool is_accepted = false;
  const auto on_reply = [&](std::size_t, const Reply& reply) {
    const auto* const acknowledgement = std::get_if<Acknowledgement>(&reply);
    is_accepted = acknowledgement != nullptr && acknowledgement->is_accepted;
    return true;
  };
  const Addressee to = addressee(writer);
  const Response response = canvass(*secret_, {&to, 1}, account, patience, on_reply).front();
  if (is_accepted) return Handover::accepted;
  return is_silence(response) ? Handover::unanswered : Handover::declined;
}

void Observer::call_the_roll(Rank first, RankSet& absent) {
  std::vector<Rank> ranks;
  std::vector<Addressee> addressees;
  for (Rank rank = first; rank < current_->self && ranks.size() < most_in_roll_call; ++rank) {
    if (absent.contains(rank)) continue;
    ranks.push_back(rank);
    addressees.push_back(addressee(rank));
  }
  // If the lowest answers, it is the writer and the rest do not matter.
  const std::vector<Response> responses =
      canvass(*secret_, addressees, AskReading{},
              patience_in(current_->roster) - silent_writers_before_roll_call * second_chance,
              [](std::size_t index, const Reply&) { return index > 0; });
  if (responses.empty() || responses.front() == Response::replied) return;
  for (std::size_t index = 0; index < ranks.size(); ++index) {
    if (is_silence(responses[index])) absent.insert(ranks[index]);
  }
}

std::vector<Addressee> Observer::yet_to_report(const RankSet& absent) {
  std::vector<Addressee> addressees;
  for (Rank rank = 0; rank < current_->roster.size(); ++rank) {
    if (absent.contains(rank) || summary().has_account_of(current_->roster.members[rank])) continue;
    addressees.push_back(addressee(rank));
  }
  return addressees;
}

void Observer::collect_accounts(const Edition& edition, const RankSet& absent) {
  std::unique_lock lock{mutex_};
  std::optional<Account> own = logbook_.account(current_->own_entry());
  summary().add(*own);
  for (const auto& [incarnation, account] : earlier_writers_) summary().add(account);
  const std::size_t expected = summary().reported() + yet_to_report(absent).size();
  const auto are_all_in = [&] { return summary().reported() >= expected; };
  Duration waited = 0s;
  for (std::size_t seen = 0; !are_all_in() && summary().reported() > seen;) {
    seen = summary().reported();
    account_arrived_.wait_for(lock, quiet_before_asking, are_all_in);
    waited += quiet_before_asking;
  }
  const std::size_t most_held = summary().rows().size();
  std::vector<Addressee> stragglers = yet_to_report(absent);
  lock.unlock();

  // They have been silent for that long already, but need some time to answer.
  const Duration patience =
      patience_in(current_->roster) - std::min(waited, 2 * quiet_before_asking);
  for (std::uint64_t position = 0; !stragglers.empty() && position <= most_held; ++position) {
    std::vector<Addressee> holders;
    canvass(*secret_, stragglers, AskAccount{edition.stage(), position, std::exchange(own, {})},
            patience, [&](std::size_t index, const Reply& reply) {
              const auto* const account = std::get_if<Account>(&reply);
              if (account == nullptr) return true;
              const std::scoped_lock relock{mutex_};
              summary().add(*account);
              if (account->incarnation == stragglers[index].incarnation) return true;
              store_.keep(*account, AccountStore::Origin::handed_in);
              holders.push_back(stragglers[index]);
              return true;
            });
    stragglers = std::move(holders);
  }
}

bool Observer::is_collected(const Edition& edition) {
  const std::scoped_lock lock{mutex_};
  return collected_stage_ >= edition.stage();
}

Addressee Observer::addressee(Rank rank) const {
  const Member& member = current_->roster.members[rank];
  return {member.incarnation, address_of(member, current_->own_entry())};
}

}  // namespace relay
