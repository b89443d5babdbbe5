// Sections give back the records that they were given, in few bytes, and refuse damaged ones.
#include "relay/updates/detail/sections.hpp"

#include <gmock/gmock.h>

#include <algorithm>
#include <random>
#include <string>
#include <vector>

#include "relay/updates/key.hpp"

namespace relay::detail {
namespace {

using Records = std::vector<std::string>;

Bytes write(const Records& records, const RecordShape& shape) {
  Bytes shard;
  ShardWriter writer{shard, shape};
  for (const std::string& record : records) writer.records(Section::changed).append(record);
  writer.finish();
  return shard;
}

Records read(std::string_view shard, std::size_t record_bytes) {
  Records records;
  for_each_section(shard, [&](Section /*kind*/, std::string_view plain) {
    for (Reader reader{plain}; !reader.empty();)
      records.emplace_back(reader.take_bytes(record_bytes));
    return true;
  });
  return records;
}

/// Each byte has its own mask, and some records none, so that groups of every kind come up.
Records draw_records(std::mt19937_64& random, std::size_t count, std::size_t record_bytes) {
  std::string mask(record_bytes, 0);
  const std::uint64_t zeros_in_four = random() % 4;
  for (char& byte : mask) {
    byte = static_cast<char>(random() % 4 < zeros_in_four ? 0 : 0xff >> random() % 8);
  }
  Records records(count, mask);
  for (std::string& record : records) {
    const bool is_wild = random() % 200 == 0;
    for (char& byte : record) byte = static_cast<char>((is_wild ? 0xff : byte) & random());
  }
  return records;
}

TEST(Sections, RecordsOfAnyShapeComeBack) {
  std::mt19937_64 random{1};  // NOLINT(cert-msc32-c,cert-msc51-cpp)
  for (int round = 0; round < 600; ++round) {
    const RecordShape shape{1 + random() % 20, 1 + random() % 27, round % 2 == 0 ? 1U : 4096U};
    const std::size_t record_bytes = shape.key_bytes + shape.value_bytes;
    const std::size_t count = round % 100 == 0 ? 40'000 : random() % 300;
    Records records = draw_records(random, count, record_bytes);
    Records back = read(write(records, shape), record_bytes);
    std::ranges::sort(records);
    std::ranges::sort(back);
    ASSERT_EQ(back, records) << round;
  }
}

TEST(Sections, ValuesKeepTheirOrderAndTheirHead) {
  std::mt19937_64 random{2};  // NOLINT(cert-msc32-c,cert-msc51-cpp)
  for (int round = 0; round < 600; ++round) {
    const RecordShape shape{8, 1 + random() % 18};
    std::string values;
    for (const std::string& value : draw_records(random, 1 + random() % 300, shape.value_bytes))
      values += value;
    Bytes shard;
    ShardWriter{shard, shape}.add_values("head", values);
    ASSERT_THAT(read(shard, 4 + values.size()), testing::ElementsAre("head" + values)) << round;
  }
}

TEST(Sections, ListsKeepTheirOrderAndDropTheBitsThatNoElementHas) {
  std::mt19937_64 random{5};  // NOLINT(cert-msc32-c,cert-msc51-cpp)
  for (const std::uint64_t most_elements : {1, 2, 40}) {
    Bytes lists;
    for (std::uint32_t key = 0; key < 500; ++key) {
      std::vector<std::uint32_t> list(random() % most_elements);
      std::ranges::generate(list, [&] { return random() % 1000; });
      put_all(lists, key, list);
    }
    const Records records{std::string{lists}};
    const Bytes shard = write(records, RecordShape::of<std::uint32_t, std::vector<int>>(1));
    EXPECT_EQ(read(shard, lists.size()), records);
    EXPECT_LT(shard.size(), lists.size() / 2);
  }
}

/// Counts below 32, of keys whose hashes are in so many separate parts of one of 4,096 ranges.
double bytes_for_a_count(std::uint64_t parts) {
  std::mt19937_64 random{3};  // NOLINT(cert-msc32-c,cert-msc51-cpp)
  Records records(50'000);
  for (std::string& record : records) {
    const std::uint64_t hash = (random() % parts * 5 << 58) + random() / 4096 / parts;
    Bytes bytes;
    put_all(bytes, word_with_hash(hash), random() % 32);
    record.assign(bytes.data(), bytes.size());
  }
  return static_cast<double>(write(records, {8, 8, 4096}).size()) / 50'000;
}

TEST(Sections, ACountTakesUnderSixBytesAlsoOnceItsOwnerHasInheritedKeys) {
  EXPECT_LT(bytes_for_a_count(1), 6);
  EXPECT_LT(bytes_for_a_count(8), 6);
}

void expect_damage_to_be_refused_or_to_give_records(const Bytes& sound) {
  std::mt19937_64 random{4};  // NOLINT(cert-msc32-c,cert-msc51-cpp)
  int refused = 0;
  for (std::size_t place = 0; place < sound.size(); ++place) {
    Bytes flipped = sound;
    flipped[place] = static_cast<char>(random());
    try {
      read(flipped, 1);
    } catch (const Error&) {
      ++refused;
    }
    if (place > 0) {
      EXPECT_THROW(read(sound.substr(0, place), 1), Error);
    }
  }
  EXPECT_GT(refused, 10);
}

TEST(Sections, DamageNeverGivesACrash) {
  std::mt19937_64 random{4};  // NOLINT(cert-msc32-c,cert-msc51-cpp)
  expect_damage_to_be_refused_or_to_give_records(write(draw_records(random, 100, 19), {8, 11}));
  Bytes lists;
  for (int key = 0; key < 100; ++key) put_all(lists, key, std::vector<int>(random() % 4, key));
  expect_damage_to_be_refused_or_to_give_records(
      write({std::string{lists}}, RecordShape::of<int, std::vector<int>>(1)));
}

}  // namespace
}  // namespace relay::detail
