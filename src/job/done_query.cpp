#include "job/done_query.hpp"

#include <algorithm>
#include <utility>

namespace relay {
namespace {

constexpr Duration look_interval = 250ms;
constexpr Duration longest_interval = 2s;

}  // namespace

void DoneQuery::step(Time now) {
  Ledger& ledger = generation_.ledger;
  if (ledger.is_halted() || ledger.has_leavers()) return question_.reset();
  switchboard_.wake_by(now + look_interval);
  if (question_) {
    const std::optional<Message> answer = question_->step(now);
    if (const auto* const report = answer ? std::get_if<DoneReport>(&*answer) : nullptr)
      ledger.learn_done(conveyor_, report->done);
    if (question_->is_over()) question_.reset();
  }

  const Ledger::Progress progress = ledger.progress_of(conveyor_);
  if (!progress.has_voted || progress.awaited <= progress.done) return;
  if (std::exchange(epoch_, progress.awaited) != progress.awaited) {
    since_ = now;
    next_query_ = now + look_interval;
  }
  if (now < next_query_) return;
  next_query_ = now + std::clamp((now - since_) / 4, look_interval, longest_interval);
  if (!question_) {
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
