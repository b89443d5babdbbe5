// Opens and closes the epochs of a round, and their ledgers.
#include "round.hpp"

namespace audit::soak {
namespace {

/// What is added to a lane's number for the accounts of its barriers.
constexpr Word begin_lanes = 2;
constexpr Word reset_lanes = 4;

Roster read_roster(const relay_job* handle, Diary& diary) {
  Roster job;
  job.generation = relay_job_generation(handle);
  job.rank = relay_job_rank(handle);
  for (int rank = 0; rank < relay_job_size(handle); ++rank) {
    job.launch_ranks.push_back(relay_job_launch_rank(handle, rank));
    job.previous_ranks.emplace_back();
    int previous = -1;
    if (relay_job_previous_rank(handle, rank, &previous) != 1) continue;
    job.previous_ranks.back() = previous;
    int successor = -1;
    if (relay_job_rank_of_previous(handle, previous, &successor) != 1 || successor != rank) {
      diary.complain("regroup", "rank_of_previous does not undo previous_rank");
    }
  }
  return job;
}

}  // namespace

Round::Round(relay_job* job_handle, Diary& record)
    : handle(job_handle), diary(record), job(read_roster(handle, diary)) {}

Ledger Round::open_ledger(Word lane) {
  const Ledger ledger = diary.open_ledger({Word(job.size()), Word(job.generation), number, lane});
  open_heads_.push_back(ledger.head);
  return ledger;
}

bool Round::close_ledgers() {
  open_heads_.clear();
  return diary.close_ledgers(job);
}

/// It is booked as an epoch whose last delivery is the call, so nobody may pass before all came.
template <typename Call>
bool Round::pass_barrier(Word lane, Call call) {
  if (!lanes[fixed_lane]->has_barriers()) return call();
  LedgerHead& head = *open_ledger(lane).head;
  head.last_delivery_ns = now_ns();
  const bool has_passed = call();
  head.status = static_cast<Word>(has_passed ? relay::Status::done : relay::Status::failed);
  head.ended_ns = now_ns();
  return has_passed;
}

Exchange& Round::begin(Word lane, const Plan& plan) {
  const auto ending =
      plan.caused_items > 0 ? relay::Ending::when_quiet : relay::Ending::when_closed;
  if (!pass_barrier(begin_lanes + lane,
                    [&] { return lanes[lane]->begin(plan.item_bytes, ending); })) {
    throw CutShort{};
  }
  return exchanges_[lane].emplace(*lanes[lane], plan, job, open_ledger(lane), diary);
}

bool Round::end() {
  // These go down first, so that one who dies in a barrier has left its accounts.
  bool all_done = close_ledgers();
  for (const Word lane : {fixed_lane, elastic_lane}) {
    if (all_done && exchanges_[lane]) {
      all_done = pass_barrier(reset_lanes + lane, [&] { return lanes[lane]->reset(); });
    }
    exchanges_[lane].reset();
  }
  close_ledgers();
  return all_done;
}

void Round::abandon(Word failed_ns) {
  for (LedgerHead* head : open_heads_) {
    if (head->status == static_cast<Word>(relay::Status::working)) head->ended_ns = failed_ns;
  }
  close_ledgers();
}

}  // namespace audit::soak
