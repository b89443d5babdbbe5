// What a program may do just before a resumable phase, and rounds of those.
#include <fmt/format.h>

#include <csignal>
#include <map>

#include "cases.hpp"

namespace cases {

using relay::Status;

int touch_before_resuming(const Arguments& arguments) {
  constexpr std::uint64_t keys = 1200;
  constexpr std::uint64_t slices = 12;
  const bool has_loss = arguments.at(1) != "no-loss";
  relay::Checkpoints checkpoints;
  return recover([&](relay::Job& job) {
    relay::Updates updates{job};
    relay::Array<int> array{updates, keys};
    relay::HashMap<std::uint64_t, int> map{updates};
    relay::Array<short> other{updates, keys};
    relay::Collectives all{job};
    relay::State state{checkpoints, updates};
    const auto fill = [&](std::uint64_t /*phase*/) {
      for (std::uint64_t key = job.rank(); key < keys; key += job.size()) map.add(key, 0);
    };
    if (state.run(1, fill) == Status::failed) return Status::failed;

    const std::string& what = arguments.at(0);
    const std::map<std::string, std::function<void()>> deeds{
        {"array-write", [&] { array.local().values().back() += 100; }},
        {"map-write", [&] { map.local().for_each([](auto /*key*/, int& count) { ++count; }); }},
        {"map-reserve", [&] { map.local().reserve(100 * keys); }},
        {"array-beside", [&] { ++other.local().values().back(); }}};
    if (arguments.at(1) != "only-after-a-loss" || job.generation() > 0) deeds.at(what)();

    const auto resume = [&](auto& counts) {
      const Status status =
          state.run_resumable(counts, slices, [&](std::uint64_t slice, auto update) {
            if (has_loss && job.generation() == 0 && job.rank() == 2 && slice > 5)
              static_cast<void>(std::raise(SIGKILL));
            for (std::uint64_t key = 0; key < keys; ++key) update(key, 1);
          });
      if (status == Status::failed) return status;
      int own = 0;
      counts.local().for_each([&](auto /*key*/, int count) { own += count; });
      const std::optional<int> total = all.all_reduce(own);
      if (total) say(job, fmt::format("total {}", *total));
      return total ? Status::done : Status::failed;
    };
    return what.starts_with("map") ? resume(map) : resume(array);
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
    if (state.run_resumable(lists, std::stoul(arguments.at(1)), 6, make) == Status::failed)
      return Status::failed;
    lists.local().for_each([](auto /*index*/, const std::vector<int>& list) {
      for (const int entry : list) fmt::print("{}\n", entry);
    });
    return updates.finish();
  });
}

}  // namespace cases
