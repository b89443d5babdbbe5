// What waits beyond a cap goes to a scratch file, and containers keep to the memory that the manual
// gives them.
#include <gmock/gmock.h>
#include <sys/resource.h>
#include <unistd.h>

#include <array>
#include <chrono>
#include <csignal>
#include <deque>
#include <fstream>
#include <random>
#include <string>
#include <thread>

#include "board.hpp"
#include "os/scratch_file.hpp"
#include "updates_fixture.hpp"

namespace cluster {
namespace {

using namespace std::chrono_literals;
using relay::Rank;
using Word = std::uint64_t;
using Post = relay::Mailbox<Word>;
using Lists = relay::KeyedLists<Word, Word>;

constexpr std::size_t mebibyte = 1 << 20;

struct Concatenate {
  void operator()(std::string& text, const std::string& more) const { text += more; }
};

struct AddLength {
  void operator()(Word& sum, const std::string& text) const { sum += text.size(); }
};

using Lengths = relay::HashMap<Word, Word, AddLength, std::string>;

std::size_t resident_bytes() {
  std::size_t size = 0;
  std::size_t resident = 0;
  std::ifstream{"/proc/self/statm"} >> size >> resident;
  return resident * ::sysconf(_SC_PAGESIZE);
}

std::size_t peak_bytes() {
  rusage usage{};
  ::getrusage(RUSAGE_SELF, &usage);
  return static_cast<std::size_t>(usage.ru_maxrss) << 10;
}

class BoundedMemory : public UpdatesScenario {
 protected:
  static constexpr Word cap_items = 1 << 14;
  static inline const relay::UpdateOptions capped{.conveyor = tiny_buffers,
                                                  .overflow_bytes = cap_items * 16};

  static Word key_of(const auto& map, Rank owner) {
    Word key = 0;
    while (map.owner(key) != owner) ++key;
    return key;
  }

  /// Stays outside Relay until a count that has begun stands still.
  void rest_while_it_grows(const Counter& count) {
    while (count == 0 && !job.failure()) std::this_thread::sleep_for(1ms);
    for (Word seen = 0; std::exchange(seen, count.load()) != count;)
      std::this_thread::sleep_for(500ms);
  }
};

class BeyondTheCap : public BoundedMemory {
 protected:
  void SetUp() override {
    if (!relay::os::ScratchFile::try_make()) GTEST_SKIP() << "no disk has room for scratch files";
  }
};

TEST_F(BeyondTheCap, OneCallMaySendAnyAmountInOrderAndWithinTheBound) {
  constexpr Word count = 40 * cap_items;
  const std::size_t heap_before = heap_bytes();
  Word handled = 0;
  Word late = 0;
  Post sink{updates, [&](Word item, Rank /*from*/) { late += item != handled++ ? 1 : 0; }, capped};
  const auto fan_out = [&](Word /*item*/, Rank /*from*/) {
    for (Word item = 0; item < count; ++item) sink.send(next_rank(), item);
    EXPECT_GT(updates.backlog_bytes(), 8 * mebibyte);
    EXPECT_LE(heap_bytes(), heap_before + updates.memory_bound_bytes());
  };
  Post start{updates, fan_out, with_label(1, capped)};
  start.send(job.rank(), 0);
  finish();
  EXPECT_EQ(handled, count);
  EXPECT_EQ(late, 0);
  EXPECT_EQ(updates.backlog_bytes(), 0);
}

TEST_F(BeyondTheCap, ACircleThatEndsIsDone) {
  constexpr Word depth = 16;
  Word leaves = 0;
  const auto split = [&](Post& post, Word left) {
    if (left == 0) ++leaves;
    for (int child = 0; left > 0 && child < 2; ++child) post.send(next_rank(), left - 1);
  };
  Post post{updates, [&](Word left, Rank /*from*/) { split(post, left); }, capped};
  post.send(next_rank(), depth);
  finish();
  EXPECT_EQ(leaves, Word{1} << depth);
}

TEST_F(BeyondTheCap, LargeCallsInTwoMailboxesFeedLaterOnes) {
  constexpr Word burst = cap_items * 3 / 4;
  constexpr Word copies = 16;
  const auto send = [](Post& post, Word items) {
    for (Word item = 0; item < items; ++item) post.send(0, item);
  };
  Word splits = 0;
  Word received = 0;
  std::optional<Post> split;
  std::optional<Post> sink;
  Post parse{updates, [&](auto, auto) { send(*split, copies); }, with_label(1, capped)};
  Post count{updates, [&](auto, auto) { send(*sink, copies); }, with_label(2, capped)};
  split.emplace(
      updates, [&](auto, auto) { send(count, ++splits == 1000 ? burst : 0); },
      with_label(3, capped));
  sink.emplace(
      updates, [&](auto, auto) { ++received; }, with_label(4, capped));
  Post start{updates, [&](auto, auto) { send(parse, burst), send(count, burst); }};
  if (self == 0) start.send(0, 0);
  finish();
  EXPECT_EQ(received, self == 0 ? 2 * burst * copies : 0);
}

TEST_F(BeyondTheCap, APauseOnlyDelaysSeveralHandlersOfALaterMailbox) {
  constexpr Word calls = 10;
  constexpr Word call_items = cap_items / 3;
  const Board board{job, 1};
  Counter& called = board.counters()[0];
  Word received = 0;
  std::optional<Post> sink;
  const auto pass_on = [&](Word /*call*/, Rank /*from*/) {
    for (Word item = 0; item < call_items; ++item) sink->send(1, item);
    ++called;
  };
  std::deque<Post> sources;
  while (sources.size() < 8) sources.emplace_back(updates, pass_on, with_label(sources.size() + 1));
  sink.emplace(
      updates, [&](auto, auto) { ++received; }, capped);
  finish();
  if (self == 1) rest_while_it_grows(called);
  for (Word call = 0; self == 0 && call < calls; ++call) {
    for (Post& source : sources) source.send(0, call);
  }
  finish();
  EXPECT_EQ(received, self == 1 ? calls * sources.size() * call_items : 0);
}

TEST_F(BeyondTheCap, AWalkMaySendItsOwnPartAnyAmount) {
  constexpr Word adds = 20 * cap_items;
  relay::HashMap<Word, Word> map{updates, capped};
  const Word own = key_of(map, job.rank());
  map.add(own, 3);
  finish();
  map.local().for_each([&](Word key, Word /*count*/) {
    for (Word add = 0; add < adds; ++add) map.add(key, 3);
  });
  finish();
  EXPECT_THAT(map.local().find(own), testing::Pointee(3 * (adds + 1)));
}

TEST_F(BeyondTheCap, UpdatesWaitForATargetInAPlainEpoch) {
  constexpr Word adds = 20 * cap_items;
  relay::Conveyor<Word> plain{job};
  relay::Array<Word> counts{updates, ranks, capped};
  plain.begin();
  for (Word add = 0; self == 0 && add < adds; ++add) counts.add(1, 3);
  while (still_working(plain, true)) {
  }
  finish();
  EXPECT_EQ(counts.local().values()[0], self == 1 ? 3 * adds : 0);
}

TEST_F(BeyondTheCap, MessagesWaitForAWalkInTheFile) {
  constexpr Word count = 3000;
  const std::string text(10'000, 'A');
  Lengths lengths{updates, capped};
  const Word own = key_of(lengths, job.rank());
  lengths.update(own, "");
  finish();
  const std::size_t heap_before = heap_bytes();
  lengths.local().for_each([&](Word key, Word /*sum*/) {
    for (Word step = 0; step < count; ++step) lengths.update_here(key, text);
    EXPECT_LT(heap_bytes(), heap_before + mebibyte);
  });
  EXPECT_THAT(lengths.local().find(own), testing::Pointee(count * text.size()));
  finish();
}

TEST_F(BoundedMemory, MessagesThatWaitForAWalkKeepTheirKeysAndOrder) {
  relay::HashMap<Word, std::string, Concatenate> texts{updates};
  const Word own = key_of(texts, job.rank());
  texts.update_here(own, "a");
  texts.update_here(own, *texts.local().find(own));
  texts.local().for_each([&](Word key, const std::string& text) {
    texts.update_here(key, "b");
    EXPECT_THROW(texts.update_here(key_of(texts, next_rank()), "x"), relay::MisuseError);
    texts.update_here(key, text);
  });
  texts.update_here(own, "c");
  finish();
  EXPECT_THAT(texts.local().find(own), testing::Pointee(std::string{"aabaac"}));
}

/// Rank 0 sends to rank 2 inside a walk, while rank 1 sends that part messages.
TEST_F(BoundedMemory, AWalkThatWaitsForAPausedTargetHoldsBackMessages) {
  deny_scratch_files();
  constexpr Word count = 4 * cap_items;
  const Board board{job, 2};
  Counter& has_begun = board.counters()[0];
  Counter& sent = board.counters()[1];
  Lengths lengths{updates, capped};
  relay::Array<Word> sums{updates, ranks, tight};
  const Word key = key_of(lengths, 0);
  lengths.update(key, "");
  finish();
  if (self == 2) rest_while_it_grows(sent);
  lengths.local().for_each([&](Word /*key*/, Word /*sum*/) {
    ++has_begun;
    for (Word add = 0; add < count; ++add) sums.add(2, 1);
  });
  while (self == 1 && has_begun == 0) updates.begin_and_serve();
  for (; self == 1 && sent < count; ++sent) lengths.update(key, "ACGT");
  finish();
  lengths.local().for_each([&](Word /*key*/, Word sum) { EXPECT_EQ(sum, 4 * count); });
}

TEST_F(BoundedMemory, MessagesWaitInNoBuffer) {
  constexpr Word keys = 1'000'000;
  Lengths lengths{updates, {.buffer_bytes = 8 * mebibyte, .may_reorder_keys = true}};
  lengths.reserve(keys);
  for (Word key = 0; key < keys; ++key) lengths.update(key, "");
  finish();
  const std::size_t before = peak_bytes();
  const std::string text(2000, 'A');
  for (Word key = 0; key < keys / 8; ++key) lengths.update(key, text);
  finish();
  EXPECT_LT(peak_bytes(), before + 16 * mebibyte);
}

TEST_F(BoundedMemory, ALongListOfWideElementsGrowsInPlace) {
  using Wide = std::array<Word, 16>;
  constexpr Word count = (1 << 20) + 1000;
  relay::KeyedLists<Word, Wide> lists{updates};
  const std::size_t before = peak_bytes();
  for (Word index = 0; index < count; ++index) lists.append(1, {index});
  finish();
  EXPECT_LT(peak_bytes(), before + count * sizeof(Wide) * 3 / 2);
  Word late = 0;
  Word index = 0;
  for (const Wide& element : lists.local().list(1)) late += element[0] != index++ ? 1 : 0;
  EXPECT_EQ(index, count);
  EXPECT_EQ(late, 0);
}

TEST_F(BoundedMemory, SoDoesOneThatNoBatchBeginsWith) {
  constexpr Word count = (1 << 24) + 1000;
  Lists lists{updates};
  const std::size_t before = peak_bytes();
  for (Word index = 0; index < count;) {
    lists.update_here([&](auto update) {
      update(2, index);
      for (int step = 0; step < 100; ++step) update(1, index++);
    });
  }
  finish();
  EXPECT_LT(peak_bytes(), before + count * sizeof(Word) * 3 / 2);
}

TEST_F(BoundedMemory, ChangesThatAreGivenUpTakeNoMemory) {
  using Shards = relay::detail::ArrayShards<relay::ArrayPart<Word>>;
  relay::ArrayPart<Word> part{job, mebibyte};
  relay::detail::Bytes saved;
  relay::detail::ShardWriter writer{saved, Shards::shape_of(part)};
  Shards::save(part, 0, 1, writer);
  writer.finish();
  part.fill([](Word index) { return index + 1; });
  const std::array<std::string_view, 1> chain{saved};
  std::array<relay::detail::Bytes, 16> changes;
  EXPECT_FALSE(Shards::save_changes(part, {.shards = chain, .most_bytes = mebibyte}, changes));
  EXPECT_THAT(changes, testing::Each(testing::IsEmpty()));
}

TEST_F(BoundedMemory, RestoredListsLeaveNoCopyInTheHeap) {
  relay::Checkpoints checkpoints;
  const auto attempt = [&](relay::Job& now) {
    relay::Updates phases{now};
    Lists lists{phases};
    relay::State state{checkpoints, phases};
    const auto fill = [&](Word /*phase*/) {
      std::mt19937_64 random(self);
      for (int list = 0; list < 700'000; ++list) {
        const Word key = random();
        for (int element = 0; element < 4; ++element) lists.append(key, random());
      }
    };
    if (state.run(1, fill) == relay::Status::failed) return relay::Status::failed;
    if (now.generation() == 0 && self == 1) (void)std::raise(SIGKILL);
    if (now.generation() > 0) {
      const std::size_t before = resident_bytes();
      ::malloc_trim(0);
      EXPECT_LT(before, resident_bytes() + lists.local().memory_bytes() / 4);
    }
    return relay::Collectives{now}.barrier();
  };
  EXPECT_FALSE(job.run_with_recovery(attempt));
}

}  // namespace
}  // namespace cluster
