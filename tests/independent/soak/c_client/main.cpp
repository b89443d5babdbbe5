// The soak's client for relay.h and convey.h. It does what ../client/main.cpp does, but reaches the
// library only through those headers. Of the C++ headers it borrows names for the record.
#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <map>
#include <thread>

#include "../client/settings.hpp"
#include "convey.h"
#include "last_words.hpp"

namespace audit::soak {
namespace {

constexpr Word rounds_between_votes = 5;

enum class Interface { relay_h, convey_h, convey_h_fatal };

struct InterfaceSettings : Settings {
  Interface interface = Interface::relay_h;
};

const std::map<relay_reason, relay::Reason> reasons{
    {RELAY_REASON_EXCLUDED, relay::Reason::excluded},
    {RELAY_REASON_MISUSE, relay::Reason::misuse},
    {RELAY_REASON_ABORTED, relay::Reason::aborted},
    {RELAY_REASON_OVERFLOW, relay::Reason::overflow},
    {RELAY_REASON_LOST, relay::Reason::lost},
    {RELAY_REASON_REGROUPING, relay::Reason::regrouping},
    {RELAY_REASON_BROKEN_LINK, relay::Reason::broken_link},
};

relay::Failure copy_of(const relay_failure& failure) {
  return {reasons.at(failure.reason),
          {failure.lost, failure.lost + failure.lost_count},
          failure.message};
}

/// One that gave up an epoch has no advance to wait in.
relay_failure await_failure(relay_job* job) {
  relay_failure failure{};
  while (relay_job_failure(job, &failure) != 1) {
    std::this_thread::sleep_for(std::chrono::milliseconds{10});
  }
  return failure;
}

void make_lanes(Round& round, const InterfaceSettings& settings) {
  for (const Word lane : {fixed_lane, elastic_lane}) {
    const Word key = mix(mix(settings.seed, round.job.generation), lane);
    const bool survives = settings.interface == Interface::convey_h;
    round.lanes[lane] = settings.interface == Interface::relay_h
                            ? make_relay_lane(round.handle, lane == elastic_lane, key, round.diary)
                            : make_convey_lane(survives, lane == elastic_lane, key, round.diary);
  }
}

/// Clocks differ, so rank 0 says when the time is up, with a zero. Any other number salts the keys,
/// so that a job that starts afresh does not repeat the last one. Returns whether the job failed.
bool run_rounds(Round& round, const InterfaceSettings& settings) {
  Word generation_key = mix(settings.seed, round.job.generation);
  for (round.number = 1;; ++round.number) {
    round.key = mix(generation_key, round.number);
    bool is_time_up = false;
    if (round.number % rounds_between_votes == 0) {
      const bool is_late = round.diary.unix_time() > settings.until;
      const Word heard = announce(round, is_late ? 0 : 1 + getpid() % 31);
      generation_key = mix(generation_key, heard);
      is_time_up = heard == 0;
    } else if (!settings.plants || !run_planted_phase(round)) {
      run_drawn_phase(round);
    }
    if (!round.end()) return true;
    if (is_time_up) return false;
  }
}

/// One process's life in one generation. Returns whether to regroup.
bool run_generation(relay_job* job, const InterfaceSettings& settings, Diary& diary) {
  Round round{job, diary};
  diary.note_membership(round.job);
  std::optional<LastWords> last_words;
  if (settings.interface == Interface::convey_h_fatal) last_words.emplace(round);
  make_lanes(round, settings);
  try {
    return run_rounds(round, settings);
  } catch (const Round::CutShort&) {
    round.abandon();
    return true;
  } catch (const Round::Departure&) {
    round.abandon();
    return false;
  }
}

int take_part(relay_job* job, const InterfaceSettings& settings, Diary& diary) {
  while (run_generation(job, settings, diary)) {
    const relay_failure failure = await_failure(job);
    const relay::Failure before = copy_of(failure);
    diary.note_failure(before);
    if (const int result = relay_job_regroup(job, nullptr); result != RELAY_OK) {
      const char* ending = result == RELAY_ERROR_REFUSED ? "refused" : "error";
      diary.note(fmt::format("{} {}", ending, relay_error_message()));
      return 3;
    }
    if (copy_of(failure).lost != before.lost || failure.message != before.message) {
      diary.complain("states", "a regroup changed what relay_job_failure() had pointed to");
    }
  }
  diary.note("leaving");
  return 0;
}

/// Notes why, if it returns NULL. convey.h has no code to tell the reasons apart, only the message.
relay_job* join(const InterfaceSettings& settings, Diary& diary) {
  relay_job* job = nullptr;
  bool is_unneeded = false;
  if (settings.interface == Interface::relay_h) {
    is_unneeded = relay_job_join(nullptr, &job) == RELAY_ERROR_NOT_ADMITTED;
  } else {
    job = convey_job();
    is_unneeded = std::string{relay_error_message()}.find("not admitted") != std::string::npos;
  }
  if (job != nullptr) return job;
  const char* ending = settings.interface == Interface::convey_h_fatal ? "unformed" : "error";
  diary.note(fmt::format("{} {}", is_unneeded ? "unadmitted" : ending, relay_error_message()));
  return nullptr;
}

int run(const InterfaceSettings& settings) {
  Diary diary{settings.record, settings.processes_per_host};
  const char* launch_rank = std::getenv("RELAY_RANK");
  diary.note(fmt::format("started {}", launch_rank != nullptr ? launch_rank : "0"));
  relay_job* job = join(settings, diary);
  if (job == nullptr) return 0;
  try {
    const int code = take_part(job, settings, diary);
    if (settings.interface == Interface::relay_h) relay_job_free(job);
    return code;
  } catch (const std::exception& error) {
    diary.note(fmt::format("error {}", error.what()));
    return 4;
  }
}

}  // namespace
}  // namespace audit::soak

int main(int argc, char** argv) {
  using audit::soak::Interface;
  const std::map<std::string, Interface> interfaces{{"c", Interface::relay_h},
                                                    {"convey", Interface::convey_h},
                                                    {"convey-fatal", Interface::convey_h_fatal}};
  audit::soak::InterfaceSettings settings;
  CLI::App app{"A client of tests/independent/soak/host.py, for the two C headers"};
  app.add_option("interface", settings.interface, "With convey-fatal, a failure ends the job")
      ->required()
      ->transform(CLI::CheckedTransformer(interfaces));
  add_options(app, settings);
  CLI11_PARSE(app, argc, argv);
  return audit::soak::run(settings);
}
