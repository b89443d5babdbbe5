#include "updates/key_run.hpp"

#include <algorithm>
#include <bit>
#include <cstring>
#include <functional>
#include <numeric>

#include "relay/base/window.hpp"
#include "relay/updates/detail/partition_map.hpp"
#include "relay/updates/detail/record_kind.hpp"
#include "relay/updates/key.hpp"
#include "updates/run_kernels.hpp"

namespace relay::detail {
namespace {

using Word = std::uint64_t;

constexpr std::size_t header_bytes = word_bytes + sizeof(RecordKind);
constexpr std::size_t most_buckets = 512;

void write_word(void* bytes, Word word) {
  std::memcpy(bytes, &word, sizeof word);
}

/// The numbers that a run sorts: the hashes of a bin, or keys below a power of two.
struct Range {
  static constexpr int least_key_bits = 16;
  static constexpr int most_key_bits = 56;

  /// The bins' count and a bin's index add up to a name that no other count gives.
  static Range of_hashes(Bin bin) {
    const Word first = first_hash_of(bin.index, bin.count);
    return {bin.count + bin.index, first, first_hash_of(bin.index + 1, bin.count) - first - 1};
  }
  static Range of_keys(Word bits) { return {bits, 0, (Word{1} << bits) - 1}; }
  static std::optional<Range> named(Word name, Word homes) {
    if (name >= least_key_bits && name <= most_key_bits) return of_keys(name);
    Word count = homes;
    while (2 * count <= name) count *= 2;
    if (name < count || count < Bin::fewest) return std::nullopt;
    return of_hashes({name - count, count});
  }

  bool has_hashes() const { return name >= Bin::fewest; }

  Word name;
  Word first;
  Word last_offset;
};

/// All that both ends work out from a header.
struct Layout {
  /// A bit more in each key's low part pays while it saves more buckets than there are keys.
  Layout(Range its_range, std::size_t its_keys, std::size_t its_repeats)
      : range(its_range),
        keys(its_keys),
        repeats(its_repeats),
        low_bits(std::countl_zero(Word{2 * keys}) - std::countl_zero(range.last_offset)) {
    if (range.last_offset >> low_bits >= 2 * keys) ++low_bits;
    buckets = (range.last_offset >> low_bits) + 1;
  }

  Word header() const { return range.name << 15 | keys << 7 | repeats; }

  static std::optional<Layout> of(Word first_word, Word homes) {
    const Word header = static_cast<std::uint32_t>(hash_key(first_word));
    const std::optional<Range> range = Range::named(header >> 15, homes);
    const std::size_t keys = header >> 7 & 0xff;
    const std::size_t repeats = header & 0x7f;
    if (!range || keys == 0 || keys + repeats > KeyRun::most_keys) return std::nullopt;
    return Layout{*range, keys, repeats};
  }

  std::size_t mark_bytes() const { return (keys + buckets - 1 + 7) / 8; }
  std::size_t marks_at() const { return header_bytes + repeats * sizeof(KeyRun::Repeat); }
  std::size_t lows_at() const { return marks_at() + mark_bytes(); }
  std::size_t bytes() const { return lows_at() + (keys * low_bits + 7) / 8; }

  Range range;
  std::size_t keys;
  std::size_t repeats;
  int low_bits;
  std::size_t buckets = 0;
};

/// The different numbers of a run, less their range's first, in the order of their buckets.
struct Census {
  /// Equal keys end up side by side, unless another has their upper bits. Then one is sent twice.
  [[gnu::always_inline]] Census(std::span<const Word> numbers, const Range& range) {
    const RunKernels::Twins twins =
        RunKernels::fastest().sort(numbers.data(), numbers.size(), range.first,
                                   std::bit_width(range.last_offset), offsets.data());
    std::size_t merged = 0;
    for (std::size_t word = 0; word < twins.size(); ++word) {
      for (Word left = twins[word]; left != 0;) {
        const int start = std::countr_zero(left);
        const auto times = static_cast<std::uint8_t>(std::countr_one(left >> start));
        const auto place = static_cast<std::uint8_t>(64 * word + start - 1 - merged);
        if (repeats == 0 || repeated[repeats - 1].place != place) repeated[repeats++] = {place, 0};
        repeated[repeats - 1].more_times += times;
        merged += times;
        left &= left + (Word{1} << start);
      }
    }
    keys = numbers.size() - merged;
  }

  std::size_t keys = 0;
  std::size_t repeats = 0;
  std::array<Word, KeyRun::most_keys + RunKernels::slack_words> offsets;
  std::array<KeyRun::Repeat, KeyRun::most_keys / 2> repeated;
};

std::size_t write_plain(const Census& census, const Range& range, std::size_t record_bytes,
                        std::byte* records) {
  std::size_t repeat = 0;
  for (std::size_t key = 0; key < census.keys; ++key) {
    const Word number = range.first + census.offsets[key];
    const bool is_repeated = repeat < census.repeats && census.repeated[repeat].place == key;
    std::byte* const record = records + key * record_bytes;
    write_word(record, range.has_hashes() ? word_with_hash(number) : number);
    write_word(record + word_bytes, 1 + (is_repeated ? census.repeated[repeat++].more_times : 0));
  }
  return census.keys * record_bytes;
}

/// The marks are bytes at first, so that no store waits for another.
[[gnu::always_inline]] inline void write_sorted(const Census& census, const Layout& layout,
                                                std::byte* bytes) {
  const int low_bits = layout.low_bits;
  const std::size_t keys = census.keys;
  std::array<std::uint8_t, most_buckets + KeyRun::most_keys + 1> marks{};
#pragma GCC unroll 8
  for (std::size_t key = 0; key < keys; ++key) marks[(census.offsets[key] >> low_bits) + key] = 1;

  std::memcpy(bytes + header_bytes, census.repeated.data(),
              census.repeats * sizeof(KeyRun::Repeat));
  const RunKernels& kernels = RunKernels::fastest();
  kernels.write_marks(marks.data(), layout.mark_bytes(), bytes + layout.marks_at());
  kernels.pack(census.offsets.data(), keys, low_bits, bytes + layout.lows_at());
}

/// A hash has 64 bits however small its key is. If that is the keys' range, they are in `keys`.
[[gnu::always_inline]] inline Range narrowest_range(std::span<const Word> hashes, Bin bin,
                                                    Word* keys) {
  const Range of_hashes = Range::of_hashes(bin);
  if (word_with_hash(hashes.front()) > of_hashes.last_offset) return of_hashes;
  std::ranges::copy(hashes, keys);
  RunKernels::fastest().unhash(keys, hashes.size());
  const Word all = std::reduce(keys, keys + hashes.size(), Word{0}, std::bit_or{});
  if (all > of_hashes.last_offset / 2) return of_hashes;
  return Range::of_keys(std::max<int>(std::bit_width(all), Range::least_key_bits));
}

[[gnu::always_inline]] inline std::size_t encode_run(std::span<const Word> hashes, Bin bin,
                                                     Word foreign_hash, std::size_t record_bytes,
                                                     std::byte* bytes) {
  std::array<Word, KeyRun::most_keys> keys;
  const Range range = narrowest_range(hashes, bin, keys.data());
  const Census census{range.has_hashes() ? hashes : std::span{keys}.first(hashes.size()), range};
  const Layout layout{range, census.keys, census.repeats};
  const std::size_t records = (layout.bytes() + record_bytes - 1) / record_bytes;
  if (census.keys <= records) return write_plain(census, range, record_bytes, bytes);

  write_word(bytes, word_with_hash(foreign_hash >> 32 << 32 | layout.header()));
  bytes[word_bytes] = static_cast<std::byte>(RecordKind::run);
  write_sorted(census, layout, bytes);
  std::memset(bytes + layout.bytes(), 0, KeyRun::most_record_bytes);
  return records * record_bytes;
}

#if defined(__x86_64__)
// A shift by a variable takes three times as long without BMI2.
bool has_bmi2() {
  return __builtin_cpu_supports("bmi2");
}
[[gnu::target("bmi,bmi2,popcnt")]] auto with_bmi2(auto work) {
  return work();
}
#endif

auto as_fast_as_possible(auto work) {
#if defined(__x86_64__)
  if (has_bmi2()) return with_bmi2(work);
#endif
  return work();
}

}  // namespace

std::size_t KeyRun::encode(std::span<const Word> hashes, Bin bin, Word foreign_hash,
                           std::size_t record_bytes, Bytes& bytes) {
  return as_fast_as_possible([&]() __attribute__((always_inline)) {
    return encode_run(hashes, bin, foreign_hash, record_bytes, bytes.data());
  });
}

std::size_t KeyRun::size_for(std::size_t keys, Bin bin) {
  return Layout{Range::of_hashes(bin), keys, 0}.bytes();
}

std::optional<std::size_t> KeyRun::size_of(Word first_word, Word homes) {
  const std::optional<Layout> layout = Layout::of(first_word, homes);
  return layout ? std::optional{layout->bytes()} : std::nullopt;
}

bool KeyRun::decode(const Bytes& bytes, Word homes) {
  const Layout layout = Layout::of(read_word(bytes.data()), homes).value();
  key_count = layout.keys;
  repeat_count = layout.repeats;
  std::memcpy(repeats.data(), &bytes[header_bytes], repeat_count * sizeof(Repeat));
  std::size_t counts = key_count;
  for (const auto [place, more_times] : std::span{repeats}.first(repeat_count)) {
    counts += more_times;
    if (place >= key_count || counts > most_keys) return false;
  }

  const RunKernels& kernels = RunKernels::fastest();
  std::array<std::uint16_t, most_keys + RunKernels::slack_places> places;
  if (!kernels.read_marks(&bytes[layout.marks_at()], layout.mark_bytes(), key_count,
                          places.data())) {
    return false;
  }
  kernels.unpack(&bytes[layout.lows_at()], places.data(), key_count, layout.low_bits,
                 layout.range.first, keys.data());
  if (layout.range.has_hashes()) kernels.unhash(keys.data(), key_count);
  return true;
}

}  // namespace relay::detail
