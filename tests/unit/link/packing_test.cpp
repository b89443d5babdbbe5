// Packing restores every record, and refuses what is malformed or would not shrink.
#include "link/packing.hpp"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>
#include <vector>

namespace relay {
namespace {

using Bytes = std::vector<std::byte>;

/// The columns below `varying_bytes` are random.
Bytes make_records(std::size_t count, std::size_t record_bytes, std::size_t varying_bytes) {
  std::mt19937 random{1};
  Bytes records(count * record_bytes);
  for (std::size_t place = 0; place < records.size(); ++place) {
    const std::size_t column = place % record_bytes;
    records[place] = static_cast<std::byte>(column < varying_bytes ? random() : column);
  }
  return records;
}

std::optional<Bytes> packed(const Bytes& records, std::size_t record_bytes) {
  Bytes buffer(packing_headroom_bytes + records.size() + packing_slack_bytes);
  std::ranges::copy(records, buffer.begin() + packing_headroom_bytes);
  const Bytes before = buffer;
  const auto bytes =
      pack(std::span{buffer}.first(buffer.size() - packing_slack_bytes), record_bytes);
  if (bytes) return Bytes(buffer.data(), buffer.data() + *bytes);
  EXPECT_EQ(buffer, before);
  return std::nullopt;
}

/// With the least room that an unpacker may be given.
Bytes unpacked(const Bytes& payload, std::size_t record_bytes) {
  Bytes buffer(lane_bytes + payload.size() + packing_slack_bytes);
  std::ranges::copy(payload, buffer.begin() + lane_bytes);
  auto unpacker = Unpacker::open(std::span{buffer}.subspan(lane_bytes, payload.size()),
                                 record_bytes, /*max_records=*/1000);
  Bytes records;
  while (unpacker && !unpacker->is_finished()) {
    const auto part = unpacker->unpack(buffer.data());
    if (part.empty()) break;
    records.insert(records.end(), part.begin(), part.end());
  }
  return records;
}

TEST(Packing, WritesTheCountTheBitsTheConstantsAndThenWhatVaries) {
  Bytes records;
  for (const int varying : {10, 11, 12, 13, 14, 15, 16, 17}) {
    for (const int byte : {7, varying, 9}) records.push_back(static_cast<std::byte>(byte));
  }
  Bytes expected;
  for (const int byte : {8, 0, 0, 0, 0b010, 7, 9, 10, 11, 12, 13, 14, 15, 16, 17}) {
    expected.push_back(static_cast<std::byte>(byte));
  }
  EXPECT_EQ(packed(records, 3), expected);
}

TEST(Packing, RestoresRecordsOfEverySizeInTheLeastRoom) {
  for (std::size_t size = 1; size <= max_packed_record_bytes; ++size) {
    for (const std::size_t varying : {std::size_t{0}, size / 3, size * 3 / 4}) {
      Bytes records = make_records(100, size, varying);
      EXPECT_EQ(unpacked(packed(records, size).value(), size), records) << size << ' ' << varying;
      std::ranges::reverse(records);
      EXPECT_EQ(unpacked(packed(records, size).value(), size), records) << size << ' ' << varying;
    }
  }
}

TEST(Packing, KeepsOneOddByteWhereverItIs) {
  const Bytes regular = make_records(50, 17, 8);
  for (std::size_t place = 0; place < regular.size(); ++place) {
    Bytes records = regular;
    records[place] ^= std::byte{0x80};
    EXPECT_EQ(unpacked(packed(records, 17).value(), 17), records) << place;
  }
}

TEST(Packing, LeavesAloneWhatWouldNotShrinkByAnEighth) {
  EXPECT_TRUE(packed(make_records(1000, 17, 14), 17));
  EXPECT_FALSE(packed(make_records(1000, 17, 15), 17));
  EXPECT_FALSE(packed(make_records(1, 17, 0), 17));
  EXPECT_FALSE(packed(make_records(10, 257, 0), 257));

  Bytes spoilt_at_the_end = make_records(1000, 17, 8);
  std::fill_n(spoilt_at_the_end.rbegin(), 17, std::byte{0xff});
  EXPECT_FALSE(packed(spoilt_at_the_end, 17));
}

TEST(Packing, RefusesAMalformedPayload) {
  const Bytes payload = packed(make_records(20, 17, 8), 17).value();
  EXPECT_TRUE(Unpacker::open(payload, 17, 20));
  EXPECT_FALSE(Unpacker::open(payload, 17, 19));
  EXPECT_FALSE(Unpacker::open(payload, 8192, 20));
  for (std::size_t size = 0; size < payload.size() + 20; ++size) {
    Bytes resized = payload;
    resized.resize(size);
    EXPECT_EQ(Unpacker::open(resized, 17, 20).has_value(), size == payload.size()) << size;
  }

  const auto one_byte_records = [](std::uint8_t count, std::uint8_t bits) {
    const std::array<std::uint8_t, 6> bytes{count, 0, 0, 0, bits, 42};
    return Unpacker::open(std::as_bytes(std::span{bytes}), 1, 20).has_value();
  };
  EXPECT_TRUE(one_byte_records(1, 0));
  EXPECT_FALSE(one_byte_records(0, 0)) << "no records";
  EXPECT_FALSE(one_byte_records(1, 1)) << "no constant column";
}

TEST(Shuffle, GivesTheSameBytesOnEveryProcessor) {
  std::mt19937 random{1};
  std::vector<Lane> lanes;
  for (std::size_t offset = 0; offset < 4 * lane_bytes; offset += lane_bytes) {
    Lane& lane = lanes.emplace_back(Lane{.input_offset = offset / 2, .output_offset = offset});
    for (std::size_t place = 0; place < lane_bytes; ++place) {
      lane.sources[place] = random() % 2 == 0 ? Lane::no_source : random() % lane_bytes;
      lane.fill[place] = static_cast<std::uint8_t>(random());
    }
    const Shuffle shuffle{lanes, offset / 2 + 5, offset + 9};
    const Bytes input = make_records(1000, 1, 1);
    Bytes fast(1000);
    Bytes portable(1000);
    shuffle_records(shuffle, input.data(), fast.data(), 10);
    shuffle_records_portably(shuffle, input.data(), portable.data(), 10);
    EXPECT_EQ(fast, portable) << lanes.size();
  }
}

}  // namespace
}  // namespace relay
