#include "post.hpp"

#include <fmt/ranges.h>

namespace relay::sim {

DeliveryChecker& Post::checker_of(EpochId epoch) const {
  const std::uint64_t key = scramble(cohort.roster.id + epoch.conveyor) + epoch.epoch;
  return cohort.deliveries.try_emplace(epoch, stage, key, cohort.roster.size()).first->second;
}

bool Post::has_voted(EpochId epoch) const {
  const LedgerMemory::Row& row = ledger_memory.row(epoch.conveyor);
  return std::max<Epoch>(row.voted, row.done) >= epoch.epoch;
}

void Post::record_outcome(EpochId epoch, Status status, Time begun_at) const {
  const bool is_done = status == Status::done;
  record().outcomes[epoch] = {status, begun_at, stage.now()};
  if (!is_done) record().verdict = ledger.verdict().value();
  if (stage.is_traced) {
    stage.trace("process {} (rank {}): epoch {} of conveyor {} {} {}", body.id, rank, epoch.epoch,
                epoch.conveyor, is_done ? "done" : to_string(record().verdict->cause.reason),
                is_done ? std::vector<Rank>{} : record().verdict->lost.ranks());
  }
  if (is_done) checker_of(epoch).note_done(rank);
  stage.on_moment(is_done ? Moment::done : Moment::failed, body.id);
}

}  // namespace relay::sim
