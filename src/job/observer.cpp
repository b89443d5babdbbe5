#include "job/observer.hpp"

#include <algorithm>
#include <cerrno>
#include <set>
#include <utility>

#include "job/messages.hpp"
#include "os/environment.hpp"
#include "os/log.hpp"
#include "stats/card.hpp"
#include "stats/pace_reading.hpp"

namespace relay {
namespace {

using namespace insight;

Failure explain_by_launch_ranks(Verdict verdict, const SharedRoster& roster) {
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

bool is_first_of_its_node(const Generation& generation) {
  return generation.shape.local_index(generation.self) == 0;
}

}  // namespace

Observer::Observer(const Attendance& attendance)
    : attendance_(attendance),
      writer_(stats_path_from_environment()),
      logbook_(writer_.has_value()) {}

void Observer::prepare() {
  // `relay run` has seen to it, and may be starting a replacement for a job that is under way.
  if (!os::text_from_environment("RELAY_RANK")) retire_earlier_stats();
}

void Observer::note_run(const Secret& secret, const Member& self) {
  try {
    if (writer_) writer_->announce(job_name(secret), self.node_key);
  } catch (const std::exception& error) {
    // If the trouble lasts, the first line meets it too, and warns.
    os::log(os::LogLevel::info, "launch rank ", self.launch_rank, ": ", error.what());
  }
}

void Observer::open(const Secret& secret, std::shared_ptr<const Generation> first) {
  enter(std::move(first));
  const Member& self = current_->own_entry();
  try {
    card_ = post_card({secret, self});
  } catch (const Error& error) {
    os::log(os::LogLevel::info, "`relay status` won't find this process: ", error.what());
  }
  if (!writer_) return;
  record_ = {.run = job_name(secret),
             .program = program_invocation_short_name,
             .launch_size = current_->roster.launch_size,
             .self = {self.incarnation, self.launch_rank, current_->roster.generation},
             .node_key = self.node_key,
             .host = self.host,
             .joined = in_microseconds(std::chrono::system_clock::now().time_since_epoch())};
  write_record();
}

void Observer::enter(std::shared_ptr<const Generation> next) {
  announce(*next);
  if (writer_) note_newcomers(next->roster);
  const std::scoped_lock lock{mutex_};
  if (current_) record_failure(Clock::now());
  current_ = std::move(next);
}

void Observer::watch_connections(std::vector<std::pair<Rank, os::SocketGauge>> connections) {
  const std::scoped_lock lock{mutex_};
  // A connection may have served an earlier link, when its peer had another rank.
  std::set<std::uint64_t> cookies;
  for (const auto& [peer, gauge] : connections) cookies.insert(gauge.cookie());
  std::ranges::copy_if(connections_, std::back_inserter(connections), [&](const auto& entry) {
    return !cookies.contains(entry.second.cookie()) && entry.second.is_open();
  });
  connections_ = std::move(connections);
}

bool Observer::has_unanswered_connection() {
  const std::scoped_lock lock{mutex_};
  return std::ranges::any_of(connections_,
                             [](const auto& entry) { return entry.second.is_unanswered(); });
}

void Observer::look_for_failure() {
  const std::scoped_lock lock{mutex_};
  record_failure(Clock::now());
}

void Observer::close(bool has_finished) {
  card_.close();
  if (!writer_ || !current_) return;
  const std::scoped_lock lock{mutex_};
  const Time now = Clock::now();
  const int generation = current_->roster.generation;
  record_failure(now, /*overlooks_exits=*/has_finished);
  // One that aborts is often gone before the verdict. Only a generation's first record counts.
  if (const std::optional<Cause> alarm = current_->ledger.alarm()) {
    const std::string who = name_ranks(current_->roster, {current_->self});
    logbook_.record({generation, 0, concat(who, " raised the alarm: ", alarm->detail)}, now);
  }
  record_.figures = {generation, has_finished, newcomers_, logbook_.account()};
}

void Observer::write_figures() {
  if (record_.figures) write_record();
  writer_.reset();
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
  if (std::holds_alternative<AskRoster>(question)) return current_->roster.to_roster();
  Reading reading = read(now);
  reading.progress = logbook_.progress().read(now);
  reading.resident_bytes = os::resident_bytes();
  return reading;
}

std::optional<Pace> Observer::take_pace(Time now) {
  const std::scoped_lock lock{mutex_};
  if (!current_) return std::nullopt;
  stolen_.update();
  const std::optional<Reading> before = std::exchange(last_for_pace_, read(now));
  if (!before || current_->ledger.is_halted()) return std::nullopt;
  Pace pace = pace_between(*before, *last_for_pace_, current_->roster, current_->self);
  return pace.processes > 0 ? std::optional{std::move(pace)} : std::nullopt;
}

Reading Observer::read(Time now) {
  Reading reading = logbook_.reading(current_->roster.generation, now);
  reading.away =
      in_microseconds(now - std::min(now, attendance_.last_call.load(std::memory_order_relaxed)));
  reading.processor_time = in_microseconds(os::processor_time());
  reading.denied = in_microseconds(denied_.look() + stopped_ + stolen_.so_far());
  reading.detours = detours_;
  for (const auto& [peer, gauge] : connections_) {
    if (const auto time = gauge.time_in_transit())
      reading.transits.push_back(
          {gauge.cookie(), peer, in_microseconds(*time), gauge.bytes_carried()});
  }
  return reading;
}

void Observer::record_failure(Time now, bool overlooks_exits) {
  const auto verdict = current_->ledger.verdict();
  if (!verdict || (overlooks_exits && verdict->cause == exit_cause())) return;
  Failure failure = explain_by_launch_ranks(*verdict, current_->roster);
  logbook_.record(
      {current_->roster.generation, 0, std::move(failure.message), std::move(failure.lost)}, now);
}

void Observer::note_newcomers(const SharedRoster& roster) {
  if (roster.generation == 0) return;
  for (Rank rank = 0; rank < roster.size(); ++rank) {
    const Member& member = roster.members[rank];
    if (roster.previous_ranks[rank] == Roster::newcomer)
      newcomers_.push_back({member.incarnation, member.launch_rank, roster.generation});
  }
}

void Observer::write_record() {
  const Rank rank = record_.self.launch_rank;
  try {
    writer_->write(record_);
    if (record_.figures && current_->self == 0) {
      os::log(os::LogLevel::info, "rank ", rank, " on ", record_.host, " wrote its statistics to ",
              writer_->path(), ", as run ", record_.run);
    }
  } catch (const std::exception& error) {
    // A bad path is the same for all of a node, so one speaks for them. A later mishap may not be.
    const bool is_news = !std::exchange(has_failed_to_write_, true) && record_.figures;
    if (!is_news && !is_first_of_its_node(*current_)) return;
    os::log(os::LogLevel::warn, record_.figures ? "no statistics" : "no statistics yet",
            " from rank ", rank, " on ", record_.host, ": ", error.what());
  }
}

}  // namespace relay
