// Random programs on keyed lists agree with a serial model, in whichever form the lists lie, and so
// do the pieces that they give a commit.
#include "relay/updates/detail/list_table.hpp"

#include <gtest/gtest.h>

#include <algorithm>
#include <array>
#include <cstdint>
#include <limits>
#include <random>
#include <thread>
#include <unordered_map>
#include <vector>

#include "batches.hpp"
#include "relay/updates/detail/buffered_table.hpp"
#include "relay/updates/detail/bulk_append.hpp"
#include "relay/updates/detail/encoding.hpp"

namespace relay::detail {
namespace {

using Word = std::uint64_t;
constexpr std::size_t shards = 16;

template <typename Key, typename Element>
class Program {
 public:
  using List = std::vector<Element>;
  using Table = ListTable<Key, Element>;
  using Model = std::unordered_map<Key, List>;

  explicit Program(Word seed) : random_(seed) {
    table_.allow_log(std::numeric_limits<std::size_t>::max());
  }

  void append_later(std::size_t count) {
    if (!table_.unsettled().is_packed()) table_.unsettled().reserve(40'000);
    const auto updates = draw_updates(count);
    ASSERT_EQ(table_.defer(Batch<Key, Element>{updates}, Eager<BulkAppend<Table, Key, List>>{}),
              count);
  }

  void append_at_once(std::size_t count) {
    for (const auto& [key, element] : draw_updates(count)) {
      table_.caught_up().find_or_insert(key).push_back(element);
    }
  }

  /// From now on, a few keys get nearly all elements.
  void favour_keys(Word count) { favoured_keys_ = count; }

  /// As a restore does, from a chain with every kind of section.
  void load(std::size_t count) {
    Table& table = table_.caught_up();
    table.begin_loading();
    for (; count > 0; --count) {
      const bool is_favoured = favoured_keys_ > 0 && random_() % 16 > 0;
      const auto key = static_cast<Key>(random_() % (is_favoured ? favoured_keys_ : absent_key));
      const auto effect =
          static_cast<RowEffect>(is_favoured && random_() % 100 > 0 ? 0 : random_() % 3);
      List elements(random_() % (std::size_t{1} << (is_favoured ? 16 : random_() % 12)));
      for (Element& element : elements) element = static_cast<Element>(random_());
      Bytes row = encode(key);
      if (effect != RowEffect::appends) model_.erase(key);
      if (effect != RowEffect::erases) {
        put(row, elements);
        std::ranges::copy(elements, std::back_inserter(model_[key]));
      }
      table.load(key, effect, row);
    }
  }

  void take_a_random_step() {
    const std::size_t count = std::size_t{1} << random_() % (favoured_keys_ > 0 ? 20 : 15);
    const Word choice = random_() % 16;
    if (choice < 6) return append_later(count);
    if (choice < 9) return append_at_once(count);
    if (choice < 14) return commit();
    if (choice < 15) return expect_spans();
    const BufferedTable<Table> copy{table_};
    expect_vectors(copy);
    table_ = BufferedTable<Table>{table_};
    EXPECT_FALSE(runs().is_sealed());
  }

  /// It adds the new runs to those that it holds, and now and then starts afresh.
  void commit() {
    auto& lists = runs();
    const bool is_whole = !lists.is_sealed() || random_() % 12 == 0;
    const auto add_to_chain = [&](RunAge age) {
      for (std::size_t shard = 0; shard < shards; ++shard) {
        std::ranges::copy(lists.runs(shard, shards, age), std::back_inserter(chain_));
        for (const auto& row : lists.long_rows(shard, shards, age)) {
          const auto bytes = std::make_shared<Bytes>();
          put_all(*bytes, row.key, Word{row.elements.size() / sizeof(Element)});
          put_each(*bytes, row.elements);
          chain_.push_back({bytes, *bytes});
        }
      }
    };
    if (is_whole) {
      chain_.clear();
      add_to_chain(RunAge::oldest);
      oldest_ = chain_.size();
    }
    add_to_chain(is_whole ? RunAge::later : RunAge::since_seal);
    lists.seal();
    Model restored;
    for (const SharedBytes& piece : chain_) {
      for (Reader rows{piece.bytes}; !rows.empty();) {
        List& list = restored[rows.take<Key>()];
        ASSERT_TRUE(&piece >= chain_.data() + oldest_ || list.empty());
        std::ranges::copy(rows.take<List>(), std::back_inserter(list));
      }
    }
    ASSERT_TRUE(restored == model_);
    ASSERT_EQ(lists.size(), model_.size());
  }

  /// The table may be unpacked meanwhile.
  void expect_spans() const {
    const auto* const lists = table_.caught_up().readable_runs();
    if (lists == nullptr) return expect_vectors();
    std::size_t keys = 0;
    lists->for_each([&](const Key& key, std::span<const Element> list) {
      ASSERT_TRUE(std::ranges::equal(list, model_.at(key)));
      ASSERT_TRUE(std::ranges::equal(list, lists->find(key)));
      ++keys;
    });
    EXPECT_EQ(keys, model_.size());
    EXPECT_FALSE(lists->find(absent_key).is_found() || lists->contains(absent_key));
  }

  void expect_vectors() const { expect_vectors(table_); }
  ListView<Element> view_of(Key key) const { return table_.caught_up().readable_runs()->find(key); }
  std::size_t long_lists() { return runs().long_rows(0, 1, RunAge::later).size(); }
  bool is_packed() const { return table_.caught_up().is_packed(); }

 private:
  static constexpr Key absent_key = 30'000;

  auto draw_updates(std::size_t count) {
    table_.unsettled().end_reading();
    std::vector<typename Batch<Key, Element>::Update> updates(count);
    for (auto& [key, element] : updates) {
      key = static_cast<Key>(random_() % absent_key >> random_() % 16);
      if (favoured_keys_ > 0 && random_() % 16 > 0) key = static_cast<Key>(key % favoured_keys_);
      element = static_cast<Element>(random_());
      model_[key].push_back(element);
    }
    return updates;
  }

  typename Table::Packed& runs() {
    using Packed = typename Table::Packed;
    return *table_.caught_up().with_runs([](Packed& lists) { return &lists; },
                                         []() -> Packed* { throw Error("not packed"); });
  }

  void expect_vectors(const BufferedTable<Table>& table) const {
    ASSERT_EQ(table.settled().size(), model_.size());
    for (const auto& [key, list] : model_) ASSERT_TRUE(*table.settled().find(key) == list);
  }

  std::mt19937_64 random_;
  BufferedTable<Table> table_;
  Model model_;
  std::vector<SharedBytes> chain_;
  /// So many of its pieces have each key once.
  std::size_t oldest_ = 0;
  Word favoured_keys_ = 0;
};

template <typename Key, typename Element>
void run_random_program(Word seed) {
  Program<Key, Element> program{seed};
  program.append_at_once(1000);
  program.append_later(1000);
  for (int step = 0; step < 80 && !testing::Test::HasFailure(); ++step) {
    program.take_a_random_step();
  }
  program.append_at_once(1000);
  EXPECT_TRUE(program.is_packed());
  program.expect_vectors();
  program.append_later(50'000);
  EXPECT_FALSE(program.is_packed());
  program.expect_vectors();
}

TEST(ListTable, RandomProgramsAgreeWithAModel) {
  run_random_program<Word, Word>(1);
  run_random_program<Word, std::uint8_t>(2);
}

TEST(ListTable, SoDoThoseWhoseElementsLieUnaligned) {
  run_random_program<std::uint16_t, Word>(3);
}

TEST(ListTable, ManyReadsAfterAFewAppendsEachUnpackItUnlessItIsCommitted) {
  for (const bool is_committed : {false, true}) {
    Program<Word, Word> program{5};
    program.append_later(100'000);
    if (is_committed) program.commit();
    for (int phase = 0; phase < 30; ++phase) {
      program.append_at_once(500);
      program.expect_spans();
      EXPECT_TRUE(phase > 2 || program.is_packed());
    }
    EXPECT_EQ(program.is_packed(), is_committed);
  }
}

TEST(ListTable, ManyCommitsOfAFewAppendsEachRestoreTheWhole) {
  Program<Word, Word> program{4};
  for (int phase = 0; phase < 40; ++phase) {
    program.append_later(2000);
    program.commit();
  }
  program.expect_spans();
}

TEST(ListTable, LoadedRowsComeFirstWhateverIsDoneNext) {
  using Loaded = Program<std::uint16_t, Word>;
  const std::array<void (*)(Loaded&), 4> next_steps{
      [](Loaded& program) { program.commit(); },
      [](Loaded& program) { program.append_later(5000); },
      [](Loaded& program) { program.append_at_once(5000); },
      [](Loaded& program) { program.expect_vectors(); }};
  for (const auto take_next_step : next_steps) {
    Loaded program{7};
    program.load(50'000);
    EXPECT_TRUE(program.is_packed());
    take_next_step(program);
    program.expect_spans();
    program.expect_vectors();
  }
}

TEST(ListTable, AHotListMayOutgrowTheLog) {
  Program<Word, Word> program{5};
  program.append_later(1'500'000);
  program.expect_spans();
  program.commit();
}

template <typename Key>
void run_program_with_long_lists(Word seed) {
  Program<Key, Word> program{seed};
  program.favour_keys(3);
  program.append_later(1000);
  for (int step = 0; step < 50 && !testing::Test::HasFailure(); ++step) {
    program.take_a_random_step();
  }
  program.append_later(1'000'000);
  program.commit();
  EXPECT_EQ(program.long_lists(), 3U);
  program.append_at_once(1000);
  program.expect_vectors();
}

TEST(ListTable, RandomProgramsWithLongListsAgreeWithAModel) {
  run_program_with_long_lists<Word>(1);
  run_program_with_long_lists<std::uint16_t>(2);
}

TEST(ListTable, LongListsAreLoadedInSteps) {
  Program<Word, Word> program{8};
  program.favour_keys(4);
  program.load(800);
  program.commit();
  EXPECT_GT(program.long_lists(), 0U);
  program.expect_spans();
}

TEST(ListTable, ALongListIsReadWhereItLiesAndAViewOutlivesItsGrowth) {
  Program<Word, Word> program{9};
  program.favour_keys(1);
  program.append_later(400'000);
  program.commit();
  program.append_later(1000);
  const ListView<Word> view = program.view_of(0);
  EXPECT_EQ(view.data(), program.view_of(0).data());
  const std::vector<Word> elements(view.begin(), view.end());
  program.append_later(1'000'000);
  program.expect_spans();
  program.expect_vectors();
  EXPECT_TRUE(std::ranges::equal(view, elements));
}

TEST(ListTable, ThreadsMayReadSpansWhileAnotherAsksForVectors) {
  Program<Word, Word> program{6};
  program.append_later(100'000);
  program.append_at_once(1000);
  const std::jthread first{[&] { program.expect_spans(); }};
  const std::jthread second{[&] { program.expect_vectors(); }};
  program.expect_spans();
}

}  // namespace
}  // namespace relay::detail
