// What a program may do just before a resumable phase, and rounds of those.
#include <fmt/format.h>

#include <csignal>
#include <map>

#include "../../support/call_closure.hpp"
#include "cases.hpp"

namespace cases {
namespace {

using relay::Status;

constexpr std::uint64_t keys = 1200;

Status count_resumably(const relay::Job& job, relay::State& state, auto& counts, bool has_loss,
                       const std::string& what) {
  const bool is_doomed = has_loss && job.generation() == 0 && job.rank() == 2;
  const auto make = [&](std::uint64_t slice, auto update) {
    if (is_doomed && slice > 5) static_cast<void>(std::raise(SIGKILL));
    for (std::uint64_t key = 0; key < keys; ++key) update(key, 1);
    if (what == "array-commit-in-make") static_cast<void>(state.commit());
  };
  if (state.run_resumable(counts, relay::Phase{1}, 12, call_closure, make) == Status::failed)
    return Status::failed;
  int own = 0;
  counts.local().for_each([&](auto /*key*/, int count) { own += count; });
  const std::optional<int> total = relay::Collectives{job}.all_reduce(own);
  if (total) say(job, fmt::format("total {}", *total));
  return total ? Status::done : Status::failed;
}

Status touch_and_count(const relay::Job& job, relay::Checkpoints& checkpoints,
                       const std::string& what, const std::string& loss) {
  relay::Updates updates{job};
  relay::Array<int> array{updates, keys};
  relay::HashMap<std::uint64_t, int> map{updates};
  relay::Array<short> other{updates, keys};
  relay::State state{checkpoints, updates};
  const auto fill = [&](std::uint64_t /*phase*/) {
    for (std::uint64_t key = job.rank(); key < keys; key += job.size()) map.add(key, 0);
  };
  if (state.run(1, fill) == Status::failed) return Status::failed;

  const std::map<std::string, std::function<void()>> deeds{
      {"array-write", [&] { array.local().values().back() += 100; }},
      {"map-write", [&] { map.local().for_each([](auto /*key*/, int& count) { ++count; }); }},
      {"map-reserve", [&] { map.local().reserve(100 * keys); }},
      {"array-beside", [&] { ++other.local().values().back(); }}};
  const bool is_due = loss != "only-after-a-loss" || job.generation() > 0;
  if (is_due && !what.ends_with("-in-make")) deeds.at(what)();
  return what.starts_with("map") ? count_resumably(job, state, map, loss != "no-loss", what)
                                 : count_resumably(job, state, array, loss != "no-loss", what);
}

}  // namespace

int touch_before_resuming(const Arguments& arguments) {
  relay::Checkpoints checkpoints;
  return recover([&](relay::Job& job) {
    return touch_and_count(job, checkpoints, arguments.at(0), arguments.at(1));
  });
}

int resume_in_rounds(const Arguments& arguments) {
  relay::Checkpoints checkpoints{resuming_any(arguments.at(0))};
  return recover([&](relay::Job& job) {
    relay::Updates updates{job};
    relay::Lists<int> lists{updates, 1};
    relay::State state{checkpoints, updates};
    const auto make = [&](std::uint64_t round, std::uint64_t slice, auto update) {
      if (round == 1 && slice > 2 && job.generation() == 0 && job.rank() == 1)
        static_cast<void>(std::raise(SIGKILL));
      update(0, static_cast<int>(10 * round + slice));
    };
    if (state.run_resumable(lists, relay::Until{std::stoul(arguments.at(1))}, 6, call_closure,
                            make) == Status::failed)
      return Status::failed;
    lists.local().for_each([](auto /*index*/, const std::vector<int>& list) {
      for (const int entry : list) fmt::print("{}\n", entry);
    });
    return updates.finish();
  });
}

}  // namespace cases
