// Every way to read or change a part sees the same entries, wherever Relay keeps them meanwhile.
#include <gmock/gmock.h>

#include <cstdint>
#include <functional>
#include <map>
#include <string>
#include <thread>
#include <utility>
#include <vector>

#include "updates_fixture.hpp"

namespace cluster {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::Pointee;
using testing::ThrowsMessage;
using Word = std::uint64_t;
using List = std::vector<Word>;
using Counts = relay::HashMap<Word, Word>;
using Lists = relay::KeyedLists<Word, Word>;

struct Placed {
  Word placed_by() const { return number / 16; }

  Word number;
};

struct RemoveElement {
  void operator()(List& list, Word element) const { std::erase(list, element); }
};

struct DropAtZero {
  relay::Fate operator()(Word& value, Word amount) const {
    value += amount;
    return amount == 0 ? relay::Fate::drop : relay::Fate::keep;
  }
};

class Accessors : public UpdatesScenario {
 protected:
  static constexpr Word packed_keys = 100'000;

  template <typename Key = Word>
  static std::vector<Key> keys_of(const auto& map, relay::Rank owner, std::size_t count) {
    std::vector<Key> keys;
    for (Word number = 0; keys.size() < count; ++number) {
      if (map.owner(Key{number}) == owner) keys.push_back(Key{number});
    }
    return keys;
  }

  /// Each list is 1, 2, 3.
  void pack(Lists& lists) {
    for (const Word element : {1, 2, 3}) {
      for (const Word key : keys_of(lists, job.rank(), packed_keys)) lists.append(key, element);
    }
    finish();
    ASSERT_TRUE(lists.local().is_packed());
  }

  /// Makes the check of placement wait, and then gives rank 1 a key of the next.
  template <typename Map>
  Placed misplace_unchecked(Map& map, Word amount) {
    const Placed own = keys_of<Placed>(map, job.rank(), 1).front();
    const Placed foreign = keys_of<Placed>(map, next_rank(), 1).front();
    map.update_here([&](auto update) {
      for (int step = 0; step < 100'000; ++step) update(own, 1);
      if (self == 1) update(foreign, amount);
    });
    return foreign;
  }

  void expect_misuse(relay::Updates& phases, const char* words) {
    ASSERT_EQ(phases.finish(), relay::Status::failed);
    EXPECT_EQ(phases.failure().value().reason, relay::Reason::misuse);
    EXPECT_THAT(phases.failure().value().message, HasSubstr(words));
  }
};

TEST_F(Accessors, AnyOperationSeesPackedListsThatItsPartWasGiven) {
  using Part = relay::HashMapPart<Word, List>;
  const std::vector<std::function<void(Part&, Part&)>> ways{
      [](Part& to, Part& from) { to = from; }, [](Part& to, Part& from) { to = std::move(from); },
      [](Part& to, Part& from) { std::swap(to, from); }};
  for (const auto& give : ways) {
    Lists built{updates};
    relay::HashMap<Word, List, RemoveElement, Word> graph{updates, {.may_reorder_keys = true}};
    pack(built);
    give(graph.local(), built.local());
    const std::vector<Word> keys = keys_of(graph, job.rank(), packed_keys);
    graph.update_here(keys.front(), 2);
    for (const Word key : keys) graph.update(key, 2);
    finish();
    ASSERT_EQ(graph.local().size(), packed_keys);
    for (const auto& [key, list] : graph.local()) ASSERT_THAT(list, ElementsAre(1, 3));
  }
}

TEST_F(Accessors, AWalkOverPackedListsSeesWhatItsBodyHasChanged) {
  Lists lists{updates};
  pack(lists);
  Word visits = 0;
  lists.local().for_each_list([&](Word /*key*/, std::span<const Word> list) {
    if (++visits > 10) {
      ASSERT_THAT(list, ElementsAre(1, 2));
    } else if (visits == 10) {
      lists.local().for_each([](Word /*key*/, List& each) { each.pop_back(); });
    }
  });
  EXPECT_EQ(visits, packed_keys);
}

TEST_F(Accessors, EachSeesUpdatesInPlaceOnceTheirWalkHasEnded) {
  using Part = relay::HashMapPart<Word, Word>;
  Counts counts{updates};
  Part& part = counts.local();
  const std::vector<Word> keys = keys_of(counts, job.rank(), 1025);
  const Word added = keys.back();
  const auto is_added = [&](Word key, Word /*value*/) { return key == added; };
  const std::map<std::string, std::function<bool()>> sees_it{
      {"find", [&] { return part.find(added) != nullptr; }},
      {"contains", [&] { return part.contains(added); }},
      {"size", [&] { return part.size() == keys.size(); }},
      {"begin", [&] { return std::distance(part.begin(), part.end()) == std::ssize(keys); }},
      {"for_each",
       [&] {
         Word sum = 0;
         part.for_each([&](Word /*key*/, Word value) { sum += value; });
         return sum == 2048;
       }},
      {"erase", [&] { return part.erase(added); }},
      {"erase_if", [&] { return part.erase_if(is_added) == 1; }},
      {"copy", [&] { return Part{part}.contains(added); }},
      {"move", [&] { return Part{std::move(part)}.contains(added); }},
      {"clear", [&] { return part.clear(), finish(), part.size() == 0; }},
      {"assignment", [&] { return part = Part{job}, finish(), part.size() == 0; }}};
  for (const bool is_one_call : {false, true}) {
    for (const auto& [name, check] : sees_it) {
      part.clear();
      for (const Word key : std::span{keys}.first(1024)) counts.update_here(key, 1);
      if (is_one_call) {
        counts.update_here([&](auto update) {
          part.for_each([&](Word /*key*/, Word one) { update(added, one); });
        });
      } else {
        for (const auto& [key, one] : part) counts.update_here(added, one);
      }
      EXPECT_TRUE(check()) << name;
      finish();
    }
  }
}

TEST_F(Accessors, SoDoThoseOfListsAndMessages) {
  Lists keyed{updates};
  relay::Lists<Word> numbered{updates, ranks};
  relay::HashMap<Word, std::string, relay::Assign> texts{updates};
  pack(keyed);
  const Word key = keys_of(keyed, job.rank(), 1).front();

  keyed.local().for_each_list([&](Word each, auto /*list*/) { keyed.update_here(each, 4); });
  EXPECT_THAT(keyed.local().list(key), ElementsAre(1, 2, 3, 4));
  keyed.local().for_each_list([&](Word each, auto /*list*/) { keyed.update_here(each, 5); });
  keyed.local().for_each_list([&](Word /*key*/, auto list) { ASSERT_EQ(list.size(), 5); });

  numbered.local().for_each([&](Word index, List& /*list*/) { numbered.update_here(index, 7); });
  EXPECT_THAT(numbered.local().values(), ElementsAre(List{7}));

  texts.update_here(key, "old");
  for (const auto& [each, text] : texts.local()) texts.update_here(each, text + "er");
  EXPECT_THAT(texts.local().find(key), Pointee(std::string{"older"}));
  finish();
}

TEST_F(Accessors, AnUpdateInPlaceKeepsItsOrderInsideAnother) {
  Lists lists{updates};
  const Word key = keys_of(lists, job.rank(), 1).front();
  lists.update_here([&](auto update) {
    update(key, 1);
    lists.update_here(key, 2);
    update(key, 3);
  });
  EXPECT_THAT(lists.local().list(key), ElementsAre(1, 2, 3));
  finish();
}

TEST_F(Accessors, AHandlerSeesItsUpdatesInPlaceBesideThreadHandles) {
  constexpr Word keys = 50'000;
  constexpr int thread_count = 2;
  relay::Array<Word> counts{updates, ranks << 19};
  Word hidden = 0;
  relay::Mailbox<Word> filter{updates, [&](Word key, relay::Rank /*from*/) {
                                const Word before = *counts.local().find(key);
                                counts.update_here(key, 1);
                                if (*counts.local().find(key) != before + 1) ++hidden;
                              }};
  const auto work = [&] {
    relay::ThreadHandle own_counts{counts};
    // Updates go side by side only while there is a second handle.
    const relay::ThreadHandle second{counts};
    relay::ThreadHandle own_filter{filter};
    for (Word key = 0; key < keys; ++key) {
      own_filter.send(counts.owner(key), key);
      for (Word more = 0; more < 8; ++more) own_counts.add(keys + 8 * key + more, 1);
    }
  };
  std::vector<std::thread> threads(thread_count);
  for (std::thread& thread : threads) thread = std::thread{work};
  for (std::thread& thread : threads) thread.join();
  finish();
  EXPECT_EQ(hidden, 0);
  counts.local().for_each([&](Word index, Word count) {
    ASSERT_EQ(count, index < 9 * keys ? thread_count * ranks : 0);
  });
}

TEST_F(Accessors, NoRemovalHidesAMisplacedKey) {
  using Part = relay::HashMapPart<Placed, Word>;
  const std::vector<std::function<void(Part&, Placed)>> removals{
      [](Part& part, Placed key) { part.erase(key); },
      [](Part& part, Placed /*key*/) { part.erase_if([](Placed, Word) { return true; }); },
      [](Part& part, Placed /*key*/) { part.clear(); },
      [&](Part& part, Placed /*key*/) { part = Part{job}; },
      [](Part& part, Placed /*key*/) { const Part taken{std::move(part)}; }};
  for (const auto& remove : removals) {
    {
      relay::Updates phases{job};
      relay::HashMap<Placed, Word> counts{phases};
      remove(counts.local(), misplace_unchecked(counts, 1));
      expect_misuse(phases, "gave update_here() a key of rank");
    }
    job = job.regroup();
  }
}

TEST_F(Accessors, NorDoesAnOperationThatDropsIt) {
  relay::HashMap<Placed, Word, DropAtZero> counts{updates};
  const auto misplace = [&] { misplace_unchecked(counts, 0); };
  if (self == 1) {
    EXPECT_THAT(misplace, ThrowsMessage<relay::MisuseError>(HasSubstr("was given a key of rank")));
  }
  finish();
}

TEST_F(Accessors, AnErasureOrAConstructorBesideAnotherThreadsCallIsRefused) {
  Counts counts{updates};
  relay::Updates others{job};
  const auto refused = ThrowsMessage<relay::MisuseError>(HasSubstr("two threads at once"));
  const auto intrude = [&] {
    EXPECT_THAT([&] { counts.local().erase(1); }, refused);
    EXPECT_THAT([&] { counts.local().clear(); }, refused);
    EXPECT_THAT([&] { const Counts second(others); }, refused);
  };
  relay::Mailbox<int> post{
      updates, [&](int /*item*/, relay::Rank /*from*/) { std::thread{intrude}.join(); }};
  if (self == 0) post.send(0, 1);
  expect_misuse(updates, "two threads at once");
  expect_recovery(ranks);
}

}  // namespace
}  // namespace cluster
