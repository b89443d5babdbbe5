// Erasing, walks, initial values, operations, sets and gathers of lists, on real processes.
#include <gmock/gmock.h>

#include <algorithm>
#include <csignal>
#include <limits>
#include <map>
#include <numeric>
#include <optional>
#include <set>
#include <vector>

#include "../../support/call_closure.hpp"
#include "updates_fixture.hpp"

namespace cluster {
namespace {

using relay::Fate;
using Word = std::uint64_t;
using List = std::vector<Word>;
using Counts = relay::HashMap<Word, Word, relay::Erasable<relay::Add>>;

struct Kmer {
  Word bits;
  RELAY_FIELDS(bits)

  Word placed_by() const { return bits / 100; }
};

/// The entry goes when it is back at 0.
struct AddOrDrop {
  Fate operator()(std::int64_t& sum, std::int64_t amount) const {
    sum += amount;
    return sum == 0 ? Fate::drop : Fate::keep;
  }
};

class Maps : public UpdatesScenario {
 protected:
  /// Each key below `end` is met by one process.
  void for_share_of(Word end, auto visit) const {
    for (Word key = self; key < end; key += ranks) visit(key);
  }

  /// The part has just those of its keys below `end` for which expected(key) is a value.
  void expect_entries(const auto& map, Word end, auto expected) const {
    std::size_t count = 0;
    for (Word key = 0; key < end; ++key) {
      const auto* const found = map.local().find({key});
      const std::optional wanted = expected(key);
      ASSERT_EQ(found != nullptr, wanted && map.owner({key}) == job.rank()) << key;
      if (found == nullptr) continue;
      ASSERT_EQ(*found, *wanted) << key;
      ++count;
    }
    EXPECT_EQ(map.local().size(), count);
  }

  void expect_failure(relay::Reason reason, const char* words) {
    ASSERT_EQ(updates.finish(), relay::Status::failed);
    EXPECT_EQ(updates.failure()->reason, reason);
    EXPECT_THAT(updates.failure()->message, testing::HasSubstr(words));
    expect_recovery(ranks);
  }
};

template <typename Value>
std::optional<Value> only_if(bool is_there, Value value) {
  return is_there ? std::optional{value} : std::nullopt;
}

void expect_misuse(const std::function<void()>& call) {
  EXPECT_THROW(call(), relay::MisuseError);
}

TEST_F(Maps, ARemoteEraseKeepsItsPlaceAmongUpdates) {
  constexpr Word keys = 9000;
  Counts map{updates, tight};
  relay::Mailbox<Word> erase_for_me{updates, [&](Word key, relay::Rank) { map.erase(key); }};
  for_share_of(keys, [&](Word key) {
    map.add(key, 5);
    if (key % 3 != 2) map.erase(key);
    if (key % 3 != 0) map.add(key, 1);
    map.erase(key + keys);
  });
  finish();
  expect_entries(map, keys, [](Word key) { return only_if<Word>(key % 3 != 0, key % 3 * 5 - 4); });
  for_share_of(keys, [&](Word key) { erase_for_me.send(next_rank(), key); });
  finish();
  EXPECT_EQ(map.local().size(), 0);
}

TEST_F(Maps, APartMayBeChangedErasedFromAndCleared) {
  constexpr Word keys = 9000;
  relay::HashMap<Word, Word> map{updates};
  for_share_of(keys, [&](Word key) { map.add(key, key); });
  finish();
  auto& part = map.local();
  part.for_each([](Word /*key*/, Word& value) { value *= 2; });
  for (const auto& [key, value] : part) value += key;
  EXPECT_EQ(std::ranges::count_if(part, [](auto entry) { return entry.value == 3 * entry.key; }),
            count_own(map, keys));
  EXPECT_EQ(part.erase_if([](Word /*key*/, Word value) { return value < 3000; }),
            count_own(map, Word{1000}));
  EXPECT_EQ(part.erase(1000), map.owner(1000) == job.rank());
  EXPECT_FALSE(part.erase(1000));
  expect_entries(map, keys, [](Word key) { return only_if(key > 1000, 3 * key); });
  part.clear();
  map.add(2000, 1);
  finish();
  expect_entries(map, keys, [&](Word key) { return only_if(key == 2000, ranks); });
}

TEST_F(Maps, ValuesStartAsTheOperationOrTheProgramSays) {
  relay::HashMap<Word, int, relay::Min> least{updates};
  relay::HashMap<Word, double, relay::Combining<relay::Max>> greatest{updates};
  relay::HashMap<Word, Word, relay::Assign> last{updates};
  relay::HashMap<Word, Word> sums{updates, relay::Initial{100}};
  relay::Array<int, relay::Min> distances{updates, 2 * ranks};
  relay::Array<int> credit{updates, ranks, relay::Initial{-7}};
  constexpr Word keys = 3000;
  // The second round finds what moving from the parts has left.
  for (int round = 0; round < 2; ++round) {
    for (Word key = 0; key < keys; ++key) {
      least.update(key, 5 + job.rank());
      greatest.update(key, -1.5 - job.rank());
      for (const Word value : {Word{9}, key}) last.update(key, value);
      sums.add(key, 1);
    }
    distances.update(next_rank(), 3);
    credit.add(next_rank(), 1);
    finish();
    expect_entries(least, keys, [](Word) { return 5; });
    expect_entries(greatest, keys, [](Word) { return -1.5; });
    expect_entries(last, keys, [](Word key) { return key; });
    expect_entries(sums, keys, [&](Word) { return 100 + ranks; });
    EXPECT_THAT(distances.local().values(),
                testing::ElementsAre(3, std::numeric_limits<int>::max()));
    const auto taken = std::move(credit.local());
    EXPECT_THAT(taken.values(), testing::ElementsAre(-6));
    last.local().clear();
    sums.local() = last.local();
  }
}

TEST_F(Maps, AnOperationSeesItsKeyAndMayDropTheEntry) {
  constexpr Word keys = 9000;
  const auto keep_odd = [](Word key, Word& value, Word amount) {
    value += key + amount;
    return key % 2 == 1 ? Fate::keep : Fate::drop;
  };
  const auto note_index = [](Word index, Word& value, Word amount) { value = index + amount; };
  relay::HashMap<Word, Word, decltype(keep_odd)> map{updates};
  relay::Array<Word, decltype(note_index)> array{updates, keys};
  for_share_of(keys, [&](Word key) {
    map.update(key, 1);
    array.update(keys - 1 - key, 1);
  });
  finish();
  expect_entries(map, keys, [](Word key) { return only_if(key % 2 == 1, key + 1); });
  array.local().for_each([](Word index, Word value) { ASSERT_EQ(value, index + 1); });
}

TEST_F(Maps, KeysThatArePlacedAlikeHaveOneOwner) {
  constexpr Word keys = 20'000;
  relay::HashMap<Kmer, Word> map{updates};
  for_share_of(keys, [&](Word key) {
    ASSERT_EQ(map.owner({key}), map.owner({key - key % 100}));
    map.add({key}, key);
  });
  finish();
  expect_entries(map, keys, [](Word key) { return key; });
  EXPECT_GT(map.local().size(), keys / ranks / 2);
}

TEST_F(Maps, ASetHasWhatWasInsertedAndNotErased) {
  constexpr Word keys = 9000;
  relay::HashSet<Word> set{updates, tight};
  relay::Gather gather{updates, set};
  for_share_of(keys, [&](Word key) {
    set.insert(key);
    set.insert(key);
    if (key % 3 == 1) set.erase(key);
  });
  finish();
  set.local().erase_if([](Word key) { return key % 3 == 2; });
  std::set<Word> own;
  for (Word key = 0; key < keys; ++key) {
    if (key % 3 == 0 && set.owner(key) == job.rank()) own.insert(key);
    gather.ask(key);
  }
  finish();
  EXPECT_EQ(std::set<Word>(set.local().begin(), set.local().end()), own);
  set.local().for_each([&](Word key) { EXPECT_EQ(own.erase(key), 1); });
  EXPECT_TRUE(own.empty());
  const auto answers = gather.take_optional_answers();
  for (Word key = 0; key < keys; ++key) ASSERT_EQ(answers.at(key).has_value(), key % 3 == 0);
}

TEST_F(Maps, AGatherTellsAbsentFromZero) {
  relay::HashMap<Word, int, relay::Min> least{updates, relay::Initial{99}};
  relay::Gather gather{updates, least};
  least.update(1, 5 + job.rank());
  least.update(2, 0);
  finish();
  gather.ask(List{1, 3, 2});
  finish();
  EXPECT_THAT(gather.take_optional_answers(), testing::ElementsAre(5, std::nullopt, 0));
  gather.ask(List{3, 2});
  finish();
  EXPECT_THAT(gather.take_answers(), testing::ElementsAre(99, 0));
}

TEST_F(Maps, AGatherBringsWholeLists) {
  constexpr Word count = 40;
  const auto list_at = [](Word key) {
    List list(key == 7 ? 20'000 : key % 5);
    std::iota(list.begin(), list.end(), key);
    return list;
  };
  relay::Lists<Word> lists{updates, count};
  relay::KeyedLists<Word, Word> keyed{updates};
  relay::Gather from_lists{updates, lists, tight};
  relay::Gather from_keyed{updates, keyed};
  lists.local().fill(list_at);
  for_share_of(count, [&](Word key) {
    for (const Word element : list_at(key)) keyed.append(key, element);
  });
  keyed.append(0, 1);
  finish();
  if (List* const emptied = keyed.local().find(0)) emptied->clear();
  for (Word key = 0; key < count; ++key) {
    from_lists.ask(key);
    from_keyed.ask(key);
  }
  finish();
  const auto plain = from_lists.take_answers();
  const auto optional = from_keyed.take_optional_answers();
  for (Word key = 0; key < count; ++key) {
    EXPECT_EQ(plain.at(key), list_at(key));
    EXPECT_EQ(optional.at(key), only_if(key == 0 || key % 5 != 0, list_at(key)));
  }

  relay::FlatAnswers<Word> expected;
  for (Word step = 0; step < 2 * count; ++step) {
    const Word key = step % count;
    from_keyed.ask(key);
    std::ranges::copy(list_at(key), std::back_inserter(expected.elements));
    expected.offsets.push_back(expected.elements.size());
    expected.found.push_back(key == 0 || key % 5 != 0 ? 1 : 0);
  }
  finish();
  const auto flat = from_keyed.take_flat_answers();
  EXPECT_EQ(flat.offsets, expected.offsets);
  EXPECT_EQ(flat.elements, expected.elements);
  EXPECT_EQ(flat.found, expected.found);
}

TEST_F(Maps, UpdatesWaitForTheEndOfAWalk) {
  constexpr Word keys = 20'000;
  Counts map{updates, tight};
  relay::Mailbox<Word> tell{updates, [&](Word key, relay::Rank) { map.add(key, 10); }};
  for_share_of(keys, [&](Word key) { map.add(key, 1); });
  finish();
  Word unchanged = 0;
  map.local().for_each([&](Word key, Word count) {
    unchanged += count;
    map.add(key + keys, 1);
    tell.send(next_rank(), (key + 1) % keys);
  });
  EXPECT_EQ(unchanged, count_own(map, keys));
  finish();
  expect_entries(map, 2 * keys, [](Word key) { return key < keys ? Word{11} : Word{1}; });

  for (const auto& [key, count] : map.local()) {
    map.erase(key);
    map.add(key + 2 * keys, count);
  }
  // These come after that process's own erasures.
  for (Word key = 0; key < keys; ++key) {
    if (map.owner(key) == job.rank()) map.add(key, 1);
  }
  finish();
  expect_entries(map, 4 * keys,
                 [](Word key) { return only_if<Word>(key / keys != 1, key / keys == 2 ? 11 : 1); });
}

TEST_F(Maps, TryUpdateAndProgressInAWalkLeaveItsPartStill) {
  constexpr Word keys = 5000;
  Counts map{updates, tight};
  for_share_of(keys, [&](Word key) { map.add(key, 1); });
  finish();
  const Word own = count_own(map, keys);
  Word visited = 0;
  Word unchanged = 0;
  map.local().for_each([&](Word key, Word count) {
    unchanged += count;
    for (const Word target : {key, key + keys}) {
      while (!map.try_update(target, 10) && !updates.failure()) updates.serve();
    }
    if (++visited < own) return;
    // The walk outlasts the arrival of everything that is meant for this part.
    const Word all = own + count_own(map, 2 * keys);
    while (map.statistics().pulled < all && !updates.failure()) updates.begin_and_serve();
    EXPECT_EQ(map.local().size(), own);
    EXPECT_EQ(*map.local().find(key), 1);
  });
  EXPECT_EQ(unchanged, own);
  finish();
  expect_entries(map, 2 * keys, [](Word key) { return key < keys ? Word{11} : Word{10}; });
}

TEST_F(Maps, AnArrayFindsItsOwnElementsByIndex) {
  constexpr Word size = 11;
  relay::Lists<Word> lists{updates, size};
  lists.local().fill([](Word index) { return List{index}; });
  for (Word index = 0; index < size; ++index) {
    const List* const found = lists.local().find(index);
    EXPECT_EQ(found ? *found : List{}, index % ranks == self ? List{index} : List{});
  }
  EXPECT_THROW(lists.local().find(size), relay::MisuseError);
}

TEST_F(Maps, ListsAndACombiningMapMayBeUpdatedInTheirOwnWalks) {
  constexpr Word keys = 5000;
  relay::HashMap<Word, Word, relay::Combining<relay::Add>> map{updates, tight};
  relay::Lists<Word> lists{updates, ranks, tight};
  for_share_of(keys, [&](Word key) { map.add(key, 1); });
  lists.local().fill([](Word) { return List(keys, 1); });
  finish();
  lists.local().for_each([&](Word index, const List& list) {
    for (const Word element : list) lists.append((index + 1) % ranks, element + 1);
  });
  lists.append(next_rank(), 3);
  finish();
  map.local().for_each([&](Word /*key*/, Word count) { map.add(0, count); });
  finish();
  expect_entries(map, keys, [](Word key) { return key == 0 ? keys + 1 : 1; });
  List expected(keys, 1);
  expected.resize(2 * keys, 2);
  expected.push_back(3);
  EXPECT_EQ(lists.local().values()[0], expected);
}

TEST_F(Maps, NothingMayMoveEntriesUnderAWalkOrAnOperation) {
  std::function<void()> expect_refusals;
  const auto meddle = [&](Word& value, Word amount) {
    value += amount;
    if (amount == 2) expect_refusals();
  };
  relay::HashMap<Word, Word, decltype(meddle)> map{updates, {}, meddle};
  auto& part = map.local();
  auto other = part;
  expect_refusals = [&] {
    expect_misuse([&] { part.erase(1); });
    expect_misuse([&] { part.erase_if([](Word, Word) { return true; }); });
    expect_misuse([&] { part.clear(); });
    expect_misuse([&] { part.reserve(10'000); });
    expect_misuse([&] { part = other; });
    expect_misuse([&] { other = std::move(part); });
  };
  for_share_of(100, [&](Word key) { map.update(key, 1 + key % 2); });
  finish();
  for ([[maybe_unused]] const auto& entry : part) expect_refusals();
  part.for_each([&](Word, Word) { expect_refusals(); });
  expect_entries(map, 100, [](Word key) { return 1 + key % 2; });
}

TEST_F(Maps, AFinishInAWalkThatHoldsUpdatesFailsThePhase) {
  relay::HashMap<Word, Word> map{updates};
  for_share_of(100, [&](Word key) { map.add(key, 1); });
  finish();
  const auto entry = map.local().begin();
  if (self == 0) map.add(1, 1);
  expect_failure(relay::Reason::misuse, "iterator");
  EXPECT_EQ(entry->value, 1);
}

TEST_F(Maps, AWalkHoldsNoMoreThanTheCap) {
  deny_scratch_files();
  relay::UpdateOptions capped = tight;
  capped.overflow_bytes = 4096;
  relay::HashMap<Word, Word> map{updates, capped};
  for_share_of(100, [&](Word key) { map.add(key, 1); });
  finish();
  map.local().for_each([&](Word key, Word /*count*/) {
    while (!updates.failure()) map.add(key, 1);
  });
  expect_failure(relay::Reason::overflow, "overflow_bytes");
}

/// A process dies in each of three phases, the last of which is resumed.
struct ThreeLosses {
  static constexpr Word keys = 30'000;
  static constexpr Word slices = 24;

  void die_once_in(Word phase) const {
    if (job.rank() == 1 && launched - job.size() == phase) static_cast<void>(std::raise(SIGKILL));
  }

  void run_plain_phase(Word phase) {
    counts.local().erase_if([](Word key, Word& count) { return ++count > 0 && key % 3 == 1; });
    for (Word key = job.rank(); key < keys; key += job.size()) {
      if (key > keys / 2) die_once_in(phase);
      if (phase == 0) {
        counts.add(key, 1);
        set.insert({key});
        sums.update({key}, 1);
      } else if (key % 3 == 0) {
        counts.erase(key);
        set.erase({key});
      }
    }
  }

  relay::Status run(relay::Checkpoints& checkpoints) {
    relay::State state{checkpoints, phases};
    const auto make = [&](Word /*round*/, Word slice, auto update) {
      for (Word key = slice; key < keys; key += slices) {
        if (slice >= slices / 2 && key > keys / 2) die_once_in(2);
        for (Word turn = 0; turn < key % 3; ++turn) update(Kmer{key}, -3);
      }
    };
    if (state.run(2, [&](Word phase) { run_plain_phase(phase); }) == relay::Status::failed)
      return relay::Status::failed;
    return state.run_resumable(sums, relay::Until{3}, slices, call_closure, make);
  }

  const relay::Job& job;
  Word launched;
  relay::Updates phases{job};
  Counts counts{phases, relay::Initial{100}};
  relay::HashSet<Kmer> set{phases};
  relay::HashMap<Kmer, std::int64_t, AddOrDrop> sums{phases, relay::Initial{2}};
};

TEST_F(Maps, AllOfItOutlivesLosses) {
  constexpr Word keys = ThreeLosses::keys;
  relay::Checkpoints checkpoints;
  const auto failure = job.run_with_recovery([&](relay::Job& now) {
    ThreeLosses program{now, ranks};
    const relay::Status status = program.run(checkpoints);
    if (status == relay::Status::failed) return status;
    EXPECT_EQ(now.size(), ranks - 3);
    expect_entries(program.counts, keys, [](Word key) { return only_if<Word>(key % 3 == 2, 102); });
    expect_entries(program.sums, keys, [](Word key) {
      return only_if<std::int64_t>(key % 3 != 1, key % 3 == 0 ? 3 : -1);
    });
    const auto& set = program.set;
    for (Word key = 0; key < keys; ++key) {
      EXPECT_EQ(set.local().contains({key}), key % 3 != 0 && set.owner({key}) == now.rank());
    }
    return program.phases.finish();
  });
  EXPECT_FALSE(failure);
}

TEST_F(Maps, AResumablePhaseRefusesAPartThatWasErasedFrom) {
  relay::Checkpoints checkpoints;
  relay::HashMap<Word, Word> map{updates};
  relay::State state{checkpoints, updates};
  ASSERT_EQ(state.run(1, [&](Word /*phase*/) { map.add(1, 1); }), relay::Status::done);
  map.local().erase(1);
  EXPECT_EQ(state.run_resumable(map, relay::Phase{1}, 4,
                                [](Word slice, auto update) { update(slice, 1); }),
            relay::Status::failed);
  expect_failure(relay::Reason::misuse, "since the last commit");
}

TEST_F(Maps, CountsThatWaitNeitherOvertakeAnEraseNorForgetTheInitialValue) {
  const Word keys = 200'000 * ranks;
  Counts erasable{updates};
  relay::HashMap<Word, Word> from_seven{updates, relay::Initial{7}};
  erasable.reserve(5 * keys);
  from_seven.reserve(5 * keys);
  for (int round = 0; round < 4; ++round) {
    for_share_of(keys, [&](Word key) {
      if (round == 2 && key % 2 == 0) erasable.erase(key);
      erasable.add(key, 1);
      from_seven.add(key, 1);
    });
  }
  finish();
  expect_entries(erasable, keys, [](Word key) { return 2 + key % 2 * 2; });
  expect_entries(from_seven, keys, [](Word) { return Word{11}; });
  EXPECT_TRUE(ranks > 1 || erasable.local().peak_buffer_bytes() > 0);
}

TEST_F(Maps, AppendsThatWaitKeepTheirOrderThroughReadsAndCaps) {
  const Word count = 150'001 * ranks;
  constexpr Word rounds = 6;
  relay::UpdateOptions capped;
  capped.buffer_bytes = 4 << 20;
  relay::Lists<Word> lists{updates, count, capped};
  relay::KeyedLists<Word, Word> keyed{updates};
  const auto list_at = [&](Word key) {
    List list(key == 0 ? rounds * 30'000 : rounds);
    std::iota(list.begin(), list.end(), key);
    return list;
  };
  for (Word round = 0; round < rounds; ++round) {
    for_share_of(count, [&](Word key) {
      const Word burst = key == 0 ? 30'000 : 1;
      for (Word element = round * burst; element < (round + 1) * burst; ++element) {
        lists.append(key, key + element);
        keyed.append(key, key + element);
      }
    });
    if (round == 1) {
      EXPECT_LE(keyed.local().size() + lists.local().values().size(), 2 * count);
    }
  }
  finish();
  lists.local().for_each([&](Word key, const List& list) { ASSERT_EQ(list, list_at(key)); });
  expect_entries(keyed, count, list_at);
  EXPECT_LE(lists.local().peak_buffer_bytes(), capped.buffer_bytes);
  EXPECT_TRUE(ranks > 1 || lists.local().peak_buffer_bytes() > 0);
  EXPECT_TRUE(ranks > 1 || keyed.local().peak_buffer_bytes() > 0);
}

}  // namespace
}  // namespace cluster
