// Each key that the bins take reaches its owner once, however runs are cut and mixed on their way.
#include "updates/key_bins.hpp"

#include <gmock/gmock.h>

#include <cstdint>
#include <cstring>
#include <deque>
#include <memory>
#include <numeric>
#include <random>
#include <unordered_map>
#include <vector>

#include "relay/updates/detail/record_kind.hpp"
#include "relay/updates/key.hpp"
#include "updates/run_reader.hpp"

namespace relay::detail {
namespace {

using Word = std::uint64_t;

/// Three senders, all receivers, and a queue of records for each pair.
class Network {
 public:
  static constexpr Rank senders = 3;

  Network(const SharedPartitionMap& map, std::size_t record_bytes, std::size_t memory_bytes)
      : map_(map), record_bytes_(record_bytes), queues_(map->ranks()) {
    std::iota(ranks_by_tag_.begin(), ranks_by_tag_.end(), 0);
    for (Rank rank = 0; rank < map->ranks(); ++rank) readers_.emplace_back(map, rank);
    for (Rank rank = 0; rank < senders; ++rank) {
      intakes_[rank].limit = KeyIntake::capacity;
      bins.emplace_back(intakes_[rank], map, rank, record_bytes, memory_bytes);
    }
  }

  void add(Rank sender, Word key) {
    while (!intakes_[sender].try_add(key)) send_a_run(sender);
    ++owed[key];
  }

  /// Its amount is that of a run's first record.
  void add_alone(Rank sender, Word key) {
    const WordPair update{key, static_cast<Word>(RecordKind::run)};
    owed[key] += static_cast<std::int64_t>(update.second);
    send(sender, {map_->owner_of(hash_key(key)),
                  std::as_bytes(std::span{&update, 1}).first(record_bytes_)});
  }

  bool send_a_run(Rank sender) {
    const auto run = bins[sender].next_run();
    if (run) send(sender, *run);
    return run.has_value();
  }

  /// As one batch, with a stretch of random length from each sender.
  void deliver_some(Rank owner) {
    std::vector<std::byte> records;
    for (Rank sender = 0; sender < senders; ++sender) {
      std::deque<std::byte>& queue = queues_[owner][sender];
      for (Word left = random_() % 150; left > 0 && !queue.empty(); --left) {
        const auto end = queue.begin() + static_cast<std::ptrdiff_t>(record_bytes_);
        records.insert(records.end(), queue.begin(), end);
        records.push_back(static_cast<std::byte>(sender));
        queue.erase(queue.begin(), end);
      }
    }
    const std::size_t count = records.size() / (record_bytes_ + 1);
    records.resize(records.size() + window_slack_bytes);
    read(owner, {records.data(), count, record_bytes_, record_bytes_ + 1, ranks_by_tag_.data(), 3});
  }

  void deliver_all() {
    for (Rank owner = 0; owner < map_->ranks(); ++owner) {
      while (!std::ranges::all_of(queues_[owner], &std::deque<std::byte>::empty)) {
        deliver_some(owner);
      }
      EXPECT_FALSE(readers_[owner].has_open_runs());
    }
  }

  void end_phase() {
    for (Rank sender = 0; sender < senders; ++sender) {
      for (bins[sender].sweep(); bins[sender].is_sweeping();) send_a_run(sender);
      EXPECT_EQ(bins[sender].keys_in(), bins[sender].keys_out());
    }
    deliver_all();
    EXPECT_EQ(owed.size(), 0);
  }

  std::deque<KeyBins> bins;
  std::unordered_map<Word, std::int64_t> owed;

 private:
  void send(Rank sender, KeyBins::Run run) {
    std::deque<std::byte>& queue = queues_[run.owner][sender];
    queue.insert(queue.end(), run.records.begin(), run.records.end());
  }

  void read(Rank owner, Records batch) {
    while (batch.count > 0) {
      const auto [found, records] = readers_[owner].read(batch);
      ASSERT_NE(found, RunReader::Found::nonsense);
      for (std::size_t left = records; left > 0; --left, batch.first += batch.record_bytes) {
        if (found != RunReader::Found::other_records) continue;
        receive(owner, read_word(batch.first), std::to_integer<int>(batch.first[word_bytes]));
      }
      batch.count -= records;
      if (found != RunReader::Found::whole_run) continue;
      const KeyRun& run = readers_[owner].run();
      for (const Word key : std::span{run.keys}.first(run.key_count)) receive(owner, key, 1);
      for (const auto [place, more_times] : std::span{run.repeats}.first(run.repeat_count)) {
        receive(owner, run.keys[place], more_times);
      }
    }
  }

  void receive(Rank owner, Word key, int amount) {
    ASSERT_EQ(owner, map_->owner_of(hash_key(key)));
    if ((owed[key] -= amount) == 0) owed.erase(key);
  }

  SharedPartitionMap map_;
  std::size_t record_bytes_;
  std::array<KeyIntake, senders> intakes_;
  std::array<Rank, senders + 1> ranks_by_tag_{};
  std::deque<RunReader> readers_;
  /// By owner and sender.
  std::vector<std::array<std::deque<std::byte>, senders>> queues_;
  std::mt19937_64 random_{1};
};

/// The first ranks are lost, and newcomers join, so that many bins have several owners.
SharedPartitionMap regrouped_map(Rank ranks, Rank lost, Rank newcomers) {
  std::vector<PartitionMap::Member> members;
  for (Rank rank = lost; rank < ranks; ++rank) members.push_back({.previous_rank = rank});
  members.resize(members.size() + newcomers);
  return std::make_shared<const PartitionMap>(fresh_map(ranks)->rebalanced(members));
}

TEST(KeyBins, SkewedKeysArriveOnceThroughSweepsAndCuts) {
  const std::vector<SharedPartitionMap> maps = {
      fresh_map(3), fresh_map(300), regrouped_map(100, 30, 0), regrouped_map(260, 1, 40)};
  std::mt19937_64 random{1};
  for (const SharedPartitionMap& map : maps) {
    for (const auto& [record_bytes, memory_bytes] :
         {std::pair{16, 1 << 20}, {12, 1 << 18}, {9, 1 << 16}}) {
      Network network{map, std::size_t(record_bytes), std::size_t(memory_bytes)};
      ASSERT_TRUE(network.bins[0].is_usable());
      for (int step = 1; step <= 240'000; ++step) {
        const auto sender = static_cast<Rank>(random() % 8 % Network::senders);
        const Word key = random() >> (random() % 2 == 0 ? 0 : 50 + random() % 14);
        random() % 1000 == 0 ? network.add_alone(sender, key) : network.add(sender, key);
        if (random() % 300 == 0) network.send_a_run(sender);
        if (random() % 50'000 == 0) network.bins[sender].sweep();
        if (random() % 100 == 0) network.deliver_some(static_cast<Rank>(random() % map->ranks()));
        if (step % 120'000 == 0) network.end_phase();
      }
    }
  }
}

TEST(KeyBins, ALoneKeyLeavesBesideAStream) {
  Network network{fresh_map(64), 16, 1 << 20};
  network.add(0, 1);
  const KeyBins& bins = network.bins[0];
  for (Word step = 0; step <= 3 * bins.count() * bins.capacity(); ++step) network.add(0, 2);
  network.deliver_all();
  EXPECT_FALSE(network.owed.contains(1));
  network.end_phase();
}

TEST(KeyBins, AreNotUsedInTooLittleMemoryOrIfOneRankOwnsAll) {
  KeyIntake intake;
  EXPECT_FALSE((KeyBins{intake, fresh_map(4096), 0, 16, 1 << 18}.is_usable()));
  EXPECT_FALSE((KeyBins{intake, regrouped_map(4, 3, 0), 0, 16, 8 << 20}.is_usable()));
  const KeyBins usual{intake, fresh_map(4096), 0, 16, 8 << 20};
  EXPECT_THAT(usual.memory_bound_bytes(),
              testing::AllOf(testing::Gt(7 << 20), testing::Lt(8 << 20)));
}

}  // namespace
}  // namespace relay::detail
