// Blocks that travel without their tags: the form itself, and a gateway's use of it.
#include "link/runs.hpp"

#include <gmock/gmock.h>

#include <algorithm>
#include <cstring>
#include <random>

#include "../gateway/gateway_rig.hpp"

namespace relay::test {
namespace {

/// Random tags below `tags`. Only the first `varying_bytes` of an item are not zero.
Bytes make_records(std::mt19937& random, std::size_t count, std::size_t item_bytes, unsigned tags,
                   std::size_t varying_bytes = SIZE_MAX) {
  Bytes records;
  for (std::size_t record = 0; record < count; ++record) {
    for (std::size_t place = 0; place < item_bytes; ++place) {
      records.push_back(static_cast<std::byte>(place < varying_bytes ? random() : 0));
    }
    records.push_back(static_cast<std::byte>(random() % tags));
  }
  return records;
}

Bytes stably_sorted(std::span<const std::byte> records, std::size_t item_bytes) {
  std::vector<std::span<const std::byte>> rows;
  for (std::size_t at = 0; at < records.size(); at += item_bytes + 1) {
    rows.push_back(records.subspan(at, item_bytes + 1));
  }
  std::ranges::stable_sort(rows, {}, [](auto row) { return row.back(); });
  Bytes sorted;
  for (const auto row : rows) sorted.insert(sorted.end(), row.begin(), row.end());
  return sorted;
}

Bytes bytes_of(std::initializer_list<int> values, std::size_t zeros_after = 0) {
  Bytes bytes;
  for (const int value : values) bytes.push_back(static_cast<std::byte>(value));
  bytes.resize(bytes.size() + zeros_after);
  return bytes;
}

TEST(Runs, RestoreEveryRecordAndKeepTheOrderWithinATag) {
  std::mt19937 random{1};
  for (const std::size_t item_bytes : {1, 3, 8, 16, 21, 32}) {
    for (const unsigned tags : {1, 2, 16, 255, 256}) {
      const std::size_t most = max_sorted_bytes / (item_bytes + 1);
      for (std::size_t count = most - 8; count <= most; ++count) {
        Bytes buffer = make_records(random, count, item_bytes, tags);
        const Bytes expected = stably_sorted(buffer, item_bytes);
        const auto writer = RunWriter::sort(buffer, item_bytes);
        ASSERT_TRUE(writer);
        const std::span<std::byte> payload = writer->put_table_before(writer->items());
        ASSERT_LE(payload.size(), count * item_bytes + (count + 7) / 8 + 34);

        RunReader reader;
        ASSERT_TRUE(reader.open(payload, count));
        const auto records = reader.restore(reader.items().data(), item_bytes, buffer.data());
        ASSERT_TRUE(std::ranges::equal(records, expected)) << item_bytes << ' ' << tags;
      }
    }
  }
}

TEST(Runs, LeaveAloneABlockThatIsTooLargeOrWouldSaveTooLittle) {
  struct Case {
    std::size_t count, item_bytes;
  };
  std::mt19937 random{1};
  for (const auto [count, item_bytes] :
       {Case{0, 16}, Case{1, 16}, Case{20, 16}, Case{100, 128}, Case{964, 16}}) {
    const Bytes records = make_records(random, count, item_bytes, 256);
    Bytes buffer = records;
    EXPECT_FALSE(RunWriter::sort(buffer, item_bytes)) << count;
    EXPECT_EQ(buffer, records);
  }
}

TEST(Runs, RefuseAMalformedTable) {
  RunReader reader;
  EXPECT_TRUE(reader.open(bytes_of({1, 0, 0b1011}), 3));
  EXPECT_FALSE(reader.open(bytes_of({1, 0, 0b1011}), 2)) << "too many items";
  EXPECT_FALSE(reader.open(bytes_of({1, 0, 0}), 3)) << "no items";
  EXPECT_FALSE(reader.open(bytes_of({2, 0, 1}), 3)) << "longer than the payload";
  EXPECT_FALSE(reader.open(bytes_of({1}), 3)) << "no size";

  Bytes high_tag = bytes_of({33, 0}, 33);
  high_tag.back() = std::byte{1};
  EXPECT_FALSE(reader.open(high_tag, 3)) << "tag 256";
  Bytes crowded = bytes_of({0, 8});
  crowded.resize(2 + 2048, std::byte{0xff});
  EXPECT_FALSE(reader.open(crowded, SIZE_MAX)) << "more items than any sorted block has";
}

/// Two gateways, whose link is used by hand.
class SortedLink : public testing::Test {
 protected:
  static constexpr std::size_t block_bytes = 8192;

  static Gateway::Settings settings(bool may_pack, bool always_sorts) {
    return {.sizes = {.links = 1,
                      .block_bytes = block_bytes,
                      .first_credit = 4,
                      .pool = 8,
                      .burst = 2,
                      .standing = 4,
                      .floating = 60},
            .path = {.gateways = 16},
            .may_pack = may_pack,
            .always_sorts = always_sorts};
  }

  void connect(bool may_pack, bool always_sorts) {
    sender_ = near_.emplace(settings(may_pack, always_sorts))
                  .add_link(std::make_unique<MemoryStream>(there_, back_), {});
    receiver_ = far_.emplace(settings(false, false))
                    .add_link(std::make_unique<MemoryStream>(back_, there_), {});
  }

  void begin(std::size_t item_bytes, std::size_t tag_bytes = 1) {
    const Cargo cargo{++epoch_, item_bytes, item_bytes + tag_bytes};
    sender_->begin(cargo);
    receiver_->begin(cargo);
  }

  void put(const Bytes& records, SendReason reason = SendReason::last) {
    std::ranges::copy(records, sender_->reserve().begin());
    sender_->send(records.size(), reason);
  }

  Bytes take() {
    Bytes taken;
    for (int turn = 0; turn < 6; ++turn, now_ += latency) {
      for (Gateway* const gateway : {&*near_, &*far_}) {
        gateway->set_time(now_);
        gateway->serve();
      }
      for (auto records = receiver_->peek(); !records.empty(); records = receiver_->peek()) {
        taken.insert(taken.end(), records.begin(), records.end());
        receiver_->release(records.size());
      }
    }
    return taken;
  }

  /// Sends two full blocks of 16-byte items, and returns the wire bytes that an item took.
  double cost_of_a_burst(std::size_t varying_bytes = 16) {
    constexpr std::size_t count = block_bytes / 17;
    const std::uint64_t before = near_->traffic().wire_bytes;
    put(make_records(random_, count, 16, 256, varying_bytes));
    put(make_records(random_, count, 16, 256, varying_bytes));
    EXPECT_EQ(take().size(), 2 * count * 17);
    return static_cast<double>(near_->traffic().wire_bytes - before) / (2 * count);
  }

  /// What a new receiver of 16-byte items makes of one block that is said to be sorted.
  Bytes receive(const Bytes& payload, bool is_packed, std::size_t tag_bytes = 1) {
    connect(/*may_pack=*/false, /*always_sorts=*/false);
    epoch_ = 0;
    begin(16, tag_bytes);
    FrameSequence sequence;
    there_.put(sealed(sequence, {.epoch = 1, .item_bytes = 16, .packed = is_packed, .sorted = 1},
                      {payload}));
    return take();
  }

  std::mt19937 random_{1};
  Time now_{1h};
  Path there_{now_};
  Path back_{now_};
  std::optional<Gateway> near_;
  std::optional<Gateway> far_;
  std::unique_ptr<Link> sender_;
  std::unique_ptr<Link> receiver_;
  std::uint64_t epoch_ = 0;
};

TEST_F(SortedLink, DeliversBlocksOfAnyLengthPackedOrNot) {
  connect(/*may_pack=*/true, /*always_sorts=*/true);
  for (const std::size_t item_bytes : {16, 1, 2, 8, 21, 32, 50, 300}) {
    begin(item_bytes);
    const std::size_t most = block_bytes / (item_bytes + 1);
    for (int block = 0; block < 200; ++block) {
      const std::size_t count = block % 2 == 0 ? most : 1 + random_() % most;
      const unsigned tags = 1 + random_() % 256;
      const Bytes records =
          make_records(random_, count, item_bytes, tags, random_() % (item_bytes + 1));
      put(records);
      ASSERT_EQ(stably_sorted(take(), item_bytes), stably_sorted(records, item_bytes));
    }
  }
}

TEST_F(SortedLink, KeepsTagsOfOtherWidths) {
  connect(/*may_pack=*/false, /*always_sorts=*/true);
  for (const std::size_t tag_bytes : {0, 2}) {
    begin(16, tag_bytes);
    const Bytes records = make_records(random_, 400, 15 + tag_bytes, 4);
    put(records);
    EXPECT_EQ(take(), records);
  }
}

TEST_F(SortedLink, DropsTheTagsOfLongStretchesWithoutBeingToldToSort) {
  connect(/*may_pack=*/true, /*always_sorts=*/false);
  for (const std::size_t tag_bytes : {1, 2}) {
    for (const std::size_t item_bytes : {16, 1, 8, 21}) {
      begin(item_bytes, tag_bytes);
      const std::size_t record_bytes = item_bytes + tag_bytes;
      for (int block = 0; block < 100; ++block) {
        const std::size_t count = block_bytes / record_bytes - (block % 2) * (random_() % 100);
        const std::size_t varying_bytes = block % 3 == 0 ? random_() % item_bytes : item_bytes;
        Bytes records = make_records(random_, count, record_bytes - 1, 256, varying_bytes);
        const std::size_t length = count / (1 + random_() % 12);
        for (std::size_t at = 0; at < count; ++at) {
          const std::size_t tag = at / length * 0x0301;
          std::memcpy(&records[at * record_bytes + item_bytes], &tag, tag_bytes);
        }
        const std::uint64_t before = near_->traffic().wire_bytes;
        put(records);
        ASSERT_EQ(take(), records);
        ASSERT_LT(near_->traffic().wire_bytes - before, count * item_bytes + 200);
      }
    }
  }
}

TEST_F(SortedLink, TakesAMalformedTableOfStretchesForDamage) {
  // One stretch of two records with the tag 7.
  EXPECT_EQ(receive(bytes_of({1, 0x80, 2, 0, 7}, 32), false).size(), 34U);
  for (const Bytes& payload :
       {bytes_of({1, 0x80, 2, 0, 7}, 31), bytes_of({1, 0x80, 2, 0, 7}, 48), bytes_of({0, 0x80}),
        bytes_of({1, 0x80, 0, 0, 7}), bytes_of({2, 0x80, 2, 0, 7}), bytes_of({200, 0x80, 1}, 615),
        bytes_of({1, 0x80, 500 % 256, 500 / 256, 7}, 500 * 16)}) {
    EXPECT_THAT(receive(payload, false), testing::IsEmpty());
    EXPECT_EQ(receiver_->fault(), LinkFault::damaged);
  }
}

TEST_F(SortedLink, SavesMostOfAByteAnItemOnTopOfPacking) {
  connect(/*may_pack=*/true, /*always_sorts=*/true);
  begin(16);
  EXPECT_LT(cost_of_a_burst(), 16.3);
  EXPECT_LT(cost_of_a_burst(/*varying_bytes=*/8), 8.4);
}

TEST_F(SortedLink, SortsOnlyFromALossUntilTheWindowHasRecovered) {
  connect(/*may_pack=*/false, /*always_sorts=*/false);
  begin(16);
  EXPECT_GT(cost_of_a_burst(), 17);
  // More than a stray packet, and seen at more than one look.
  there_.lost_bytes = 32 * block_bytes;
  for (int look = 0; look < 4; ++look) {
    now_ += 1s;
    cost_of_a_burst();
  }
  EXPECT_LT(cost_of_a_burst(), 16.3);
  for (int burst = 0; burst < 3500; ++burst) cost_of_a_burst();
  EXPECT_GT(cost_of_a_burst(), 17);
}

TEST_F(SortedLink, TakesItemsThatDoNotMatchTheirTableForDamage) {
  const auto is_refused = [&](const Bytes& payload, bool is_packed, std::size_t tag_bytes = 1) {
    return receive(payload, is_packed, tag_bytes).empty() &&
           receiver_->fault() == LinkFault::damaged;
  };
  // The table is of two items. A packed payload is their count, and 16 constant columns.
  EXPECT_EQ(receive(bytes_of({1, 0, 0b101}, 32), false).size(), 34U);
  EXPECT_EQ(receive(bytes_of({1, 0, 0b101, 2}, 21), true).size(), 34U);
  for (const std::size_t bytes : {0, 16, 31, 33, 48}) {
    EXPECT_TRUE(is_refused(bytes_of({1, 0, 0b101}, bytes), false)) << bytes;
  }
  for (const int count : {0, 1, 3}) {
    EXPECT_TRUE(is_refused(bytes_of({1, 0, 0b101, count}, 21), true)) << count;
  }
  for (const std::size_t tag_bytes : {0, 2}) {
    EXPECT_TRUE(is_refused(bytes_of({1, 0, 0b101}, 32), false, tag_bytes));
  }

  // These fit a block as they travel, but would not with their tags.
  Bytes too_many = bytes_of({62, 0});
  too_many.resize(2 + 62, std::byte{0xff});
  too_many.resize(too_many.size() + 62 * 8 * 16);
  EXPECT_TRUE(is_refused(too_many, false));
}

TEST_F(SortedLink, GivesWholeRecordsOrAFaultForAnyChangeToAPayload) {
  for (int trial = 0; trial < 3000; ++trial) {
    const bool is_packed = trial % 2 == 0;
    const std::size_t count = 100 + random_() % (block_bytes / 17 - 99);
    Bytes buffer(Block::records_offset);
    const Bytes records = make_records(random_, count, 16, 256, random_() % 12);
    buffer.insert(buffer.end(), records.begin(), records.end());
    buffer.resize(buffer.size() + packing_slack_bytes);
    const auto writer =
        RunWriter::sort(std::span{buffer}.subspan(Block::records_offset, records.size()), 16);
    std::span<std::byte> items = writer.value().items();
    if (is_packed) {
      items = {items.data() - packing_headroom_bytes, items.size() + packing_headroom_bytes};
      items = items.first(pack(items, 16).value());
    }
    const std::span<std::byte> payload = writer->put_table_before(items);
    payload[random_() % std::min<std::size_t>(payload.size(), 120)] = std::byte(random_());

    const Bytes taken = receive({payload.begin(), payload.end()}, is_packed);
    ASSERT_EQ(taken.empty(), receiver_->fault() == LinkFault::damaged);
    ASSERT_EQ(taken.size() % 17, 0U);
    ASSERT_LE(taken.size(), block_bytes);
  }
}

}  // namespace
}  // namespace relay::test
