// With a key, the code begins with a byte that says whether it is hashed, and the least such word.
// Then come the groups of each column in turn, and a word of zeros, so that a reader may overshoot.
// A group is a byte for its width and its words in that many bits each. If the byte is `masked`, a
// word follows that names the bits which are kept.
//
// The code of lists is their number, the size of the code of their keys and counts, that code, and
// that of their elements.
#include "updates/column_code.hpp"

#include <algorithm>
#include <array>
#include <bit>
#include <cstdint>
#include <cstring>
#include <limits>
#include <memory>
#include <vector>

#include "relay/updates/key.hpp"
#include "updates/run_kernels.hpp"

namespace relay::detail {
namespace {

using Word = std::uint64_t;

constexpr std::size_t group_words = 32;
constexpr unsigned word_bits = 64;
/// A wider word could not be moved with one access at any bit of a byte.
constexpr unsigned widest_packed = 56;
constexpr unsigned char masked = 0xff;
constexpr std::size_t most_group_bytes = 1 + (1 + group_words) * sizeof(Word);

using Group = std::array<Word, group_words>;

template <typename T>
auto unset(std::size_t count) {
  return std::make_unique_for_overwrite<T[]>(count);  // NOLINT(modernize-avoid-c-arrays)
}

Word load(const char* place) {
  Word word = 0;
  std::memcpy(&word, place, sizeof word);
  return word;
}

void store(char* place, Word word) {
  std::memcpy(place, &word, sizeof word);
}

/// Of fewer bytes than a word.
void store_part(char* place, Word word, std::size_t bytes) {
#pragma GCC unroll 3
  for (std::size_t size = 4; size > 0; size /= 2) {
    if ((bytes & size) == 0) continue;
    std::memcpy(place, &word, size);
    place += size;
    word >>= 8 * size;
  }
}

constexpr Word lowest(std::size_t bits) {
  return bits >= word_bits ? ~Word{0} : (Word{1} << bits) - 1;
}

/// Up to a word of each record.
class Column {
 public:
  Column(std::string_view records, std::size_t record_bytes, std::size_t offset, std::size_t bytes)
      : records_(records), record_bytes_(record_bytes), offset_(offset), mask_(lowest(8 * bytes)) {}

  Word operator[](std::size_t record) const {
    const std::size_t start = record * record_bytes_ + offset_;
    if (start + sizeof(Word) <= records_.size()) [[likely]]
      return load(&records_[start]) & mask_;
    Word word = 0;
    std::memcpy(&word, &records_[start], records_.size() - start);
    return word & mask_;
  }

 private:
  std::string_view records_;
  std::size_t record_bytes_;
  std::size_t offset_;
  Word mask_;
};

/// Each byte gets all the bits below its highest, so that the mask has at most eight runs.
Word fill_bytes(Word bits) {
  bits |= bits >> 1 & 0x7f7f7f7f7f7f7f7f;
  bits |= bits >> 2 & 0x3f3f3f3f3f3f3f3f;
  return bits | (bits >> 4 & 0x0f0f0f0f0f0f0f0f);
}

/// Moves the mask's bits together at the low end of each word, or back.
template <bool gathers>
void move_bits(Group& group, Word mask) {
  Group moved{};
  for (int low_end = 0; mask != 0;) {
    const int start = std::countr_zero(mask);
    const int length = std::countr_one(mask >> start);
    const Word run = lowest(length);
    const int from = gathers ? start : low_end;
    const int to = gathers ? low_end : start;
    for (std::size_t index = 0; index < group_words; ++index) {
      moved[index] |= (group[index] >> from & run) << to;
    }
    mask &= ~(run << start);
    low_end += length;
  }
  group = moved;
}

/// The words past `count` are zero. It may overwrite 64 bytes past the end that it returns.
char* put_group(char* out, Group& group, std::size_t count) {
  Word used = 0;
  for (const Word word : group) used |= word;
  unsigned width = std::bit_width(used);
  const Word mask = fill_bytes(used);
  const unsigned kept = std::popcount(mask);
  if (kept <= widest_packed && kept * count + word_bits < width * count) {
    move_bits<true>(group, mask);
    width = kept;
    *out++ = static_cast<char>(masked);
    store(out, mask);
    out += sizeof mask;
  } else {
    if (width > widest_packed) width = word_bits;
    *out++ = static_cast<char>(width);
  }
  if (width == word_bits) std::memcpy(out, group.data(), count * sizeof(Word));
  if (width == word_bits || width == 0) return out + count * width / 8;
  RunKernels::fastest().pack(group.data(), count, static_cast<int>(width),
                             reinterpret_cast<std::byte*>(out));
  return out + (count * width + 7) / 8;
}

bool take_group(std::string_view& coded, Group& group, std::size_t count) {
  if (coded.size() < 1 + sizeof(Word)) return false;
  const bool is_masked = static_cast<unsigned char>(coded.front()) == masked;
  const Word mask = is_masked ? load(&coded[1]) : 0;
  const unsigned width = is_masked ? std::popcount(mask) : static_cast<unsigned char>(coded[0]);
  coded.remove_prefix(is_masked ? 1 + sizeof mask : 1);
  const std::size_t bytes = (count * width + 7) / 8;
  if ((width > widest_packed && width != word_bits) || coded.size() < bytes + sizeof(Word))
    return false;

  const char* const bits = coded.data();
  const Word low = lowest(width);
  if (count == group_words) [[likely]] {
    // Eight words fill whole bytes, so four that are eight apart have the same shift.
    for (std::size_t index = 0, bit = 0; index < 8; ++index, bit += width) {
      for (std::size_t eight = 0; eight < group_words / 8; ++eight)
        group[8 * eight + index] = load(bits + eight * width + bit / 8) >> bit % 8 & low;
    }
  } else {
    for (std::size_t index = 0, bit = 0; index < count; ++index, bit += width)
      group[index] = load(bits + bit / 8) >> bit % 8 & low;
  }
  if (is_masked) move_bits<false>(group, mask);
  coded.remove_prefix(bytes);
  return true;
}

char* put_column(char* out, std::size_t count, auto word_of) {
  for (std::size_t first = 0; first < count; first += group_words) {
    const std::size_t size = std::min(group_words, count - first);
    Group group;
    for (std::size_t index = 0; index < size; ++index) group[index] = word_of(first + index);
    std::fill(group.begin() + size, group.end(), 0);
    out = put_group(out, group, size);
  }
  return out;
}

/// Calls take(record, word).
bool take_column(std::string_view& coded, std::size_t count, auto take) {
  Group group{};
  for (std::size_t first = 0; first < count; first += group_words) {
    const std::size_t size = std::min(group_words, count - first);
    if (!take_group(coded, group, size)) return false;
    for (std::size_t index = 0; index < size; ++index) take(first + index, group[index]);
  }
  return true;
}

struct Sorted {
  Word word;
  std::size_t record;
};

/// Leaves each entry near its place. `from` is overwritten.
void sort_roughly(std::span<Sorted> from, std::span<Sorted> to) {
  constexpr std::size_t few = 12;
  Word least = std::numeric_limits<Word>::max();
  Word most = 0;
  for (const Sorted& entry : from) {
    least = std::min(least, entry.word);
    most = std::max(most, entry.word);
  }
  const int bucket_bits = static_cast<int>(std::bit_width(from.size())) + 1;
  const int shift = std::max(0, static_cast<int>(std::bit_width(most - least)) - bucket_bits);
  std::vector<std::uint32_t> places(((most - least) >> shift) + 1);
  for (const Sorted& entry : from) ++places[(entry.word - least) >> shift];
  std::uint32_t start = 0;
  std::uint32_t fullest = 0;
#pragma GCC unroll 8
  for (std::uint32_t& place : places) {
    fullest = std::max(fullest, place);
    start += std::exchange(place, start);
  }
  for (const Sorted& entry : from) to[places[(entry.word - least) >> shift]++] = entry;
  if (fullest <= few || shift == 0) return;
  for (std::uint32_t first = 0; const std::uint32_t end : places) {
    if (const std::size_t size = end - first; size > few) {
      std::ranges::copy(to.subspan(first, size), from.begin());
      sort_roughly(from.first(size), to.subspan(first, size));
    }
    first = end;
  }
}

void sort_by_insertion(std::span<Sorted> entries) {
  for (std::size_t next = 1; next < entries.size(); ++next) {
    if (entries[next - 1].word <= entries[next].word) continue;
    const Sorted entry = entries[next];
    std::size_t place = next;
    for (; place > 0 && entries[place - 1].word > entry.word; --place) {
      entries[place] = entries[place - 1];
    }
    entries[place] = entry;
  }
}

/// Fills `sorted`, and puts the first column.
char* put_keys(char* out, const Column& keys, const RecordShape& shape, std::span<Sorted> sorted,
               std::span<Sorted> scratch) {
  Word differing = 0;
  const Word first = keys[0];
  for (std::size_t record = 0; record < scratch.size(); ++record) {
    scratch[record] = {keys[record], record};
    differing |= scratch[record].word ^ first;
  }
  const bool is_hashed = shape.key_bytes <= sizeof(Word) && differing > ~Word{0} / shape.ranks;
  if (is_hashed) {
    for (Sorted& entry : scratch) entry.word = hash_key(entry.word);
  }
  sort_roughly(scratch, sorted);
  sort_by_insertion(sorted);

  *out++ = is_hashed ? 1 : 0;
  Word last = sorted.front().word;
  store(out, last);
  return put_column(out + sizeof last, sorted.size(), [&](std::size_t place) {
    return sorted[place].word - std::exchange(last, sorted[place].word);
  });
}

/// Small values without keys are taken a word at a time, which is several times as fast.
std::size_t record_bytes_of(const RecordShape& shape, std::size_t all_bytes) {
  const bool fills_words = sizeof(Word) % (shape.key_bytes + shape.value_bytes) == 0;
  if (shape.key_bytes == 0 && fills_words && all_bytes % sizeof(Word) == 0) return sizeof(Word);
  return shape.key_bytes + shape.value_bytes;
}

void append_records(Bytes& coded, std::string_view records, const RecordShape& shape) {
  const std::size_t record_bytes = record_bytes_of(shape, records.size());
  const std::size_t count = records.size() / record_bytes;
  const std::size_t groups = (record_bytes / sizeof(Word) + 2) * (count / group_words + 1);
  const auto buffer = unset<char>((groups + 1) * most_group_bytes);
  char* out = buffer.get();

  const std::size_t lead_bytes = std::min(shape.key_bytes, sizeof(Word));
  const auto sorted = unset<Sorted>(lead_bytes > 0 ? 2 * count : 0);
  if (lead_bytes > 0) {
    out = put_keys(out, {records, record_bytes, 0, lead_bytes}, shape, {sorted.get(), count},
                   {sorted.get() + count, count});
  }
  for (std::size_t offset = lead_bytes; offset < record_bytes; offset += sizeof(Word)) {
    const Column column{records, record_bytes, offset, record_bytes - offset};
    const auto in_order = [column](std::size_t place) { return column[place]; };
    const auto by_key = [column, order = sorted.get()](std::size_t place) {
      return column[order[place].record];
    };
    const auto end_to_end = [words = records.data()](std::size_t place) {
      return load(words + place * sizeof(Word));
    };
    out = lead_bytes > 0                 ? put_column(out, count, by_key)
          : record_bytes == sizeof(Word) ? put_column(out, count, end_to_end)
                                         : put_column(out, count, in_order);
  }
  store(out, 0);
  coded.append(buffer.get(), out + sizeof(Word) - buffer.get());
}

bool expand_records(std::string_view coded, const RecordShape& shape, std::span<char> records) {
  const std::size_t record_bytes = record_bytes_of(shape, records.size());
  const std::size_t count = records.size() / record_bytes;
  if (count * record_bytes != records.size()) return false;
  const auto fill = [&](std::size_t offset, std::size_t bytes, auto word_of) {
    char* const first = records.data() + offset;
    if (bytes >= sizeof(Word)) {
      return take_column(coded, count, [=](std::size_t record, Word word) mutable {
        store(first + record * record_bytes, word_of(word));
      });
    }
    return take_column(coded, count, [=](std::size_t record, Word word) mutable {
      store_part(first + record * record_bytes, word_of(word), bytes);
    });
  };

  const std::size_t lead_bytes = std::min(shape.key_bytes, sizeof(Word));
  if (lead_bytes > 0) {
    if (coded.size() < 1 + sizeof(Word)) return false;
    const bool is_hashed = coded.front() != 0;
    const Word least = load(&coded[1]);
    coded.remove_prefix(1 + sizeof least);
    const auto key_of = [is_hashed, sum = least](Word gap) mutable {
      sum += gap;
      return is_hashed ? word_with_hash(sum) : sum;
    };
    if (!fill(0, lead_bytes, key_of)) return false;
  }
  for (std::size_t offset = lead_bytes; offset < record_bytes; offset += sizeof(Word)) {
    if (!fill(offset, record_bytes - offset, [](Word word) { return word; })) return false;
  }
  return coded.size() == sizeof(Word);
}

constexpr std::size_t step_bytes = 64;

/// Returns the copy's end. Whole steps need fewer branches, but touch up to one past both ends.
char* copy_short(std::string_view bytes, char* to, bool may_overshoot) {
  if (!may_overshoot) return std::ranges::copy(bytes, to).out;
  std::size_t offset = 0;
  do {
    std::memcpy(to + offset, bytes.data() + offset, step_bytes);
    offset += step_bytes;
  } while (offset < bytes.size());
  return to + bytes.size();
}

void append_lists(Bytes& coded, std::string_view lists, const RecordShape& shape) {
  const std::size_t head_bytes = shape.key_bytes + sizeof(Word);
  const auto buffer = unset<char>(2 * (lists.size() + step_bytes));
  char* const first_element = buffer.get() + lists.size() + step_bytes;
  char* next_head = buffer.get();
  char* next_element = first_element;
  for (Reader reader{lists}; !reader.empty();) {
    const std::string_view head = reader.take_bytes(head_bytes);
    const std::string_view own =
        reader.take_bytes(load(&head[shape.key_bytes]) * shape.value_bytes);
    const bool may_overshoot = reader.rest().size() >= step_bytes;
    next_head = copy_short(head, next_head, may_overshoot);
    next_element = copy_short(own, next_element, may_overshoot);
  }
  const std::string_view heads{buffer.get(), next_head};
  const std::string_view elements{first_element, next_element};
  put_all(coded, Word{heads.size() / head_bytes}, Word{0});
  const std::size_t start = coded.size();
  append_records(coded, heads, {0, head_bytes});
  store(&coded[start - sizeof(Word)], coded.size() - start);
  append_records(coded, elements, {0, shape.value_bytes});
}

bool expand_lists(Reader coded, const RecordShape& shape, std::span<char> lists) {
  const std::size_t head_bytes = shape.key_bytes + sizeof(Word);
  const auto count = coded.take<Word>();
  if (shape.value_bytes == 0 || count > lists.size() / head_bytes) return false;
  const auto buffer = unset<char>(lists.size());
  const std::span<char> heads{buffer.get(), count * head_bytes};
  std::span<char> elements{buffer.get() + heads.size(), lists.size() - heads.size()};
  if (!expand_records(coded.take_bytes(coded.take<Word>()), {0, head_bytes}, heads) ||
      !expand_records(coded.rest(), {0, shape.value_bytes}, elements)) {
    return false;
  }
  char* out = lists.data();
  for (std::size_t start = 0; start < heads.size(); start += head_bytes) {
    const Word length = load(&heads[start + shape.key_bytes]);
    if (length > elements.size() || length * shape.value_bytes > elements.size()) return false;
    out = std::copy_n(&heads[start], head_bytes, out);
    out = std::copy_n(elements.data(), length * shape.value_bytes, out);
    elements = elements.subspan(length * shape.value_bytes);
  }
  return elements.empty();
}

#ifdef __x86_64__
/// The same code, of which the compiler makes wider vectors and cheaper shifts.
[[gnu::target("avx2,bmi,bmi2,popcnt"), gnu::flatten]] auto with_avx2(auto work) {
  return work();
}
#endif

auto with_best_instructions(auto work) {
#ifdef __x86_64__
  if (__builtin_cpu_supports("avx2") && __builtin_cpu_supports("bmi2")) return with_avx2(work);
#endif
  return work();
}

}  // namespace

void append_columns(Bytes& coded, std::string_view records, const RecordShape& shape) {
  with_best_instructions([&] {
    shape.has_lists ? append_lists(coded, records, shape) : append_records(coded, records, shape);
  });
}

bool expand_columns(std::string_view coded, const RecordShape& shape, std::span<char> records) {
  return with_best_instructions([&] {
    return shape.has_lists ? expand_lists(Reader{coded}, shape, records)
                           : expand_records(coded, shape, records);
  });
}

}  // namespace relay::detail
