#include "job/done_query.hpp"

#include <algorithm>
#include <utility>

namespace relay {
namespace {

constexpr Duration shortest_interval_after_trouble = 250ms;
/// A path may drop only packets with data, and then the child's end of the link sees no trouble.
constexpr Duration shortest_interval_otherwise = 2s;
constexpr int most_growth = 8;

}  // namespace

void DoneQuery::step(Time now) {
  Ledger& ledger = generation_.ledger;
  if (ledger.is_halted() || ledger.has_leavers()) return question_.reset();
  const Duration interval =
      has_had_trouble_ ? shortest_interval_after_trouble : shortest_interval_otherwise;
  switchboard_.wake_by(now + interval);
  if (question_) {
    const std::optional<Message> answer = question_->step(now);
    if (const auto* const report = answer ? std::get_if<DoneReport>(&*answer) : nullptr)
      ledger.learn_done(conveyor_, report->done);
    if (question_->is_over()) question_.reset();
  }

  const Ledger::Progress progress = ledger.progress_of(conveyor_);
  if (!progress.has_voted || progress.awaited <= progress.done) return;
  if (std::exchange(epoch_, progress.awaited) != progress.awaited) since_ = asked_at_ = now;
  if (now < asked_at_ + std::clamp((asked_at_ - since_) / 4, interval, most_growth * interval))
    return;
  asked_at_ = now;
  if (has_had_trouble_ && !question_) {
    question_.emplace(switchboard_, generation_, parent_, AskDone{generation_.roster.id, conveyor_},
                      now);
  } else if (!std::exchange(awaits_queue_state_, true)) {
    for_agent_.emplace_back(QueueQuery{parent_});
  }
}

void DoneQuery::hear(const QueueState& state) {
  if (state.rank != parent_) return;
  awaits_queue_state_ = false;
  if (conveyor_ < state.done.size())
    generation_.ledger.learn_done(conveyor_, state.done[conveyor_]);
}

}  // namespace relay
