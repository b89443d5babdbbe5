// Narrow blocks carry every mix of items, and are chosen only where they pay.
#include "porter/narrowing.hpp"

#include <gtest/gtest.h>

#include <array>
#include <deque>
#include <functional>
#include <random>

#include "../frames.hpp"
#include "../shared_links.hpp"
#include "porter/porter.hpp"

namespace relay {
namespace {

using detail::WordPair;
using test::Bytes;

/// What is written comes back.
class Echo final : public Stream {
 public:
  std::size_t write(std::span<const std::span<std::byte>> parts) override {
    const std::size_t before = bytes.size();
    for (const std::span<std::byte> part : parts)
      bytes.insert(bytes.end(), part.begin(), part.end());
    return bytes.size() - before;
  }
  bool is_readable() const override { return !bytes.empty(); }
  std::size_t read(std::span<const std::span<std::byte>> parts) override {
    const std::size_t before = bytes.size();
    for (const std::span<std::byte> room : parts) {
      const auto count = static_cast<long>(std::min(room.size(), bytes.size()));
      std::copy_n(bytes.begin(), count, room.begin());
      bytes.erase(bytes.begin(), bytes.begin() + count);
    }
    return before - bytes.size();
  }
  std::size_t unacknowledged_bytes() override { return 0; }

  std::deque<std::byte> bytes;
};

struct Build {
  std::size_t block_bytes = 300;
  std::size_t tag_bytes = 1;
  bool is_staged = false;
  bool sorts_and_packs = false;
  /// How many items in a row go to one target, on average.
  std::uint64_t stretch = 1;
};

/// The nth item.
using Mix = std::function<WordPair(std::uint64_t number, std::mt19937_64& random)>;

Mix with_exceptions(std::uint64_t one_in) {
  return [=](std::uint64_t, std::mt19937_64& random) {
    return WordPair{random(), random() % one_in == 0 ? random() : 1};
  };
}

Mix changing_after(std::uint64_t items) {
  return [=](std::uint64_t number, std::mt19937_64& random) {
    return WordPair{random(), number / items};
  };
}

const Mix alike = changing_after(UINT64_MAX);
const Mix wholly_random = with_exceptions(1);
const Mix small_and_like_escapes = [](std::uint64_t, std::mt19937_64& random) {
  const auto word = [&](std::uint64_t usual) {
    return random() % 60 == 0 ? detail::escape_word : usual;
  };
  return WordPair{word(random() % 1000), word(7)};
};

/// Three hops in one process: shared memory, a gateway, and shared memory again. Each has two links
/// that lead back to it. An item keeps its tag, which the target takes for its sender.
class Route {
 public:
  static constexpr detail::Tag tags = 4;

  explicit Route(const Build& build = {}) : build_(build) {
    for (const int hop : {0, 1, 2}) {
      HopRoutes routes{.peers = {0, 1}, .tag_bytes = build.tag_bytes};
      if (hop == 2) {
        routes.senders.assign(2, {0, 1, 2, 3});
      } else {
        routes.turns.assign(2, {{0, 0}, {0, 1}, {1, 2}, {1, 3}});
      }
      porters_.emplace_back(routes, hop == 1 ? network_links() : shared_links(), FlushPolicy{});
    }
  }

  /// One epoch, with flushes and items put back at random. Returns the bytes that each item took on
  /// the last hop.
  double carry(const Mix& mix, std::uint64_t items) {
    begin();
    const std::uint64_t delivered_before = porters_.back().passed_on();
    std::uint64_t number = 0;
    for (int idle_turns = 0; idle_turns < 100; ++idle_turns) {
      const std::uint64_t end = std::min(items, number + random_() % (build_.block_bytes / 2));
      while (number < end && push(mix(number, random_))) ++number;
      advance(/*is_more_coming=*/number < items && random_() % 16 != 0);
      if (pull_some()) idle_turns = 0;
    }
    for (Porter& porter : porters_) {
      EXPECT_EQ(porter.taken(), delivered_before + items);
      EXPECT_EQ(porter.passed_on(), delivered_before + items);
      EXPECT_FALSE(porter.holds_items());
    }
    std::uint64_t bytes = 0;
    for (LinkLoad& load : porters_.back().loads()) bytes += std::exchange(load.sent_bytes, 0);
    return static_cast<double>(bytes) / static_cast<double>(items);
  }

  /// Of a frame that reaches the gateway with a good checksum.
  LinkFault outcome_of(const Bytes& narrow_block, std::uint32_t item_bytes = sizeof(WordPair)) {
    begin(item_bytes);
    FrameSequence sequence;
    const Bytes frame =
        test::sealed(sequence, {.epoch = 1, .item_bytes = item_bytes, .narrow = 1}, {narrow_block});
    first_stream_->bytes.assign(frame.begin(), frame.end());
    advance(/*is_more_coming=*/false);
    return porters_[1].find_fault().value_or(FaultyLink{}).fault;
  }

  Porter& last_hop() { return porters_.back(); }

 private:
  LinkSet shared_links() const {
    const BufferSizes sizes{.ring_bytes = 2 * build_.block_bytes,
                            .block_bytes = build_.block_bytes};
    LinkSet set{.pool = test::make_pool({0, 1}, sizes)};
    for (const Rank rank : {0, 1}) {
      set.links.push_back(test::make_loop(
          {rank, set.pool},
          {.block_bytes = sizes.block_bytes, .outlasts_the_cache = build_.is_staged}));
    }
    return set;
  }

  LinkSet network_links() {
    const Gateway::Settings settings{
        .sizes = {.links = 2, .block_bytes = build_.block_bytes, .pool = 6, .floating = 2},
        .may_pack = build_.sorts_and_packs,
        .always_sorts = build_.sorts_and_packs};
    LinkSet set{.gateway = std::make_unique<Gateway>(settings)};
    for (const int link : {0, 1}) {
      auto stream = std::make_unique<Echo>();
      if (link == 0) first_stream_ = stream.get();
      set.links.push_back(set.gateway->add_link(std::move(stream), {}));
    }
    return set;
  }

  void begin(std::size_t item_bytes = sizeof(WordPair)) {
    ++epoch_;
    for (Porter& porter : porters_) porter.begin(epoch_, item_bytes);
  }

  bool push(WordPair item) {
    Porter& porter = porters_.front();
    if (build_.stretch == 1 || random_() % build_.stretch == 0) tag_ = random_() % tags;
    const detail::Tag tag = tag_;
    const detail::Turn turn{static_cast<std::uint16_t>(tag % 2), tag};
    if (!detail::try_write(porter.windows()[turn.link], &item, sizeof item, tag,
                           porter.record_bytes())) {
      if (!porter.has_room(turn.link) && !porter.renew_window(turn.link)) return false;
      porter.write_pair(turn, item);
    }
    on_their_way_[tag].push_back(item);
    return true;
  }

  void advance(bool is_more_coming) {
    now_ += 1us;
    for (Porter& porter : porters_) porter.set_time(now_);
    for (std::size_t hop = 0; hop < porters_.size(); ++hop) {
      if (hop > 0) porters_[hop - 1].forward_to(porters_[hop]);
      porters_[hop].flush(is_more_coming);
      porters_[hop].serve();
    }
  }

  /// Returns whether anything had arrived.
  bool pull_some() {
    Porter& porter = porters_.back();
    detail::PullState pull;
    bool has_pulled = false;
    while (pull.next != pull.end || porter.next_arrivals(pull)) {
      has_pulled = true;
      const Rank sender =
          pull.senders[detail::read_tag(pull.next, sizeof(WordPair), pull.tag_mask)];
      EXPECT_EQ(sender, std::exchange(put_back_by_, {}).value_or(sender));
      if (random_() % 400 == 0) {
        put_back_by_ = sender;
        break;
      }
      std::deque<WordPair>& expected = on_their_way_[sender];
      if (expected.empty() || std::memcmp(pull.next, &expected.front(), sizeof(WordPair)) != 0) {
        throw std::runtime_error("an item is not the next that its sender pushed");
      }
      expected.pop_front();
      pull.next += pull.record_bytes;
    }
    porter.release_arrivals(pull);
    EXPECT_TRUE(!put_back_by_ || porter.holds_items());
    return has_pulled;
  }

  Build build_;
  std::mt19937_64 random_{1};
  detail::Tag tag_ = 0;
  Echo* first_stream_ = nullptr;
  std::vector<Porter> porters_;
  std::uint64_t epoch_ = 0;
  Time now_{1h};
  std::array<std::deque<WordPair>, tags> on_their_way_;
  std::optional<Rank> put_back_by_;
};

TEST(Narrowing, EveryMixArrivesUnalteredAndInOrder) {
  for (const Build& build :
       {Build{.block_bytes = 40}, Build{.block_bytes = 64, .tag_bytes = 2}, Build{},
        Build{.block_bytes = 8192, .is_staged = true, .sorts_and_packs = true},
        Build{.block_bytes = 5000, .tag_bytes = 2, .is_staged = true}}) {
    SCOPED_TRACE(build.block_bytes);
    for (const Mix& mix :
         {alike, with_exceptions(1000), with_exceptions(25), with_exceptions(10),
          with_exceptions(2), changing_after(7000), small_and_like_escapes, wholly_random}) {
      Route route{build};
      route.carry(mix, 40'000);
      // Whatever form that has left the porters with meets other items.
      route.carry(wholly_random, 1000);
      route.carry(alike, 1000);
    }
  }
}

TEST(Narrowing, StretchesForOneTargetArriveUnalteredAndInOrder) {
  for (const Build& build : {Build{.block_bytes = 700, .stretch = 12},
                             Build{.block_bytes = 8192, .is_staged = true, .stretch = 100},
                             Build{.block_bytes = 5000, .tag_bytes = 2, .stretch = 40}}) {
    SCOPED_TRACE(build.block_bytes);
    for (const Mix& mix :
         {with_exceptions(100), changing_after(7000), small_and_like_escapes, wholly_random}) {
      Route{build}.carry(mix, 40'000);
    }
  }
}

TEST(Narrowing, WideningFindsAnEscapeAtAnyPlaceWithAnyTag) {
  constexpr std::uint64_t items = 27;
  constexpr std::uint64_t constant = 5;
  for (const std::size_t tag_bytes : {0, 1, 2}) {
    for (std::uint64_t odd_one = 0; odd_one < items; ++odd_one) {
      const Cargo cargo{1, sizeof(WordPair), sizeof(WordPair) + tag_bytes};
      Bytes narrow(1000);
      Bytes expected(1000);
      detail::WriteWindow narrow_window{.next = narrow.data(),
                                        .end = narrow.data(),
                                        .narrow_end = &narrow.back(),
                                        .constant = constant};
      detail::WriteWindow wide_window{.next = expected.data()};
      for (std::uint64_t number = 0; number < items; ++number) {
        // The second item is like an escape in its low half only.
        const WordPair item{number << 32 | (number == 1 ? detail::escape_word : 3),
                            number == odd_one ? 99 : constant};
        const auto tag = static_cast<detail::Tag>(0x0101 * number);
        if (!detail::try_write_narrow(narrow_window, item, tag, cargo.record_bytes)) {
          write_escape(narrow_window, item, tag, cargo.record_bytes - detail::word_bytes);
        }
        detail::write_record(wide_window, &item, sizeof item, tag, cargo.record_bytes);
      }
      Bytes wide(1000);
      const Moved moved = widen({narrow.data(), narrow_window.next}, cargo, {true, constant}, wide);
      ASSERT_EQ(moved.items, items);
      EXPECT_EQ(narrow.data() + moved.bytes, narrow_window.next);
      wide.resize(items * cargo.record_bytes);
      expected.resize(wide.size());
      EXPECT_EQ(wide, expected) << tag_bytes << ", " << odd_one;
    }
  }
}

TEST(Narrowing, RareExceptionsLeaveItemsNarrowToTheLastHop) {
  EXPECT_LT(Route{}.carry(alike, 50'000), 9.1);
  EXPECT_LT(Route{}.carry(with_exceptions(1000), 50'000), 9.1);
  EXPECT_LT(Route{}.carry(with_exceptions(100), 50'000), 9.4);
}

TEST(Narrowing, RandomItemsStayWide) {
  EXPECT_EQ(Route{}.carry(wholly_random, 50'000), 17);
}

TEST(Narrowing, WrongGuessesBecomeRare) {
  for (const Mix& mix : {with_exceptions(4), changing_after(300)}) {
    Route route;
    route.carry(mix, 50'000);
    EXPECT_NEAR(route.carry(mix, 50'000), 17, 0.01);
  }
}

TEST(Narrowing, FollowsAConstantThatChangesSeldom) {
  EXPECT_LT(Route{}.carry(changing_after(300'000), 1'500'000), 9.1);
}

/// Narrow records with a tag of one byte, and then the constant.
Bytes block_of(std::initializer_list<std::uint64_t> words) {
  Bytes block;
  for (const std::uint64_t& word : words) {
    const auto bytes = std::as_bytes(std::span{&word, 1});
    block.insert(block.end(), bytes.begin(), bytes.end());
    block.push_back({});
  }
  block.resize(block.size() + sizeof(std::uint64_t));
  return block;
}

TEST(Narrowing, AnEscapeThatIsCutShortIsDamage) {
  using detail::escape_word;
  EXPECT_EQ(Route{}.outcome_of(block_of({5, escape_word, 6, 7})), LinkFault::none);
  for (const Bytes& block : {block_of({5, escape_word, 6}), block_of({5, escape_word})}) {
    Route route;
    EXPECT_EQ(route.outcome_of(block), LinkFault::damaged);
    EXPECT_EQ(route.last_hop().taken(), 1U);
  }
}

TEST(Narrowing, ABlockWithoutWholeRecordsIsDamage) {
  for (const std::size_t bytes : {1, 7, 8, 9, 16, 18}) {
    EXPECT_EQ(Route{}.outcome_of(Bytes(bytes)), LinkFault::damaged) << bytes;
  }
}

TEST(Narrowing, ANarrowBlockOfOtherItemsIsDamage) {
  for (const std::uint32_t item_bytes : {7, 8, 17}) {
    EXPECT_EQ(Route{}.outcome_of(Bytes(18), item_bytes), LinkFault::damaged) << item_bytes;
  }
}

TEST(FormChooser, GivesOneWideFormWhateverItHasSampled) {
  FormChooser chooser;
  chooser.note_sample(7);
  EXPECT_EQ(chooser.form(), Form{});
}

}  // namespace
}  // namespace relay
