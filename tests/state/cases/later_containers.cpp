// A program whose stages make their own containers.
#include <fmt/format.h>

#include <csignal>
#include <cstdlib>
#include <optional>

#include "../../support/call_closure.hpp"
#include "cases.hpp"

namespace cases {
namespace {

using relay::Status;
using Word = std::uint64_t;

constexpr Word keys = 500;

/// Rank 1 dies in the stage that the variable names.
void lose_one_in(relay::Updates& updates, int stage) {
  const char* const fatal = std::getenv("LOSE_IN_STAGE");
  if (fatal == nullptr || std::stoi(fatal) != stage || updates.job().generation() > 0) return;
  if (updates.job().rank() == 1) static_cast<void>(std::raise(SIGKILL));
}

/// Stage 0 counts, 1 and 2 fill lists, 3 sums those into an array and drops them, and 4 and 5 add
/// to that.
Status run_stages_until(relay::Job& job, relay::Checkpoints& checkpoints, Word end,
                        const std::string& quirk) {
  relay::Updates updates{job};
  relay::HashMap<Word, Word> counts{updates};
  relay::State state{checkpoints, updates};
  const auto stage = [&](Word number, const auto& work) {
    return state.run(std::min(end, number + 1), [&](Word /*phase*/) {
      work();
      lose_one_in(updates, static_cast<int>(number));
    }) == Status::done;
  };
  const auto count = [&] {
    for (Word key = job.rank(); key < keys; key += job.size()) counts.add(key, key);
  };
  if (!stage(0, count)) return Status::failed;
  if (quirk == "first-only") return state.run(end, [](Word /*phase*/) {});

  std::optional<relay::KeyedLists<Word, Word>> lists;
  if (quirk != "no-lists")
    lists.emplace(updates, relay::UpdateOptions{.name = quirk.starts_with("named") ? quirk : ""});
  if (quirk != "untold" && state.keep_new_containers() == Status::failed) return Status::failed;
  const auto append = [&] {
    counts.local().for_each([&](Word key, Word value) { lists->append(key % 7, value); });
  };
  if (!stage(1, append) || !stage(2, append)) return Status::failed;

  relay::Array<Word> sums{updates, 1};
  if (state.keep_new_containers() == Status::failed) return Status::failed;
  const auto sum_up = [&] {
    lists->local().for_each_list([&](Word /*key*/, const auto& list) {
      for (const Word value : list) sums.add(0, value);
    });
  };
  if (!stage(3, sum_up)) return Status::failed;
  lists.reset();
  if (quirk == "twice") {
    lists.emplace(updates);
    return state.keep_new_containers();
  }
  const auto make = [&](Word round, Word slice, auto update) {
    if (slice >= 20) lose_one_in(updates, static_cast<int>(round));
    update(0, 1);
  };
  if (state.run_resumable(sums, relay::Until{end}, 30, call_closure, make) == Status::failed)
    return Status::failed;
  for (const Word sum : sums.local().values()) fmt::print("sum {}\n", sum);
  return updates.finish();
}

}  // namespace

int make_containers_later(const Arguments& arguments) {
  relay::Checkpoints checkpoints;
  return recover([&](relay::Job& job) {
    return run_stages_until(job, checkpoints, std::stoul(arguments.at(0)), arguments.at(1));
  });
}

}  // namespace cases
