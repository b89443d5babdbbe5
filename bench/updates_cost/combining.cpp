// Containers without and with combining, on the same keys.
#include <cmath>
#include <span>
#include <stdexcept>

#include "updates_cost/parts.hpp"
#include "workload/stream.hpp"

namespace bench {
namespace {

using Word = std::uint64_t;

struct KeepLargest {
  void operator()(Word& kept, Word offered) const { kept = std::max(kept, offered); }
};

class Keys {
 public:
  Keys(const relay::Job& job, Word count, Word seed)
      : stream_(seed, job.rank(), count), ranks_(job.size()), size_(entries_a_process * ranks_) {}

  Word size() const { return size_; }

  /// 30% fall on `hot_keys` of an array's rank 0, which are others after every `run_updates`.
  std::vector<Word> hot(Word hot_keys, Word run_updates = ~Word{0}) const {
    return make([&](Word drawn, Word step) {
      if (hot_keys == 0 || (drawn >> 32) % 10 >= 3) return drawn % size_;
      const Word hot_key = step / run_updates * hot_keys + drawn % hot_keys;
      return scramble(hot_key) % entries_a_process * ranks_;
    });
  }

  /// The n-th most common key comes in proportion to about 1 / n.
  std::vector<Word> zipf() const {
    return make([&](Word drawn, Word /*step*/) {
      const double fraction = std::ldexp(static_cast<double>(drawn), -64);
      return scramble(static_cast<Word>(std::pow(static_cast<double>(size_), fraction))) % size_;
    });
  }

 private:
  std::vector<Word> make(auto key_for) const {
    std::vector<Word> keys;
    for (KeyStream left = stream_; !left.empty(); left.pop()) {
      keys.push_back(key_for(left.front(), keys.size()));
    }
    return keys;
  }

  KeyStream stream_;
  Word ranks_;
  Word size_;
};

Word checksum(const auto& container) {
  Word sum = 0;
  container.local().for_each([&](Word key, Word value) { sum += (scramble(key) | 1) * value; });
  return sum;
}

[[gnu::noinline]] void run_phase(relay::Updates& updates, auto& container,
                                 std::span<const Word> keys) {
  Word argument = keys.front();
  for (const Word key : keys) container.update(key, argument += 0x9e3779b97f4a7c15);
  finish(updates);
}

template <typename Plain, typename Combined>
void compare(Comparison& comparison, std::string_view name, const std::vector<Word>& keys,
             auto... size) {
  relay::Updates plain_updates{comparison.job()};
  relay::Updates combined_updates{comparison.job()};
  Plain plain{plain_updates, size...};
  Combined combined{combined_updates, size...};
  comparison.print(
      name, [&] { run_phase(plain_updates, plain, keys); },
      [&] { run_phase(combined_updates, combined, keys); });
  if (checksum(plain) != checksum(combined)) {
    throw std::runtime_error(fmt::format("{}: combining changed the result", name));
  }
}

}  // namespace

void compare_combining(Comparison& comparison, Word items, Word seed) {
  const Keys keys{comparison.job(), items, seed};
  const auto in_arrays = [&](std::string_view name, const std::vector<Word>& indices) {
    compare<relay::Array<Word>, relay::Array<Word, relay::Combining<relay::Add>>>(
        comparison, name, indices, keys.size());
  };
  const auto in_maps = [&](std::string_view name, const std::vector<Word>& names) {
    compare<relay::HashMap<Word, Word, KeepLargest>,
            relay::HashMap<Word, Word, relay::Combining<KeepLargest>>>(comparison, name, names);
  };
  in_arrays("uniform", keys.hot(0));
  for (const Word hot_keys : {1, 16, 200, 2000}) {
    in_arrays(fmt::format("{} hot", hot_keys), keys.hot(hot_keys));
  }
  in_arrays("16 changing", keys.hot(16, /*run_updates=*/100'000));
  in_arrays("zipf", keys.zipf());
  in_maps("map, uniform", keys.hot(0));
  in_maps("map, 1 hot", keys.hot(1));
  in_maps("map, zipf", keys.zipf());
}

}  // namespace bench
