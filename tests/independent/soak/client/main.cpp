// The soak's client. It runs phase after phase until its time is up, regroups after each failure,
// and records what it pushed, got and was told.
#include <fmt/format.h>

#include <CLI/CLI.hpp>

#include "relay/conveyor.hpp"
#include "round.hpp"
#include "settings.hpp"

namespace audit::soak {
namespace {

constexpr Word rounds_between_votes = 5;

/// Clocks differ, so rank 0 tells all whether the time is up. Returns what this process heard.
bool vote(Round& round, relay::Conveyor<bool>& ballots, bool is_time_up) {
  const Ledger ledger = round.open_ledger(0);
  const relay::Rank voters = round.job.rank() == 0 ? round.job.size() : 0;
  relay::Rank next = 0;
  bool heard = false;
  relay::Status status = relay::Status::working;
  ballots.begin();
  while (status == relay::Status::working) {
    while (next < voters && ballots.push(next, is_time_up)) ++ledger.accepted[next++];
    while (const auto ballot = ballots.pull()) {
      heard = ballot->item;
      ++ledger.delivered[ballot->from];
      ledger.head->last_delivery_ns = now_ns();
    }
    status = ballots.advance(next == voters);
  }
  ledger.head->ended_ns = now_ns();
  ledger.head->status = static_cast<Word>(status);
  return heard;
}

/// One process's life in one generation. Returns whether to regroup.
bool run_generation(relay::Job& job, const Settings& settings, Diary& diary) {
  diary.note_membership(job);
  relay::Conveyor<bool> ballots{job};
  Round round{
      job,
      diary,
      {relay::ByteConveyor{job, {}, max_item_bytes}, relay::ByteConveyor{job, {}, max_item_bytes}}};
  for (round.number = 1;; ++round.number) {
    round.key = mix(mix(settings.seed, job.generation()), round.number);
    bool is_time_up = false;
    if (round.number % rounds_between_votes == 0) {
      is_time_up = vote(round, ballots, diary.unix_time() > settings.until);
    } else if (!settings.plants || !run_planted_phase(round)) {
      run_drawn_phase(round);
    }
    if (!diary.close_ledgers(job)) break;
    if (is_time_up) return false;
  }
  if (const auto failure = job.failure()) {
    diary.note_failure(*failure);
  } else {
    diary.complain("states", "an epoch failed, but the job has not");
  }
  return true;
}

int run(const Settings& settings) {
  Diary diary{settings.record, settings.processes_per_host};
  diary.note(fmt::format("started {}", relay::Job::rank_from_launcher().value_or(0)));
  try {
    auto job = relay::Job::join();
    while (run_generation(job, settings, diary)) job = job.regroup();
    diary.note("leaving");
  } catch (const relay::NotAdmitted& error) {
    diary.note(fmt::format("unadmitted {}", error.what()));
    return 0;
  } catch (const relay::RegroupRefused& error) {
    diary.note(fmt::format("refused {}", error.what()));
    return 3;
  } catch (const std::exception& error) {
    diary.note(fmt::format("error {}", error.what()));
    return 4;
  }
  return 0;
}

}  // namespace
}  // namespace audit::soak

int main(int argc, char** argv) {
  audit::soak::Settings settings;
  CLI::App app{"The client of tests/independent/soak/host.py"};
  add_options(app, settings);
  CLI11_PARSE(app, argc, argv);
  return audit::soak::run(settings);
}
