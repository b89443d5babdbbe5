#include "pretend_job.hpp"

#include <fmt/format.h>

#include <cstdlib>
#include <sstream>
#include <thread>

#include "check/check.hpp"
#include "system_error.hpp"

namespace chaos {
namespace {

/// So that steps that follow each other have different times, to the fault log's precision too.
void let_time_pass() {
  std::this_thread::sleep_for(std::chrono::microseconds{100});
}

}  // namespace

Lineup PretendJob::lineup_of(int generation, const Ranks& launch_ranks) const {
  Lineup lineup{.generation = generation};
  for (const Rank rank : launch_ranks) {
    lineup.launch_ranks.push_back(rank);
    lineup.previous_ranks.push_back(generation == 0 ? Lineup::newcomer : rank);
    lineup.nodes.push_back(nodes_[rank]);
    lineup.hosts.push_back(fmt::format("host{}", rank));
  }
  return lineup;
}

PretendJob::PretendJob(std::vector<int> nodes) : nodes_(std::move(nodes)) {
  std::string pattern = std::filesystem::temp_directory_path() / "relay-pretend-XXXXXX";
  if (::mkdtemp(pattern.data()) == nullptr) throw_system_error("create " + pattern);
  directory_ = pattern;
  for (Rank rank = 0; rank < size; ++rank) {
    start(rank);
    recorders_.back().note_joined(lineup_of(0, {0, 1, 2, 3}), rank);
    recorders_.back().begin_epoch();
  }
}

PretendJob::~PretendJob() {
  std::filesystem::remove_all(directory_);
}

Recorder& PretendJob::operator[](Rank launch_rank) {
  return *latest_.at(launch_rank);
}

void PretendJob::start(Rank launch_rank, int launcher_pid) {
  latest_[launch_rank] = &recorders_.emplace_back(
      directory_,
      Identity{.launch_rank = launch_rank, .launcher_pid = launcher_pid, .timeout = timeout});
}

Item PretendJob::push(Rank sender, Rank target) {
  const Item item = (*this)[sender].next_item(target, /*is_final=*/false);
  (*this)[sender].note_pushed(target);
  return item;
}

void PretendJob::advance(const Ranks& ranks) {
  let_time_pass();
  for (const Rank rank : ranks) (*this)[rank].note_advancing(/*is_closed=*/true, now());
}

void PretendJob::tell_done(const Ranks& ranks) {
  let_time_pass();
  for (const Rank rank : ranks) (*this)[rank].note_done();
}

void PretendJob::tell_failed(const Ranks& ranks, const Ranks& lost, relay::Reason reason) {
  let_time_pass();
  for (const Rank rank : ranks) (*this)[rank].note_failure({reason, {lost.begin(), lost.end()}});
}

void PretendJob::regroup(const Ranks& survivors, int generation) {
  enter(survivors, generation, {survivors.begin(), survivors.end()});
  advance(survivors);
  tell_done(survivors);
}

void PretendJob::regroup_by_an_interim(const Ranks& survivors) {
  enter_with_seats(survivors);
  tell_failed(survivors, Ranks{0, 1, 2, 3} - survivors);
  regroup(survivors, 2);
}

void PretendJob::enter_with_seats(const Ranks& survivors) {
  let_time_pass();
  for (const Rank rank : survivors) {
    (*this)[rank].note_joined(lineup_of(1, {0, 1, 2, 3}), rank);
    (*this)[rank].begin_epoch();
  }
}

void PretendJob::start_replacement(Rank launch_rank) {
  let_time_pass();
  const Recorder recorder{directory_, Identity{.launch_rank = launch_rank, .timeout = timeout}};
}

void PretendJob::replace_all_but_rank_0(bool does_last_join_a_rival) {
  log_fault("kill 1-3");
  tell_failed({0}, {1, 2, 3});
  Lineup lineup = lineup_of(1, {0, 1, 2, 3});
  lineup.previous_ranks = {0, Lineup::newcomer, Lineup::newcomer, Lineup::newcomer};
  for (Rank rank = 0; rank < size; ++rank) {
    let_time_pass();
    if (rank > 0) {
      start(rank);
    }
    if (does_last_join_a_rival && rank == size - 1) {
      Lineup rival = lineup_of(1, {0, rank});
      rival.previous_ranks.back() = Lineup::newcomer;
      (*this)[rank].note_joined(rival, 1);
    } else {
      (*this)[rank].note_joined(lineup, rank);
    }
    (*this)[rank].begin_epoch();
  }
}

void PretendJob::enter(const Ranks& launch_ranks, int generation,
                       std::vector<Rank> previous_ranks) {
  let_time_pass();
  Lineup lineup = lineup_of(generation, launch_ranks);
  lineup.previous_ranks = std::move(previous_ranks);
  Rank new_rank = 0;
  for (const Rank rank : launch_ranks) {
    (*this)[rank].note_joined(lineup, new_rank++);
    (*this)[rank].begin_epoch();
  }
}

void PretendJob::lose_record(Rank launch_rank) {
  for (const std::filesystem::path& path : find_records(directory_)) {
    if (read_events(path).value().launch_rank == launch_rank) std::filesystem::remove(path);
  }
}

void PretendJob::log_fault(const std::string& text, Seconds age) {
  let_time_pass();
  fault_log_ += fmt::format("{:.6f} {}\n", now() - age, text);
}

Report PretendJob::check_after_leaving(const Ranks& ranks, Seconds clock_skew) {
  let_time_pass();
  for (const Rank rank : ranks) (*this)[rank].note_leaving();
  std::istringstream fault_log{fault_log_};
  return check(History{read_records({directory_}), fault_log, clock_skew});
}

}  // namespace chaos
