// The kinds of phase of the C client. Those that convey.h can't express are left out for it.
#include <csignal>
#include <thread>

#include "round.hpp"

namespace audit::soak {
namespace {

constexpr Word longest_flood_ns = 2'000'000'000;
/// Longer than hosts' clocks differ, so that an early `done` shows on any host.
constexpr std::chrono::milliseconds straggle{400};

Word draw(const Round& round, Word purpose, Word choices) {
  return mix(round.key, purpose) % choices;
}

Word draw_lane(const Round& round) {
  return draw(round, 10, 2);
}

/// Rank 0 as often as all others together, since a design is most likely to lean on it.
bool is_singled_out(const Round& round) {
  return Word(round.job.rank) == draw(round, 11, 2) * draw(round, 12, round.job.size());
}

Plan draw_plan(const Round& round, Word lane, Word hot_percent = 0) {
  Plan plan{mix(round.key, lane)};
  std::mt19937_64 random{plan.key};
  const std::array<std::size_t, 8> sizes{
      1, 4, 8, 16, 24, 32, max_fixed_bytes, 1 + random() % max_fixed_bytes};
  const bool is_sized = lane == elastic_lane && random() % 4 != 0;
  plan.item_bytes = is_sized ? any_size : sizes[random() % sizes.size()];
  // What one target must take does not grow with the job.
  const Word cost = is_sized ? 400 : plan.item_bytes + 32;
  const Word budget = hot_percent > 0 ? 40'000'000 / round.job.size() : 2'000'000;
  const std::array<Word, 5> amounts{0, 3, 30, budget / cost / 10, budget / cost};
  plan.items = mix(plan.key, round.job.rank) % (amounts[random() % amounts.size()] + 1);
  plan.hot_rank = static_cast<int>(random() % round.job.size());
  plan.hot_percent = hot_percent;
  return plan;
}

void finish(Exchange& exchange) {
  while (exchange.is_working()) exchange.turn();
}

template <Word hot_percent>
void plain(Round& round) {
  const Word lane = draw_lane(round);
  finish(round.begin(lane, draw_plan(round, lane, hot_percent)));
}

template <Word hot_percent>
void flood(Round& round) {
  const Word lane = draw_lane(round);
  Plan plan = draw_plan(round, lane, hot_percent);
  // Full buffers of smaller items take a hot target minutes to check.
  if (plan.item_bytes != any_size) plan.item_bytes = std::max<std::size_t>(plan.item_bytes, 32);
  plan.flood_until_ns = now_ns() + mix(round.key, round.job.rank) % longest_flood_ns;
  finish(round.begin(lane, plan));
}

/// P8: each sends a lone item to the next, and nobody closes until it has its own.
void greetings(Round& round) {
  const Word lane = draw_lane(round);
  Plan plan = draw_plan(round, lane);
  plan.items = 0;
  Exchange& exchange = round.begin(lane, plan);
  const int size = round.job.size();
  const int stride = static_cast<int>(draw(round, 13, size));
  while (exchange.is_working() && !exchange.push_to((round.job.rank + stride) % size)) {
    exchange.turn(false);
  }
  const int greeter = (round.job.rank + size - stride) % size;
  while (exchange.is_working()) exchange.turn(exchange.pulled_from(greeter) > 0);
}

/// The loop of docs/reference.md: a request is put back while its reply is refused.
void requests_and_replies(Round& round) {
  const Word lane = draw_lane(round);
  Plan asking = draw_plan(round, lane, 10);
  asking.items /= 8;
  Plan answering = draw_plan(round, 1 - lane);
  answering.items = 0;
  Exchange& requests = round.begin(lane, asking);
  Exchange& replies = round.begin(1 - lane, answering);
  while (requests.is_working() || replies.is_working()) {
    requests.turn(true, &replies);
    replies.turn(!requests.is_working());
  }
}

/// P7: the first conveyor must finish even while some processes neglect the second.
void two_conveyors(Round& round) {
  const Word lane = draw_lane(round);
  Exchange& first = round.begin(lane, draw_plan(round, lane, 30));
  Exchange& second = round.begin(1 - lane, draw_plan(round, 1 - lane));
  const bool neglects = mix(round.key, round.job.rank) % 4 == 0;
  while (first.is_working()) {
    first.turn();
    if (!neglects) second.turn();
  }
  finish(second);
}

/// P3: one process is slow to begin, to take its items and to reset. Nobody may run ahead of it.
void straggler(Round& round) {
  const auto dawdle = [&] { std::this_thread::sleep_for(straggle * is_singled_out(round)); };
  const Word lane = draw_lane(round);
  dawdle();
  Exchange& exchange = round.begin(lane, draw_plan(round, lane));
  exchange.turn();
  dawdle();
  finish(exchange);
  dawdle();
}

/// P6: one process dies the moment it hears `done`, which it may be the first to know.
void death_at_done(Round& round) {
  Exchange& exchange = round.begin(fixed_lane, draw_plan(round, fixed_lane));
  finish(exchange);
  if (!is_singled_out(round) || exchange.status() != relay::Status::done) return;
  round.abandon();
  round.diary.note("dying");
  std::raise(SIGKILL);
}

/// One process leaves in good order, and the next epoch must name it.
void departure(Round& round) {
  plain<0>(round);
  if (is_singled_out(round)) throw Round::Departure{};
}

void chain(Round& round) {
  const Word lane = draw_lane(round);
  Plan plan = draw_plan(round, lane);
  plan.items = round.job.rank == plan.hot_rank ? 1 : 0;
  plan.caused_items = 1 + draw(round, 15, 300);
  finish(round.begin(lane, plan));
}

/// All go on without a close, so the failure that one of them causes is the only way out.
template <typename Provoke>
void fail_on_purpose(Round& round, const std::string& reason, Provoke provoke) {
  round.diary.note("provoking " + reason);
  const Word lane = draw_lane(round);
  Exchange& exchange = round.begin(lane, draw_plan(round, lane));
  exchange.turn(false);
  if (is_singled_out(round)) provoke(lane);
  while (exchange.is_working()) exchange.turn(false);
}

void abort_job(Round& round) {
  fail_on_purpose(round, "aborted", [&](Word) { relay_job_abort(round.handle, "on purpose"); });
}

void give_up(Round& round) {
  fail_on_purpose(round, "misuse", [&](Word lane) {
    round.diary.note("giving-up");
    round.lanes[lane].reset();
    throw Round::CutShort{};
  });
}

/// Not on the elastic conveyor, where sizes may differ and it is the pull that reports misuse.
void differ_in_size(Round& round) {
  if (round.job.size() == 1) return plain<0>(round);
  round.diary.note("provoking misuse");
  const Plan plan{round.key, is_singled_out(round) ? 8U : 16U, 100};
  Exchange& exchange = round.begin(fixed_lane, plan);
  finish(exchange);
  if (exchange.status() == relay::Status::done) round.diary.complain("states", "two sizes passed");
}

struct Kind {
  void (*run)(Round&);
  Word weight;
  bool needs_relay_h = false;
};

constexpr Kind kinds[] = {
    {plain<0>, 40},
    {plain<30>, 24},
    {plain<100>, 12},
    {flood<0>, 16},
    {flood<30>, 12},
    {greetings, 12},
    {two_conveyors, 16},
    {requests_and_replies, 24},
    {straggler, 8},
    {death_at_done, 1},
    {departure, 1},
    {chain, 16, true},
    {abort_job, 1, true},
    {give_up, 1, true},
    {differ_in_size, 1, true},
};

struct Flaw {
  Word booked;
  std::vector<Word> pushed;  ///< Positions in the stream.
};

/// By round: dropped, repeated, reordered and altered.
const std::array<Flaw, 4> flaws{{{2, {0}}, {1, {0, 0}}, {2, {1, 0}}, {2, {0, 9999}}}};

}  // namespace

void run_drawn_phase(Round& round) {
  const bool is_convey = round.lanes[fixed_lane]->has_barriers();
  std::vector<const Kind*> lots;
  for (const Kind& kind : kinds) {
    if (!is_convey || !kind.needs_relay_h) lots.insert(lots.end(), kind.weight, &kind);
  }
  lots[round.key % lots.size()]->run(round);
}

bool run_planted_phase(Round& round) {
  if (round.job.generation > 0 || round.number > flaws.size()) return false;
  Exchange& exchange = round.begin(round.number % 2, Plan{round.key});
  if (round.job.rank == 0) {
    const Flaw& flaw = flaws.at(round.number - 1);
    const int target = round.job.size() - 1;
    exchange.book(target, flaw.booked);
    for (const Word position : flaw.pushed) {
      while (exchange.is_working() && !exchange.push_unbooked(target, position)) {
        exchange.turn(false);
      }
    }
  }
  finish(exchange);
  return true;
}

Word announce(Round& round, Word number) {
  Exchange& exchange = round.begin(fixed_lane, Plan{round.key});
  const Word items = round.job.rank == 0 ? number * round.job.size() : 0;
  for (Word item = 0; item < items; ++item) {
    const auto target = static_cast<int>(item % round.job.size());
    while (exchange.is_working() && !exchange.push_to(target)) exchange.turn(false);
  }
  finish(exchange);
  return exchange.pulled_from(0);
}

}  // namespace audit::soak
