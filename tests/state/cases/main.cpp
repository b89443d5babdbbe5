// state-cases NAME [ARGUMENT...] runs one case.
#include <fmt/format.h>

#include <chrono>
#include <csignal>
#include <cstdio>
#include <filesystem>
#include <fstream>
#include <map>
#include <optional>
#include <thread>

#include "../../support/call_closure.hpp"
#include "cases.hpp"

namespace cases {

using relay::Status;

void say(const relay::Job& job, const std::string& line) {
  if (job.rank() == 0) fmt::print("{}\n", line);
}

int recover(const Attempt& attempt) {
  auto job = relay::Job::join();
  const auto failure = job.run_with_recovery(attempt);
  if (failure) fmt::print("failed, {}: {}\n", to_string(failure->reason), failure->message);
  return failure ? 1 : 0;
}

void wait_for_file(const std::string& path) {
  fmt::print("waiting\n");
  while (!std::filesystem::exists(path)) std::this_thread::sleep_for(std::chrono::milliseconds{5});
}

namespace {

void kill_in(const relay::Job& job, int generation, relay::Rank rank) {
  if (job.generation() == generation && job.rank() == rank) std::raise(SIGKILL);
}

/// Argument: COPIES. Both processes are replaced in turn, the second before the first replacement
/// has a State.
int replace_everyone(const Arguments& arguments) {
  relay::Checkpoints checkpoints{{.copies = std::stoi(arguments.at(0))}};
  return recover([&](relay::Job& job) {
    relay::Updates updates{job};
    relay::Array<int> counts{updates, 10};
    kill_in(job, 1, 0);
    if (updates.finish() == Status::failed) return Status::failed;
    return relay::State{checkpoints, updates}.run(5, [&](std::uint64_t phase) {
      if (job.generation() > 0) say(job, fmt::format("phase {}", phase));
      if (phase == 3) kill_in(job, 0, 1);
    });
  });
}

/// Arguments: DIRECTORY FACTOR, and whether phase 0 will "lose-most" or "lose-all". Each attempt
/// fills a map with sums whose last bits depend on the order of arrival, unless the factor is 0.
int fill_first(const Arguments& arguments) {
  relay::Checkpoints checkpoints{{.directory = arguments.at(0)}};
  const int factor = std::stoi(arguments.at(1));
  return recover([&](relay::Job& job) {
    relay::Updates updates{job};
    relay::HashMap<std::uint64_t, double> weights{updates};
    for (int term = job.rank(); term < 10'000 && factor > 0; term += job.size())
      weights.add(term % 101, 0.1 * term * factor);
    return relay::State{checkpoints, updates}.run(2, [&](std::uint64_t phase) {
      static_cast<void>(updates.finish());  // All have restored before any dies.
      if (job.rank() > 0 || arguments.at(2) == "lose-all") std::raise(SIGKILL);
      double sum = 0;
      for (const auto& [key, weight] : weights.local()) sum += weight;
      if (phase == 1) say(job, fmt::format("sum {:.0f}", sum));
    });
  });
}

/// Two losses come before anyone has made a State.
int lose_before_the_state(const Arguments& /*arguments*/) {
  relay::Checkpoints checkpoints;
  return recover([&](relay::Job& job) {
    relay::Updates updates{job};
    relay::Array<int> counts{updates, 10};
    kill_in(job, 0, 1);
    kill_in(job, 1, 1);
    if (updates.finish() == Status::failed) return Status::failed;
    return relay::State{checkpoints, updates}.run(1, [](std::uint64_t) {});
  });
}

int commit_with_the_older_state(const Arguments& /*arguments*/) {
  relay::Checkpoints checkpoints;
  return recover([&](relay::Job& job) {
    relay::Updates updates{job};
    relay::State older{checkpoints, updates};
    relay::State newer{checkpoints, updates};
    const bool is_well = older.restore() == Status::done && newer.restore() == Status::done &&
                         newer.commit() == Status::done;
    if (!is_well) return Status::failed;
    say(job, "the newer has committed");
    return older.commit();
  });
}

/// Arguments: DIRECTORY SEED. Nothing is committed, and each attempt has another seed.
int keep_a_seed(const Arguments& arguments) {
  relay::Checkpoints checkpoints{{.directory = arguments.at(0)}};
  return recover([&](relay::Job& job) {
    relay::Updates updates{job};
    relay::Array<int> counts{updates, 10};
    int seed = std::stoi(arguments.at(1)) + job.generation();
    for (int& count : counts.local().values()) count = seed;
    relay::State state{checkpoints, updates, seed};
    if (state.restore() == Status::failed) return Status::failed;
    say(job, fmt::format("seed {}, table {}", seed, counts.local().values()[0]));
    if (updates.finish() == Status::failed) return Status::failed;
    kill_in(job, 0, 1);
    return updates.finish();
  });
}

/// Arguments: DIRECTORY COPIES, and the phase that a loss strikes. The value outlives the attempts.
int keep_an_outer_value(const Arguments& arguments) {
  relay::Checkpoints checkpoints{
      {.copies = std::stoi(arguments.at(1)), .directory = arguments.at(0)}};
  int total = 0;
  return recover([&](relay::Job& job) {
    relay::Updates updates{job};
    relay::Array<int> counts{updates, 10};
    const Status status =
        relay::State{checkpoints, updates, total}.run(5, [&](std::uint64_t phase) {
          total += 10;
          if (updates.finish() == Status::failed) return;
          if (phase == std::stoul(arguments.at(2))) kill_in(job, 0, 1);
        });
    if (status == Status::done) say(job, fmt::format("total {}", total));
    return status;
  });
}

/// There are no copies, so each of the two losses takes a part along. The value outlives the
/// attempts.
int start_afresh(const Arguments& /*arguments*/) {
  relay::Checkpoints checkpoints{{.copies = 0, .may_start_afresh = true}};
  int total = 5;
  return recover([&](relay::Job& job) {
    relay::Updates updates{job};
    relay::Array<int> counts{updates, 10};
    const Status status =
        relay::State{checkpoints, updates, total}.run(4, [&](std::uint64_t phase) {
          total += 10;
          if (updates.finish() == Status::failed || phase != 2) return;
          kill_in(job, 0, 1);
          kill_in(job, 1, 0);
        });
    if (status == Status::done) say(job, fmt::format("total {}", total));
    return status;
  });
}

/// Arguments: DIRECTORY PHASES. Before the fourth phase, the commits are removed and a part is
/// lost.
int start_afresh_from_a_directory(const Arguments& arguments) {
  relay::Checkpoints checkpoints{
      resuming_any(arguments.at(0), {.copies = 0, .may_start_afresh = true})};
  int total = 5;
  return recover([&](relay::Job& job) {
    relay::Updates updates{job};
    relay::Array<int> counts{updates, 10};
    const auto add = [&](std::uint64_t phase) {
      total += 10;
      if (updates.finish() == Status::failed || phase != 3 || job.generation() > 0) return;
      if (job.rank() != 1) return;
      for (const auto& entry : std::filesystem::directory_iterator{arguments.at(0)}) {
        if (entry.path().filename() != "relay-claim") std::filesystem::remove_all(entry);
      }
      std::raise(SIGKILL);
    };
    const Status status =
        relay::State{checkpoints, updates, total}.run(std::stoi(arguments.at(1)), add);
    if (status == Status::done) say(job, fmt::format("total {}", total));
    return status;
  });
}

/// Arguments: DIRECTORY, and whose claim the survivors of a loss find in a folder of which they
/// hold nothing: their "own", or that of "another-side" of their job, or of "another-job".
int hold_nothing(const Arguments& arguments) {
  namespace fs = std::filesystem;
  const auto copy_claim = [&](std::uint64_t bits) {
    const fs::path directory = arguments.at(0);
    const fs::path claim = *fs::directory_iterator{directory / "commit-of-first" / "relay-claim"};
    const fs::path folder = directory / "commit-of-second" / "relay-claim";
    fs::create_directories(folder);
    fs::copy(claim, folder / std::to_string(std::stoull(claim.filename()) ^ bits));
  };
  const std::map<std::string, std::uint64_t> changed_bits{
      {"own", 0}, {"another-side", 2}, {"another-job", std::uint64_t{1} << 63}};
  relay::Checkpoints first{{.directory = arguments.at(0), .name = "first"}};
  relay::Checkpoints second{{.directory = arguments.at(0), .name = "second"}};
  return recover([&](relay::Job& job) {
    if (job.generation() == 1 && job.rank() == 0) copy_claim(changed_bits.at(arguments.at(1)));
    relay::Updates updates{job};
    relay::Array<int> counts{updates, 10};
    if (relay::State{job.generation() == 0 ? first : second, updates}.restore() == Status::failed)
      return Status::failed;
    kill_in(job, 0, 1);
    return updates.finish();
  });
}

/// Each attempt starts its map with 12 keys of its own. The loss strikes a "plain" second phase, or
/// a "resumable" first.
int prefill_a_map(const Arguments& arguments) {
  relay::Checkpoints checkpoints;
  return recover([&](relay::Job& job) {
    relay::Updates updates{job};
    relay::HashMap<int, int> map{updates};
    for (int key = job.rank(); key < 12; key += job.size())
      map.add(100 * job.generation() + key, 1);
    relay::State state{checkpoints, updates};
    const auto make = [&](std::uint64_t /*round*/, std::uint64_t slice, auto update) {
      if (slice >= 3) kill_in(job, 0, 1);
      update(static_cast<int>(slice), 1);
    };
    const auto body = [&](std::uint64_t phase) {
      if (phase == 1) kill_in(job, 0, 1);
    };
    const Status status = arguments.at(0) == "resumable"
                              ? state.run_resumable(map, relay::Until{2}, 6, call_closure, make)
                              : state.run(2, body);
    if (status == Status::failed) return status;
    map.local().for_each([](int key, int /*count*/) { fmt::print("key {}\n", key); });
    return updates.finish();
  });
}

/// Arguments: DIRECTORY, and for each attempt two digits, which are the labels of two arrays.
/// Rank 1 is lost in all but the last.
template <typename Second>
int label_arrays(const Arguments& arguments) {
  relay::Checkpoints checkpoints{resuming_any(arguments.at(0))};
  return recover([&](relay::Job& job) {
    const auto options = [&](std::size_t index) {
      relay::UpdateOptions labelled;
      labelled.conveyor.label = arguments.at(1 + job.generation()).at(index) - '0';
      return labelled;
    };
    relay::Updates updates{job};
    relay::Array<int> first{updates, 4, options(0)};
    relay::Array<Second> second{updates, 4, options(1)};
    const Status status = relay::State{checkpoints, updates}.run(1, [](std::uint64_t) {});
    if (status == Status::failed || updates.finish() == Status::failed) return Status::failed;
    if (job.generation() + 2 < std::ssize(arguments)) kill_in(job, job.generation(), 1);
    return updates.finish();
  });
}

/// Arguments: DIRECTORY, and that in which the odd ranks differ.
int differ(const Arguments& arguments) {
  const bool is_odd = relay::Job::rank_from_launcher().value() % 2 == 1;
  const std::string what = is_odd ? arguments.at(1) : "";
  relay::Checkpoints checkpoints{{.copies = what == "copies" ? 0 : 1,
                                  .directory = what == "directory" ? "" : arguments.at(0),
                                  .may_start_afresh = what == "afresh",
                                  .large_part_bytes = what == "large" ? 0U : 1U << 20}};
  return recover([&](relay::Job& job) {
    relay::Updates updates{job};
    relay::Array<int> first{updates, 1};
    relay::Array<int> second{
        updates, 1, {.conveyor = {.label = 1}, .is_scratch = what == "scratch"}};
    relay::Array<int> third{
        updates, 1, {.conveyor = {.label = 2}, .is_scratch = what != "scratch"}};
    relay::State state{checkpoints, updates};
    if (state.restore() == Status::failed) return Status::failed;
    if (what == "commit") return state.commit();
    const int slices = what == "fewer-slices" ? 15 : what == "more-slices" ? 20 : 16;
    return state.run_resumable(what == "container" ? second : first, relay::Phase{0}, slices,
                               [](std::uint64_t /*slice*/, auto update) { update(0, 1); });
  });
}

/// The argument is a directory, or empty.
int keep_unlisted(const Arguments& arguments) {
  struct Unlisted {
    int number;
  };
  relay::Checkpoints checkpoints{{.directory = arguments.at(0)}};
  return recover([&](relay::Job& job) {
    relay::Updates updates{job};
    const relay::Lists<Unlisted> lists{updates, 4};
    return relay::State{checkpoints, updates}.run(1, [&](std::uint64_t) { say(job, "phase"); });
  });
}

/// The argument is the label of the second of two arrays that differ only in their operations.
int keep_like_arrays(const Arguments& arguments) {
  relay::Checkpoints checkpoints;
  return recover([&](relay::Job& job) {
    relay::Updates updates{job};
    const relay::Array<int> plain{updates, 4};
    const relay::Array<int, relay::Combining<relay::Add>> combined{
        updates, 4, {.conveyor = {.label = std::stoul(arguments.at(0))}}};
    return relay::State{checkpoints, updates}.restore();
  });
}

/// The arguments are a directory, and the operation of the array that goes there.
int keep_by_an_operation(const Arguments& arguments) {
  relay::Checkpoints checkpoints{resuming_any(arguments.at(0))};
  const auto keep = [&]<typename Operation>(Operation /*operation*/) {
    return recover([&](relay::Job& job) {
      relay::Updates updates{job};
      const relay::Array<int, Operation> values{updates, 4};
      return relay::State{checkpoints, updates}.run(1, [&](std::uint64_t) { say(job, "phase"); });
    });
  };
  if (arguments.at(1) == "max") return keep(relay::Max{});
  return arguments.at(1) == "add" ? keep(relay::Add{}) : keep(relay::Combining<relay::Add>{});
}

/// After a loss, a slice throws something that is no std::exception.
int throw_in_a_slice(const Arguments& /*arguments*/) {
  relay::Checkpoints checkpoints;
  return recover([&](relay::Job& job) {
    relay::Updates updates{job};
    relay::Lists<int> lists{updates, 30};
    relay::State state{checkpoints, updates};
    if (state.restore() == Status::failed) return Status::failed;
    return state.run_resumable(lists, relay::Phase{0}, 9, call_closure,
                               [&](std::uint64_t slice, auto update) {
                                 if (slice >= 6) kill_in(job, 0, 1);
                                 if (job.generation() > 0 && slice == 8) throw 42;
                                 update(0, 1);
                               });
  });
}

/// The argument is a directory. With a second, all are killed once half the phase is saved there.
int resume_half_a_phase(const Arguments& arguments) {
  relay::Checkpoints checkpoints{resuming_any(arguments.at(0))};
  const bool is_doomed = arguments.size() > 1;
  return recover([&](relay::Job& job) {
    relay::Updates updates{job};
    relay::Lists<std::array<int, 2>> lists{updates, 2};
    relay::State state{checkpoints, updates};
    if (state.restore() == Status::failed) return Status::failed;
    if (is_doomed && job.generation() > 0) std::raise(SIGKILL);
    return state.run_resumable(lists, relay::Phase{0}, 4, call_closure,
                               [&](std::uint64_t slice, auto update) {
                                 if (is_doomed && slice >= 2 && job.rank() == 1)
                                   std::raise(SIGKILL);
                                 for (int key = 0; key < 2; ++key)
                                   update(key, std::array{key, static_cast<int>(slice)});
                               });
  });
}

/// An operation throws half way, and `make` swallows that, after the loss has been settled.
/// The argument is a file, with which the operation has rank 1 killed.
int half_apply(const Arguments& arguments) {
  struct AddAndThrow {
    std::function<void()> after;
    void operator()(int& count, int amount) const {
      count += amount;
      after();
    }
  };
  relay::Checkpoints checkpoints;
  return recover([&](relay::Job& job) {
    const auto throw_after_the_loss = [&] {
      if (job.generation() > 0) return;
      std::ofstream{arguments.at(0)} << "now";
      while (!job.failure()) std::this_thread::sleep_for(std::chrono::milliseconds{5});
      throw std::runtime_error("half way");
    };
    if (job.generation() == 0 && job.rank() == 1) {
      std::thread{[&] {
        wait_for_file(arguments.at(0));
        std::raise(SIGKILL);
      }}.detach();
    }
    if (job.generation() == 1) {
      // The exception has aborted this generation, and the program goes on regardless.
      while (!job.failure()) std::this_thread::sleep_for(std::chrono::milliseconds{5});
      fmt::print("{}\n", to_string(job.failure()->reason));
      job = job.regroup();
    }
    relay::Updates updates{job};
    relay::Array<int, AddAndThrow> counts{updates, 1, {}, {throw_after_the_loss}};
    relay::State state{checkpoints, updates};
    if (state.restore() == Status::failed) return Status::failed;
    const Status status = state.run_resumable(
        counts, relay::Phase{0}, 1, call_closure, [&](std::uint64_t, auto update) {
          update(0, 1);
          try {
            while (job.generation() == 0 && !updates.failure()) updates.begin_and_serve();
          } catch (const std::runtime_error&) {
            // The phase has been given up.
          }
        });
    if (status == Status::done && job.rank() == 0) {
      fmt::print("count {}\n", counts.local().values()[0]);
    }
    return status;
  });
}

}  // namespace
}  // namespace cases

int main(int argc, char** argv) {
  using namespace cases;
  std::setvbuf(stdout, nullptr, _IOLBF, 0);
  const std::map<std::string, int (*)(const Arguments&)> by_name{
      {"phases", run_phases},
      {"throw-in-a-body", throw_in_a_body},
      {"commit-in-a-body", commit_in_a_body},
      {"two-jobs", share_between_jobs},
      {"later", make_containers_later},
      {"stages", run_stages},
      {"named-values", keep_named_values},
      {"touch", touch_before_resuming},
      {"rounds", resume_in_rounds},
      {"dawdle", dawdle_in_a_replay},
      {"narrow", keep_narrow_nodes},
      {"wide", keep_wide_nodes},
      {"whole-samples", keep_whole_samples},
      {"real-samples", keep_real_samples},
      {"replace-everyone", replace_everyone},
      {"lose-before-the-state", lose_before_the_state},
      {"older-state", commit_with_the_older_state},
      {"seed", keep_a_seed},
      {"outer-value", keep_an_outer_value},
      {"afresh", start_afresh},
      {"afresh-from-directory", start_afresh_from_a_directory},
      {"hold-nothing", hold_nothing},
      {"prefill", prefill_a_map},
      {"labels", label_arrays<int>},
      {"labels-of-unlike", label_arrays<long>},
      {"differ", differ},
      {"throw-in-a-slice", throw_in_a_slice},
      {"unlisted", keep_unlisted},
      {"operation", keep_by_an_operation},
      {"fill-first", fill_first},
      {"like-arrays", keep_like_arrays},
      {"half-a-phase", resume_half_a_phase},
      {"half-apply", half_apply}};
  try {
    return by_name.at(argv[1])({argv + 2, argv + argc});
  } catch (const relay::NotAdmitted&) {
    return 0;
  }
}
