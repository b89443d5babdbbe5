// Bodies and slices that end early.
#include <fmt/format.h>

#include <chrono>
#include <csignal>
#include <map>
#include <new>
#include <system_error>
#include <thread>

#include "../../support/call_closure.hpp"
#include "cases.hpp"

namespace cases {
namespace {

using relay::Status;

void throw_beside_helpers(relay::Updates& updates, const std::string& what, bool is_due) {
  relay::Array<short> scratch{updates, 10, {.is_scratch = true}};
  relay::Combiner<std::uint64_t, short> sums{
      updates, [&](std::uint64_t key, short sum) { scratch.add(key, sum); }};
  for (int update = 0; update < 500; ++update) {
    scratch.add(0, 1);
    if (!sums.absorb(1, 1)) scratch.add(1, 1);
  }
  if (is_due && what == "other") throw std::runtime_error{"on purpose"};
  if (is_due && what == "thread")
    throw std::system_error{std::make_error_code(std::errc::resource_unavailable_try_again)};
  if (is_due) throw std::bad_alloc{};
  static_cast<void>(updates.finish());  // After a failure, the commit fails too.
}

Status lack_a_thread_in_a_slice(const relay::Job& job, relay::State& state,
                                relay::Array<int>& counts) {
  return state.run_resumable(
      counts, relay::Until{2}, 3, call_closure,
      [&](std::uint64_t round, auto /*slice*/, auto /*update*/) {
        if (round == 1 && job.generation() == 0 && job.rank() == 2)
          throw std::system_error{std::make_error_code(std::errc::resource_unavailable_try_again)};
      });
}

void go_on_after_catching(const relay::Job& job, relay::Updates& updates, const std::string& how) {
  if (how == "finished-by-a-thread") {
    std::thread{[&] {
      if (updates.finish() == Status::done) fmt::print("done with updates missing\n");
    }}.join();
  }
  while (how == "awaited" && !job.failure()) std::this_thread::yield();
}

/// The first loss comes when a round is done, which the replay then skips.
bool is_fatal_slice(const relay::Job& job, std::uint64_t slice) {
  return (job.generation() == 0 && slice == 7) || (job.generation() == 1 && slice == 2);
}

}  // namespace

int throw_in_a_body(const Arguments& arguments) try {
  relay::Checkpoints checkpoints{{.copies = 2}};
  return recover([&](relay::Job& job) {
    relay::Updates updates{job};
    relay::Array<int> counts{updates, 10};
    if (arguments.at(0) == "outside")
      throw_beside_helpers(updates, "", job.generation() == 0 && job.rank() == 2);
    relay::State state{checkpoints, updates};
    const auto body = [&](std::uint64_t phase) {
      try {
        throw_beside_helpers(updates, arguments.at(0),
                             phase == 1 && job.generation() == 0 && job.rank() == 2);
      } catch (const std::bad_alloc&) {
        if (arguments.at(0) == "memory") throw;
        go_on_after_catching(job, updates, arguments.at(0));
      }
    };
    const Status status = arguments.at(0) == "slice" ? lack_a_thread_in_a_slice(job, state, counts)
                                                     : state.run(2, body);
    if (status == Status::done) say(job, fmt::format("ended with {}", job.size()));
    return status;
  });
} catch (const std::exception&) {
  return 1;
}

int commit_in_a_body(const Arguments& arguments) {
  relay::Checkpoints checkpoints;
  return recover([&](relay::Job& job) {
    relay::Updates updates{job};
    relay::Array<std::uint64_t> counts{updates, 4};
    relay::State state{checkpoints, updates};
    const std::map<std::string, std::function<Status()>> calls{
        {"commit", [&] { return state.commit(); }},
        {"second-state",
         [&] {
           return relay::State{checkpoints, updates}.run(2, [](std::uint64_t /*phase*/) {});
         }},
        {"run", [&] { return state.run(2, [](std::uint64_t /*phase*/) {}); }},
        {"resumable",
         [&] { return state.run_resumable(counts, relay::Phase{1}, 4, [](auto, auto) {}); }},
        {"rounds",
         [&] { return state.run_resumable(counts, relay::Until{2}, 4, [](auto, auto, auto) {}); }}};
    return state.run(2, [&](std::uint64_t phase) {
      if (phase == 1 && calls.at(arguments.at(0))() == Status::done) say(job, "it has committed");
      for (std::uint64_t& count : counts.local().values()) ++count;
    });
  });
}

int dawdle_in_a_replay(const Arguments& arguments) {
  const int quick_updates = arguments.empty() ? 0 : std::stoi(arguments[0]);
  constexpr std::chrono::milliseconds pause{10};
  relay::Checkpoints checkpoints;
  return recover([&](relay::Job& job) {
    relay::Updates updates{job};
    relay::Array<int> counts{updates, 10};
    relay::State state{checkpoints, updates};
    const auto make = [&](std::uint64_t slice, auto update) {
      if (is_fatal_slice(job, slice)) static_cast<void>(std::raise(SIGKILL));
      const bool dawdles = job.generation() == 1 && slice == 0;
      for (int number = 0; number < quick_updates; ++number) update(0, 0);
      while (dawdles && !job.failure()) std::this_thread::sleep_for(pause);
      for (int number = 0; number < 1000; ++number) {
        if (dawdles) std::this_thread::sleep_for(pause);
        update(0, 1);
      }
      if (dawdles) say(job, "the slice ran to its end");
    };
    if (state.restore() == Status::failed ||
        state.run_resumable(counts, relay::Phase{0}, 8, call_closure, make) == Status::failed)
      return Status::failed;
    say(job, fmt::format("count {}", counts.local().values()[0]));
    return Status::done;
  });
}

}  // namespace cases
