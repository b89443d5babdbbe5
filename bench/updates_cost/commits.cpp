// The time of a commit and of a restore, against that of sending the same bytes once.
#include <optional>
#include <string>

#include "updates_cost/parts.hpp"
#include "workload/stream.hpp"

namespace bench {
namespace {

void require_done(relay::Status status, const relay::Job& job) {
  if (status == relay::Status::failed) throw JobFailed(job.failure().value());
}

/// As the main job does: 16-byte items to random targets, which keep nothing.
void send_once(relay::Conveyor<Update<16>>& conveyor, KeyStream keys) {
  const std::uint64_t targets = conveyor.job().size();
  conveyor.begin();
  while (still_working(conveyor, keys.empty())) {
    for (; !keys.empty(); keys.pop()) {
      const auto target = static_cast<relay::Rank>((keys.front() >> 32) * targets >> 32);
      if (!conveyor.push(target, Update<16>::from_key(keys.front()))) break;
    }
    while (conveyor.pull()) {
    }
  }
}

}  // namespace

void measure_commits(Comparison& comparison, std::uint64_t items, std::uint64_t seed) {
  const relay::Job& job = comparison.job();
  relay::Conveyor<Update<16>> conveyor{job};
  const auto send = [&] { send_once(conveyor, {seed, job.rank(), items}); };

  relay::Updates updates{job};
  // A commit sends only what has changed, so every value changes before each.
  const auto compare = [&](const std::string& name, auto change_all, auto empty) {
    relay::Checkpoints checkpoints{{.name = name}};
    std::optional<relay::State> state;
    const auto restore = [&] { require_done(state.emplace(checkpoints, updates).restore(), job); };
    restore();
    comparison.print(
        name + ", commit", send, [&] { require_done(state->commit(), job); }, change_all);
    comparison.print(name + ", restore", send, restore);
    // As after a regroup, when the old container has been destroyed.
    comparison.print(name + ", restore when empty", send, restore, empty);
  };
  {
    relay::Array<std::uint64_t> array{updates, 2 * items * job.size()};
    array.local().fill(scramble);
    compare(
        "Array",
        [&] {
          for (std::uint64_t& value : array.local().values()) value = scramble(value);
        },
        [] {});
  }
  {
    relay::HashMap<std::uint64_t, std::uint64_t> map{updates};
    const auto add_to_all = [&] {
      for (KeyStream keys{seed, job.rank(), items}; !keys.empty(); keys.pop()) {
        map.add(keys.front(), scramble(keys.front()));
      }
      finish(updates);
    };
    add_to_all();
    compare("HashMap", add_to_all, [&] { map.local().clear(); });
  }
  // With its key and its length, a list of six is as large as four items.
  relay::KeyedLists<std::uint64_t, std::uint64_t> lists{updates};
  for (KeyStream keys{seed, job.rank(), items / 4}; !keys.empty(); keys.pop()) {
    for (std::uint64_t place = 0; place < 6; ++place)
      lists.append(keys.front(), scramble(keys.front() + place));
  }
  finish(updates);
  compare(
      "KeyedLists", [] {}, [&] { lists.local().clear(); });
}

}  // namespace bench
