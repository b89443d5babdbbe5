#include "job/wait_tracer.hpp"

#include <algorithm>
#include <chrono>

#include "os/sweep.hpp"

namespace relay {
namespace {

using Microseconds = std::chrono::microseconds;

constexpr Duration shortest_interval = 1ms;
/// The request, the grant and the first cells may each take three hops, and a check leaves time for
/// little more than one.
constexpr int checks_for_an_answer = 9;
/// They take over a second, in which a member that runs its handlers has long opened it.
constexpr int most_walks_into_a_circle = 14;

}  // namespace

QueueReport WaitTracer::answer(const AskQueue& ask, Time now) {
  const auto is_recent = [&](Time time) {
    return std::cmp_less_equal((now - time) / Microseconds{1}, ask.walk_microseconds);
  };
  const auto [survey, taken_at] = generation_.wait_board.survey();
  if (!survey || !is_recent(taken_at)) {
    generation_.wait_board.ask_for_survey();
    doorbell_.ring();
    return {};
  }
  const auto opening = closed_at_.find(ask.origin);
  return follow(*survey, ask, opening != closed_at_.end() && is_recent(opening->second));
}

QueueReport WaitTracer::follow(const QueueSurvey& survey, const AskQueue& ask,
                               bool has_opened_circle) {
  QueueReport report;
  std::map<QueueId, std::size_t> steps;
  std::size_t last_at_origin = 0;
  QueueId queue = ask.queue;
  while (steps.emplace(queue, steps.size() + 1).second) {
    const auto entry = survey.find(queue);
    const QueueWait wait = entry == survey.end() ? QueueWait{.items_taken = 0} : entry->second;
    if (queue == QueueId{generation_.self, ask.origin}) last_at_origin = steps.size();
    report.has_origin = last_at_origin > 0;
    if (wait.is_precaution && wait.next)
      report.precautions.push_back(std::uint64_t{queue.conveyor} << 32 | wait.next->conveyor);
    if (wait.is_precaution && ask.lifts_precautions) {
      generation_.wait_board.lift_precaution(queue.conveyor);
      doorbell_.ring();
      return {.wait = QueueWait{}};
    }
    // The first to find a circle opens it, and the others would each have to wait for a new one.
    if (wait.items_taken && has_opened_circle) {
      report.is_in_circle = report.has_origin = true;
      return report;
    }
    if (!wait.next || wait.next->rank != generation_.self) {
      report.wait = wait;
      return report;
    }
    queue = *wait.next;
  }
  report.is_in_circle = true;
  report.has_origin = last_at_origin >= steps.at(queue);
  return report;
}

void WaitTracer::step(Time now) {
  for (WaitBoard::Standstill& standstill : generation_.wait_board.take_standstills())
    traces_.push_back({.standstill = std::move(standstill), .began = now});
  if (generation_.ledger.is_halted()) return traces_.clear();
  sweep(traces_, [&](Trace& trace) {
    const auto is_circle = trace.standstill.is_circle.lock();
    if (!is_circle) return true;
    if (!walk(trace, now)) return false;
    if (trace.should_lift()) {
      trace = {.standstill = trace.standstill, .began = now, .lifts_precautions = true};
      switchboard_.wake_by(now);
      return false;
    }
    *is_circle = true;
    doorbell_.ring();
    return true;
  });
}

bool WaitTracer::walk(Trace& trace, Time now) {
  if (!trace.inquiry && now >= trace.walk_start) {
    trace.trail.clear();
    trace.last_at_origin = 0;
    trace.precautions.clear();
    trace.walk_start = now;
    trace.have_all_run = trace.presence_ticket && presence_.is_confirmed(*trace.presence_ticket);
    move_on(trace, {generation_.self, trace.standstill.conveyor}, now);
  }
  while (trace.inquiry) {
    const AskQueue ask{generation_.roster.id, trace.queue,
                       static_cast<std::uint64_t>((now - trace.walk_start) / Microseconds{1}),
                       trace.lifts_precautions, trace.standstill.conveyor};
    const auto report = trace.inquiry->pursue(
        switchboard_, generation_, ask, [&] { return answer(ask, now); }, now);
    if (!report) return false;
    trace.precautions.insert(report->precautions.begin(), report->precautions.end());
    if (report->has_origin) trace.last_at_origin = trace.trail.size();
    if (report->is_in_circle) return report->has_origin || end_at_others_circle(trace, now);
    if (!report->wait) return false;
    const std::optional<QueueId>& next = report->wait->next;
    if (!next || next->rank < 0 || next->rank >= generation_.roster.size())
      return end_walk(trace, *report->wait, now);
    if (trace.trail.contains(*next)) return close_trail(trace, *next, now);
    move_on(trace, *next, now);
  }
  switchboard_.wake_by(trace.walk_start);
  return false;
}

void WaitTracer::move_on(Trace& trace, const QueueId& queue, Time now) {
  trace.queue = queue;
  trace.inquiry.emplace(queue.rank, shortest_interval, longest_interval(), now);
  trace.trail.emplace(queue, trace.trail.size() + 1);
}

bool WaitTracer::close_trail(Trace& trace, const QueueId& repeated, Time now) {
  if (trace.last_at_origin < trace.trail.at(repeated)) return end_at_others_circle(trace, now);
  if (trace.precautions.empty()) closed_at_[trace.standstill.conveyor] = now;
  return true;
}

/// Its members open it, unless their programs wait outside the phase, perhaps for this one.
bool WaitTracer::end_at_others_circle(Trace& trace, Time now) {
  const int walks = trace.walks_into_a_circle + 1;
  end_walk(trace, {}, now);
  trace.walks_into_a_circle = walks;
  return walks >= most_walks_into_a_circle;
}

bool WaitTracer::end_walk(Trace& trace, const QueueWait& last, Time now) {
  std::optional<DeadEnd> dead_end;
  if (last.items_taken) dead_end = {trace.queue, *last.items_taken};
  if (std::exchange(trace.dead_end, dead_end) != dead_end || !dead_end) {
    trace.presence_ticket.reset();
    trace.checks_left = last.may_end_soon ? checks_for_an_answer : 1;
  } else if (trace.have_all_run && --trace.checks_left == 0) {
    return true;
  } else if (trace.have_all_run || !trace.presence_ticket) {
    trace.presence_ticket = presence_.ask(now);
  }
  trace.inquiry.reset();
  trace.lifts_precautions = false;
  trace.walks_into_a_circle = 0;
  trace.walk_start = now + std::clamp(now - trace.began, shortest_interval, longest_interval());
  switchboard_.wake_by(trace.walk_start);
  return false;
}

/// The trails of all may end at one process.
Duration WaitTracer::longest_interval() const {
  return 250ms + generation_.roster.size() * 2ms;
}

}  // namespace relay
