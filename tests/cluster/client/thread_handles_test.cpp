// Many threads update containers at once, each through handles of its own.
#include <gmock/gmock.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <optional>
#include <thread>

#include "updates_fixture.hpp"

namespace cluster {
namespace {

using relay::Rank;
using relay::Status;
using testing::HasSubstr;
using ThreadHandles = UpdatesScenario;
using Word = std::uint64_t;

constexpr Word threads = 3;

void in_each_thread(auto work) {
  std::vector<std::jthread> team;
  for (Word thread = 0; thread < threads; ++thread) team.emplace_back(work, thread);
}

TEST_F(ThreadHandles, UpdateEveryKindOfContainerExactlyAndInOrder) {
  constexpr Word steps = 15'000;
  constexpr Word keys = 100;
  const Word senders = ranks * threads;
  Word whole_items = 0;
  relay::Array<Word> counts{updates, keys, tight};
  relay::HashMap<Word, Word, relay::Combining<relay::Add>> map{updates};
  relay::Lists<Word> lists{updates, senders};
  relay::HashSet<Word> set{updates};
  relay::Mailbox<Word> mailbox{updates, [&](Word key, Rank) { counts.add(key, 1); }, tight};
  relay::ByteMailbox bytes{updates, 64, [&](std::span<const std::byte> item, Rank from) {
                             if (std::ranges::equal(item, labelled_bytes(item.size(), from))) {
                               ++whole_items;
                             }
                           }};
  in_each_thread([&](Word thread) {
    relay::ThreadHandle own_counts{counts};
    relay::ThreadHandle own_map{map};
    relay::ThreadHandle own_lists{lists};
    relay::ThreadHandle own_set{set};
    relay::ThreadHandle own_mailbox{mailbox};
    relay::ThreadHandle own_bytes{bytes};
    const Word sender = self * threads + thread;
    for (Word step = 0; step < steps; ++step) {
      own_counts.add(step % keys, 1);
      own_map.add(step % keys, 1);
      own_lists.append(sender, step);
      own_set.insert(sender * steps + step);
      if (step > 0) own_set.erase(sender * steps + step);
      own_mailbox.send(static_cast<Rank>(step % ranks), step % keys);
      own_bytes.send(next_rank(), labelled_bytes(step % 65, self));
    }
  });
  finish();

  for (const Word count : counts.local().values()) EXPECT_EQ(count, 2 * senders * steps / keys);
  EXPECT_EQ(map.local().size(), count_own(map, keys));
  for (const auto& [key, count] : map.local()) EXPECT_EQ(count, senders * steps / keys);
  for (const auto& list : lists.local().values()) {
    EXPECT_EQ(list.size(), steps);
    EXPECT_EQ(std::ranges::adjacent_find(list, std::greater_equal{}), list.end());
  }
  EXPECT_EQ(relay::Collectives{job}.all_reduce(set.local().size()), senders);
  EXPECT_EQ(whole_items, threads * steps);
}

TEST_F(ThreadHandles, ApplyToLargePartsSideBySideButNeverBesideAHandler) {
  // Enough for the map to split its segments and double its directory while threads share it.
  constexpr Word keys_a_rank = 300'000;
  const Word keys = keys_a_rank * ranks;
  relay::Array<Word> counts{updates, keys};
  relay::HashMap<Word, Word> map{updates};
  Word looks = 0;
  relay::Mailbox<Word> mailbox{updates, [&](Word, Rank) {
                                 const std::size_t entries = map.local().size();
                                 std::this_thread::yield();
                                 EXPECT_EQ(map.local().size(), entries);
                                 ++looks;
                               }};
  constexpr Word keys_a_look = 30'000;
  in_each_thread([&](Word thread) {
    relay::ThreadHandle own_counts{counts};
    relay::ThreadHandle own_map{map};
    relay::ThreadHandle own_mailbox{mailbox};
    const Word first = (self + thread) % ranks * keys_a_rank;
    for (Word key = first; key < first + keys_a_rank; ++key) {
      own_counts.add(key, key + 1);
      own_map.add(key, key + 1);
      if (key % keys_a_look != 0) continue;
      own_mailbox.send(next_rank(), key);
      own_mailbox.flush();
    }
  });
  finish();

  Word wrong = 0;
  const auto check = [&](Word key, Word sum) { wrong += sum == threads * (key + 1) ? 0 : 1; };
  counts.local().for_each(check);
  map.local().for_each(check);
  EXPECT_EQ(wrong, 0U);
  EXPECT_EQ(looks, threads * keys_a_rank / keys_a_look);
  EXPECT_EQ(counts.statistics().pushed, threads * keys_a_rank);
  EXPECT_EQ(counts.statistics().pulled, threads * keys_a_rank);
  EXPECT_EQ(relay::Collectives{job}.all_reduce(map.local().size()), keys);
}

TEST_F(ThreadHandles, AFinishIsRefusedWhileOneHoldsUpdates) {
  relay::Array<Word> counts{updates, 1};
  relay::ThreadHandle handle{counts};
  EXPECT_THROW(handle.add(1, 1), relay::MisuseError);
  for (Word phase = 1; phase <= 2; ++phase) {
    handle.add(0, 1);
    EXPECT_THROW((void)updates.finish(), relay::MisuseError);
    handle.flush();
    finish();
    for (const Word count : counts.local().values()) EXPECT_EQ(count, phase * ranks);
  }
}

TEST_F(ThreadHandles, OneThatIsSharedFailsThePhase) {
  relay::Array<Word> counts{updates, 1};
  relay::ThreadHandle handle{counts};
  if (self == 0) in_each_thread([&](Word /*thread*/) { handle.add(0, 1); });
  ASSERT_EQ(updates.finish(), Status::failed);
  EXPECT_EQ(updates.failure()->reason, relay::Reason::misuse);
  EXPECT_THAT(updates.failure()->message, HasSubstr("ThreadHandle of its own"));
  expect_recovery(ranks);
}

TEST_F(ThreadHandles, AFlushByAnotherThreadFailsThePhase) {
  relay::Array<Word> counts{updates, 1};
  relay::ThreadHandle handle{counts};
  handle.add(0, 1);
  if (self == 0) std::thread{[&] { handle.flush(); }}.join();
  handle.flush();
  ASSERT_EQ(updates.finish(), Status::failed);
  EXPECT_EQ(updates.failure()->reason, relay::Reason::misuse);
  EXPECT_THAT(updates.failure()->message, HasSubstr("another thread's handle"));
  expect_recovery(ranks);
}

TEST_F(ThreadHandles, OneThatOverlapsAPlainCallFailsThePhaseAndMayGoOn) {
  relay::Array<Word> counts{updates, ranks};
  relay::Mailbox<Word> in_a_call{updates, [&](Word, Rank) {
                                   in_each_thread([&](Word /*thread*/) {
                                     relay::ThreadHandle handle{counts};
                                     for (Word step = 0; step < 1'000'000; ++step)
                                       handle.add(step % ranks, 1);
                                   });
                                 }};
  if (self == 0) in_a_call.send(0, 0);
  ASSERT_EQ(updates.finish(), Status::failed);
  EXPECT_EQ(updates.failure()->reason, relay::Reason::misuse);
  expect_recovery(ranks);
}

/// Such a read would apply the counts that wait, so it is no less a write than an update is.
TEST_F(ThreadHandles, AReadOfALargePartThatOverlapsACallFailsThePhase) {
  relay::HashMap<Word, Word> map{updates};
  bool has_read = false;
  relay::Mailbox<Word> in_a_call{updates, [&](Word, Rank) {
                                   std::thread{[&] { (void)map.local().size(); }}.join();
                                   has_read = true;
                                 }};
  for (Word key = 0; map.local().peak_buffer_bytes() == 0; ++key) map.add(key, 1);
  in_a_call.send(0, 0);
  while (!has_read) {
    for (Word key = 0; key < 10'000; ++key) map.add(key, 1);
    updates.begin_and_serve();
  }
  ASSERT_EQ(updates.finish(), Status::failed);
  EXPECT_THAT(updates.failure()->message, HasSubstr("two threads at once"));
  expect_recovery(ranks);
}

TEST_F(ThreadHandles, AnotherThreadMayDestroyOne) {
  Word items = 0;
  relay::Mailbox<Word> words{updates, [&](Word, Rank) { ++items; }};
  relay::ByteMailbox bytes{updates, 8, [&](std::span<const std::byte>, Rank) { ++items; }};
  {
    std::optional<relay::ThreadHandle<relay::Mailbox<Word>>> own_words;
    std::optional<relay::ThreadHandle<relay::ByteMailbox>> own_bytes;
    const std::jthread worker{[&] {
      own_words.emplace(words).send(next_rank(), 1);
      own_bytes.emplace(bytes).send(next_rank(), labelled_bytes(8, self));
    }};
  }
  finish();
  EXPECT_EQ(items, 2U);
}

TEST_F(ThreadHandles, AHandlerThatThrowsFailsThePhaseAndNotTheThread) {
  relay::Array<Word> counts{updates, 1};
  const auto misuse = [&](Word, Rank) { relay::ThreadHandle{counts}.add(0, 1); };
  relay::Mailbox<Word> mailbox{updates, misuse, tight};
  in_each_thread([&](Word /*thread*/) {
    relay::ThreadHandle handle{mailbox};
    for (Word step = 0; self == 0 && step < 100'000; ++step) handle.send(0, step);
  });
  ASSERT_EQ(updates.finish(), Status::failed);
  EXPECT_THAT(updates.failure()->message, HasSubstr("a handler can't use a ThreadHandle"));
  expect_recovery(ranks);
}

TEST_F(ThreadHandles, OutliveALoss) {
  relay::Array<Word> counts{updates, 100, tight};
  in_each_thread([&](Word /*thread*/) {
    relay::ThreadHandle handle{counts};
    for (Word step = 0; step < 100'000; ++step) {
      if (self == 1 && step == 30'000) (void)std::raise(SIGKILL);
      handle.add(step % 100, 1);
    }
  });
  ASSERT_EQ(updates.finish(), Status::failed);
  EXPECT_THAT(updates.failure()->lost, testing::ElementsAre(1));
  expect_recovery(ranks - 1);
}

TEST_F(ThreadHandles, OneThatOutlivesItsContainerIsRefused) {
  std::optional<relay::Array<Word>> counts{std::in_place, updates, 1};
  std::optional<relay::Mailbox<Word>> words{std::in_place, updates, [](Word, Rank) {}};
  std::optional<relay::ByteMailbox> bytes{std::in_place, updates, 8, [](auto, Rank) {}};
  relay::ThreadHandle own_counts{*counts};
  relay::ThreadHandle own_words{*words};
  relay::ThreadHandle own_bytes{*bytes};
  finish();
  bytes.reset();
  words.reset();
  counts.reset();
  EXPECT_THROW(own_counts.add(0, 1), relay::MisuseError);
  EXPECT_THROW(own_words.send(0, 1), relay::MisuseError);
  EXPECT_THROW(own_bytes.send(0, {}), relay::MisuseError);
  own_counts.flush();
  finish();
}

TEST_F(ThreadHandles, AContainerThatGoesWhileOneHoldsUpdatesFailsTheJob) {
  {
    auto phases = std::make_unique<relay::Updates>(job);
    auto counts = std::make_unique<relay::Array<Word>>(*phases, 1);
    relay::ThreadHandle handle{*counts};
    ASSERT_EQ(phases->finish(), Status::done);
    handle.add(0, 1);
    counts.reset();
    phases.reset();
  }
  ASSERT_EQ(updates.finish(), Status::failed);
  EXPECT_EQ(updates.failure()->reason, relay::Reason::misuse);
  EXPECT_THAT(updates.failure()->message, HasSubstr("ThreadHandle still held updates"));
  expect_recovery(ranks);
}

TEST_F(ThreadHandles, OneThatHoldsUpdatesRefusesAForkedChilds) {
  relay::Array<Word> counts{updates, 1};
  relay::ThreadHandle handle{counts};
  handle.add(0, 1);
  const pid_t child = ::fork();
  if (child == 0) {
    try {
      handle.add(0, 1);
    } catch (const relay::MisuseError&) {
      ::_exit(0);
    }
    ::_exit(1);
  }
  int status = -1;
  ASSERT_EQ(::waitpid(child, &status, 0), child);
  EXPECT_EQ(status, 0);
  handle.flush();
  finish();
  for (const Word count : counts.local().values()) EXPECT_EQ(count, ranks);
}

}  // namespace
}  // namespace cluster
