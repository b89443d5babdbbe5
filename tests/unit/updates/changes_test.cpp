// A chain of pieces holds just what its part does, however that was changed. After every commit the
// chain is loaded into a fresh part, and that is compared with a model.
#include <gmock/gmock.h>

#include <map>
#include <random>
#include <string>
#include <vector>

#include "../os/scoped_variable.hpp"
#include "relay/relay.hpp"

namespace relay::detail {
namespace {

using Key = std::uint64_t;
using Random = std::mt19937_64;

constexpr std::size_t shards = 3;

template <typename Part>
class Chained {
  using Shards = ShardsOf<Part>;

 public:
  /// The changes are told against that many pieces, and replace the rest. Returns their bytes.
  std::uint64_t commit(Part& part, std::size_t kept) {
    held_.resize(std::min(held_.size(), kept * shards));
    std::vector<Bytes> piece(shards);
    std::uint64_t bytes = Shards::plain_bytes(part);
    if (held_.empty()) {
      for (std::size_t shard = 0; shard < shards; ++shard) {
        ShardWriter writer{piece[shard], Shards::shape_of(part)};
        Shards::save(part, shard, shards, writer);
        writer.finish();
      }
    } else {
      const std::vector<std::string_view> views(held_.begin(), held_.end());
      const Chain chain{views, ~std::uint64_t{0}, 1, ++commits_ % 5 == 0 ? nullptr : &hints_};
      bytes = Shards::save_changes(part, chain, piece).value();
    }
    held_.insert(held_.end(), piece.begin(), piece.end());
    return bytes;
  }

  std::size_t stored_bytes() const {
    std::size_t bytes = 0;
    for (const Bytes& shard : held_) bytes += shard.size();
    return bytes;
  }

  /// A restore may deal a section, or load one that another process has dealt.
  void restore(Part& fresh) const {
    for (const Bytes& shard : held_) {
      for_each_section(shard, [&](Section kind, std::string_view plain) {
        Bytes dealt;
        const Rank self = static_cast<Rank>(shard.size() % 2);
        Shards::deal(fresh, Reader{plain}, {kind, self, {&dealt, 1}});
        Shards::load(fresh, kind, Reader{dealt});
        return true;
      });
    }
  }

 private:
  std::vector<Bytes> held_;
  /// They outlive their piece here, so many are wrong.
  std::vector<SectionHints> hints_;
  int commits_ = 0;
};

/// Few values, so that some changes are undone by later ones.
template <typename Value>
void change(Value& value, Random& random) {
  if constexpr (Sequence<Value>) {
    const std::uint64_t draw = random() % 8;
    if (draw == 0) value.resize(value.size() / 2);
    if (draw > 2) value.resize(value.size() + 1);
    if (draw > 0 && !value.empty()) change(draw == 1 ? value.front() : value.back(), random);
  } else {
    value = static_cast<Value>(random() % 3);
  }
}

template <typename Value>
struct Changes : testing::Test {
  using Model = std::map<Key, Value>;

  static Model contents_of(const auto& part) {
    Model contents;
    part.for_each([&](Key key, const Value& value) { contents[key] = value; });
    return contents;
  }

  /// Through a pointer that is kept over the commit, and in a walk.
  void write_in_place(auto& part) {
    if (kept != nullptr) {
      change(*kept, random);
      model[kept_key] = *kept;
    }
    part.for_each([&](Key key, Value& value) {
      if (random() % 100 > 0) return;
      change(value, random);
      model[key] = value;
    });
  }

  void commit_and_check(auto& chain, auto& part, auto fresh) {
    kept = part.find(kept_key = random() % 4);
    const bool merges = random() % 4 == 0;
    chain.commit(part, merges ? random() % 4 : 100);
    chain.restore(fresh);
    ASSERT_EQ(contents_of(fresh), model);
    ASSERT_EQ(chain.commit(part, 101), 0U);
  }

  const ScopedVariable no_launcher{"RELAY_LAUNCHER", "none"};
  Job job = Job::join();
  Random random{1};  // NOLINT(cert-msc32-c,cert-msc51-cpp)
  Model model;
  Key kept_key = 0;
  Value* kept = nullptr;
};

using Values = testing::Types<std::uint16_t, std::vector<int>, std::vector<std::string>>;
TYPED_TEST_SUITE(Changes, Values);

TYPED_TEST(Changes, OfAMapAreAllInItsChain) {
  using Part = HashMapPart<Key, TypeParam>;
  Part part{this->job};
  Chained<Part> chain;
  for (int commit = 0; commit < 300 && !this->HasFailure(); ++commit) {
    this->write_in_place(part);
    // The last few have several segments, which split.
    const std::uint64_t keys = commit < 290 ? 400 : 60'000;
    for (std::uint64_t left = this->random() % (keys / 4); left > 0; --left) {
      const Key key = this->random() % 20 == 0 ? this->random() % 4 : this->random() % keys;
      if (this->random() % 4 == 0) {
        part.erase(key);
        this->model.erase(key);
      } else {
        change(part.value_at(key), this->random);
        this->model[key] = *part.find(key);
      }
    }
    if (commit % 20 == 7) {
      part.erase_if([](Key key, const auto& /*value*/) { return key % 3 == 0; });
      std::erase_if(this->model, [](const auto& entry) { return entry.first % 3 == 0; });
    }
    if (commit % 50 == 11) part.reserve(2000);
    if (commit % 50 == 23) {
      part.clear();
      this->model.clear();
    }
    this->commit_and_check(chain, part, Part{this->job});
  }
}

TYPED_TEST(Changes, OfAnArrayAreAllInItsChain) {
  using Part = ArrayPart<TypeParam>;
  for (const std::uint64_t size : {4, 191, 1000, 50'001}) {
    Part part{this->job, size};
    Chained<Part> chain;
    this->model = this->contents_of(part);
    this->kept = nullptr;
    for (int commit = 0; commit < (size > 1000 ? 4 : 60) && !this->HasFailure(); ++commit) {
      this->write_in_place(part);
      change(part.values().back(), this->random);
      this->model[size - 1] = part.values().back();
      this->commit_and_check(chain, part, Part{this->job, size});
    }
  }
}

using ChangesOfLists = Changes<std::vector<int>>;

TEST_F(ChangesOfLists, HaveOnlyWhatWasAppended) {
  HashMapPart<Key, std::vector<int>> part{job};
  Chained<decltype(part)> chain;
  for (Key key = 0; key < 100; ++key) part.value_at(key).assign(1000, 1);
  chain.commit(part, 0);
  part.reserve(100'000);
  part.value_at(7).push_back(2);
  EXPECT_EQ(chain.commit(part, 1), sizeof(Key) + sizeof(std::uint64_t) + sizeof(int));
}

TEST_F(ChangesOfLists, AreCodedHoweverLongTheyAre) {
  using Part = HashMapPart<Key, std::vector<int>>;
  Part part{job};
  Chained<Part> chain;
  std::uint64_t plain_bytes = 0;
  for (int commit = 0; commit < 4; ++commit) {
    for (Key key = 0; key < 3; ++key) {
      std::vector<int>& list = part.value_at(key);
      if (commit == 2) list.erase(list.begin());
      for (int left = 300'001; left > 0; --left) list.push_back(static_cast<int>(random() % 256));
    }
    plain_bytes += chain.commit(part, 100);
    Part fresh{job};
    chain.restore(fresh);
    ASSERT_TRUE(contents_of(fresh) == contents_of(part));
    ASSERT_EQ(chain.commit(part, 100), 0U);
    EXPECT_LT(chain.stored_bytes(), plain_bytes / 2);
  }
}

}  // namespace
}  // namespace relay::detail
