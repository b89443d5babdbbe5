// Whatever holds an accepted update keeps it exactly once, while slow and paused ranks refuse more.
#include <gmock/gmock.h>
#include <unistd.h>

#include <chrono>
#include <csignal>
#include <cstdlib>
#include <numeric>
#include <random>
#include <string>
#include <thread>
#include <vector>

#include "board.hpp"
#include "updates_fixture.hpp"

namespace cluster {
namespace {

using namespace std::chrono_literals;
using relay::Rank;
using Word = std::uint64_t;
using Counts = relay::HashMap<Word, Word>;

Word key_of(Word number) {
  return relay::detail::hash_key(number);
}

/// What a hash map must come to hold, kept where Relay has no part in it.
class Model {
 public:
  static constexpr Word numbers = 1 << 16;

  explicit Model(const relay::Job& job) : self_(job.rank()), board_(job, numbers) {}

  void add(Word number, Word amount) { unshared_[number] += amount; }

  /// Every process calls this before finish().
  void share() {
    for (Word number = 0; number < numbers; ++number) {
      if (unshared_[number] != 0) board_.counters()[number] += std::exchange(unshared_[number], 0);
    }
  }

  void expect_in(const auto& map) const {
    std::size_t entries = 0;
    for (Word number = 0; number < numbers; ++number) {
      const Word count = board_.counters()[number];
      if (count == 0 || map.owner(key_of(number)) != self_) continue;
      ++entries;
      ASSERT_THAT(map.local().find(key_of(number)), testing::Pointee(count)) << number;
    }
    EXPECT_EQ(map.local().size(), entries);
  }

 private:
  Rank self_;
  Board board_;
  std::vector<Word> unshared_ = std::vector<Word>(numbers);
};

class SlowRanks : public UpdatesScenario {
 protected:
  static std::vector<Word> numbers_of(const Counts& map, Rank owner) {
    std::vector<Word> numbers;
    for (Word number = 0; number < Model::numbers; ++number) {
      if (map.owner(key_of(number)) == owner) numbers.push_back(number);
    }
    return numbers;
  }

  /// Four in five are among a few, as in reads of a repeat.
  Word skewed_number() {
    const Word range = random() % 5 == 0 ? Model::numbers : 100;
    return random() % range;
  }

  /// With tiny buffers, all pushes to this process are refused meanwhile.
  void rest_now_and_then() {
    if (random() % 20'000 == 0) std::this_thread::sleep_for(random() % 10 * 1ms);
  }

  relay::Collectives all{job};
  std::mt19937_64 random{self};
};

/// It runs at any size. COUNT_STEPS says how many updates each process makes.
TEST_F(SlowRanks, ACountOfSkewedKeysIsExactBesideAPausedRank) {
  const char* const given_steps = std::getenv("COUNT_STEPS");
  const Word steps = given_steps == nullptr ? 1'000'000 : std::stoull(given_steps);
  const Rank paused = job.size() - 1;
  const pid_t paused_process = all.broadcast(::getpid(), paused).value();
  Model model{job};
  const Board steps_made{job, 1};
  Counts map{updates};
  const std::vector<Word> rare = numbers_of(map, paused);

  // The pause lasts until no process gets any further.
  std::jthread waker;
  if (self == 0) {
    ASSERT_EQ(::kill(paused_process, SIGSTOP), 0);
    waker = std::jthread{[&] {
      const Counter& made = steps_made.counters()[0];
      for (Word seen = -1; std::exchange(seen, made.load()) != made;) {
        std::this_thread::sleep_for(1s);
      }
      ::kill(paused_process, SIGCONT);
    }};
  }
  // Other amounts than 1 fill the way on which the paused rank's bins are swept.
  for (int refusals = 0, taken = 0; self % 16 == 0 && refusals < 50 && taken < 1 << 20;) {
    const Word number = rare[random() % rare.size()];
    if (map.try_update(key_of(number), -1)) {
      model.add(number, -1);
      ++taken;
      refusals = 0;
    } else {
      ++refusals;
      updates.begin_and_serve();
    }
  }
  for (Word step = 1; step <= steps; ++step) {
    // Any other key of the paused rank would soon stop the loop, and so would one before the bins
    // are in use.
    const bool is_rare = step > 100'000 && step % 10'000 == 0;
    const Word number = is_rare ? rare.back() : skewed_number();
    if (!is_rare && map.owner(key_of(number)) == paused && step < steps * 9 / 10) continue;
    map.add(key_of(number), 1);
    model.add(number, 1);
    if (step % 1000 != 0) continue;
    updates.begin_and_serve();
    ++steps_made.counters()[0];
  }
  // So that no sum is zero, which the model takes for no entry.
  for (const Word number : self == 0 ? rare : std::vector<Word>{}) {
    map.add(key_of(number), Word{1} << 50);
    model.add(number, Word{1} << 50);
  }
  model.share();
  finish();
  model.expect_in(map);
}

TEST_F(SlowRanks, SumsForAHotOwnerAgreeWithTheModel) {
  Model model{job};
  Milestone sent{job};
  Counts map{updates, tight};
  const std::vector<Word> hot = numbers_of(map, 0);
  for (int step = 0; step < 250'000; ++step) {
    const Word number = hot[random() % hot.size()];
    const Word amount = 1 + random() % 3;
    map.add(key_of(number), amount);
    model.add(number, amount);
    rest_now_and_then();
  }
  for (sent.reach(); !sent.is_reached_by_all();) updates.begin_and_serve();
  model.share();
  finish();
  model.expect_in(map);
  EXPECT_GT(all.all_reduce(map.local().peak_buffer_bytes()), 0);
}

TEST_F(SlowRanks, CombinersAndOverflowMemoryAgreeWithTheModel) {
  struct Parcel {
    Word number;
    std::uint32_t amount;
    std::uint32_t hops_left;
  };
  Model model{job};
  relay::HashMap<Word, Word, relay::Combining<relay::Add>> map{updates, tight};
  relay::Mailbox<Parcel> post{updates,
                              [&](Parcel parcel, Rank /*from*/) {
                                if (parcel.hops_left-- == 0)
                                  return map.add(key_of(parcel.number), parcel.amount);
                                post.send(next_rank(), parcel);
                              },
                              tight};
  const auto send = [&](Word number, std::uint32_t amount) {
    post.send(static_cast<Rank>(number % ranks), {number, amount, /*hops_left=*/2});
  };
  relay::Combiner<Word, std::uint32_t> combiner{updates, send};
  for (int step = 0; step < 100'000; ++step) {
    const Word number = (skewed_number() + step / 30'000 * Word{100}) % Model::numbers;
    if (!combiner.absorb(number, 2)) send(number, 2);
    map.add(key_of(number), 1);
    model.add(number, 3);
    rest_now_and_then();
  }
  model.share();
  finish();
  model.expect_in(map);
}

TEST_F(SlowRanks, UpdatesThatAreSetAsideOrWaitForAWalkAgreeWithTheModel) {
  Model model{job};
  Counts map{updates, tight};
  const auto add_one = [&] {
    const Word number = skewed_number();
    map.add(key_of(number), 1);
    model.add(number, 1);
    rest_now_and_then();
  };
  for (int round = 0; round < 5; ++round) {
    for (Word left = random() % 20'000; left > 0; --left) add_one();
    ASSERT_EQ(all.barrier(), relay::Status::done);
    map.local().for_each([&](Word /*key*/, Word /*count*/) { add_one(); });
  }
  model.share();
  finish();
  model.expect_in(map);
}

TEST_F(SlowRanks, ATablesBufferAndThreadHandlesAgreeWithTheModel) {
  Model model{job};
  Counts map{updates, {.conveyor = {.memory_bytes = 1 << 20}}};
  map.local().reserve(900'000);
  for (int left = 100'000; left > 0; left -= map.local().peak_buffer_bytes() > 0 ? 1 : 0) {
    const Word number = random() % Model::numbers;
    map.add(key_of(number), 1);
    model.add(number, 1);
    rest_now_and_then();
  }
  std::vector<std::vector<Word>> shares(3);
  for (int step = 0; step < 300'000; ++step) {
    model.add(shares[step % shares.size()].emplace_back(skewed_number()), 1);
  }
  std::vector<std::jthread> threads;
  threads.reserve(shares.size());
  for (const std::vector<Word>& share : shares) {
    threads.emplace_back([&] {
      relay::ThreadHandle own{map};
      for (const Word number : share) {
        own.add(key_of(number), 1);
        if (number % 4096 == 4095) std::this_thread::sleep_for(5ms);
      }
    });
  }
  threads.clear();
  model.share();
  finish();
  model.expect_in(map);
}

TEST_F(SlowRanks, AHandlersCountsNeedNoRoomForARunUnderACap) {
  deny_scratch_files();
  const Board handled{job, 1};
  Counter& count = handled.counters()[0];
  Model model{job};
  Counts map{updates, {.conveyor = tiny_buffers, .overflow_bytes = 8 * (16 + 8)}};
  relay::Mailbox<Word> requests{updates, [&](Word number, Rank /*from*/) {
                                  map.add(key_of(number), 1);
                                  ++count;
                                }};
  // Once the bins are in use, an owner rests until the handler has stopped.
  while (self == 2 && count < 150'000) updates.begin_and_serve();
  for (Word seen = 0; self == 2 && std::exchange(seen, count.load()) != count;) {
    std::this_thread::sleep_for(500ms);
  }
  for (int step = 0; self == 0 && step < 1'000'000; ++step) {
    const Word number = random() % Model::numbers;
    requests.send(1, number);
    model.add(number, 1);
  }
  model.share();
  finish();
  model.expect_in(map);
}

}  // namespace
}  // namespace cluster
