#include "link/packing.hpp"

#include <algorithm>
#include <cstring>

namespace relay {
namespace {

using RecordCount = std::uint32_t;
using Varying = std::bitset<max_packed_record_bytes>;

/// How many records are looked at before all are. Random ones are turned down by these alone.
constexpr std::size_t sampled_records = 8;
/// Packing must save one part in this many to be worth its time at both ends.
constexpr std::size_t least_saving_divisor = 8;

constexpr std::size_t bits_bytes(std::size_t record_bytes) {
  return (record_bytes + 7) / 8;
}

/// Up to the varying columns.
std::size_t preamble_bytes(const Columns& columns) {
  const std::size_t constant_bytes = columns.record_bytes - columns.varying.count();
  return sizeof(RecordCount) + bits_bytes(columns.record_bytes) + constant_bytes;
}

std::size_t payload_bytes(const Columns& columns, std::size_t count) {
  return preamble_bytes(columns) + count * columns.varying.count();
}

bool pays(const Columns& columns, std::size_t count) {
  const std::size_t plain_bytes = count * columns.record_bytes;
  return payload_bytes(columns, count) <= plain_bytes - plain_bytes / least_saving_divisor;
}

/// Compares `count` records, each `stride` bytes after the last.
Varying find_varying(const std::byte* first, std::size_t record_bytes, std::size_t count,
                     std::size_t stride) {
  using Vector [[gnu::vector_size(lane_bytes)]] = std::uint8_t;
  const auto load = [](const std::byte* bytes) {
    Vector vector;
    std::memcpy(&vector, bytes, sizeof vector);
    return vector;
  };

  Varying varying;
  for (std::size_t offset = 0; offset < record_bytes; offset += lane_bytes) {
    const Vector model = load(first + offset);
    Vector differences{};
#pragma GCC unroll 4
    for (std::size_t record = 1; record < count; ++record) {
      differences |= load(first + record * stride + offset) ^ model;
    }
    for (std::size_t place = 0; place < std::min(lane_bytes, record_bytes - offset); ++place) {
      varying[offset + place] = differences[place] != 0;
    }
  }
  return varying;
}

/// The shuffle between whole records and their varying columns. A lane covers sixteen columns.
class ColumnShuffle {
 public:
  enum class Direction : std::uint8_t { packing, unpacking };

  ColumnShuffle(const Columns& columns, Direction direction) {
    std::size_t kept = 0;
    for (std::size_t offset = 0; offset < columns.record_bytes; offset += lane_bytes) {
      lanes_[offset / lane_bytes] = direction == Direction::packing
                                        ? packing_lane(columns, offset, kept)
                                        : unpacking_lane(columns, offset, kept);
      shuffle_.lanes = std::span{lanes_}.first(offset / lane_bytes + 1);
      for (std::size_t place = 0; place < lane_bytes; ++place) {
        if (columns.varying[offset + place]) ++kept;
      }
    }
    shuffle_.input_record_bytes = direction == Direction::packing ? columns.record_bytes : kept;
    shuffle_.output_record_bytes = direction == Direction::packing ? kept : columns.record_bytes;
  }
  ColumnShuffle(const ColumnShuffle&) = delete;
  ColumnShuffle& operator=(const ColumnShuffle&) = delete;

  void apply(const std::byte* input, std::byte* output, std::size_t count) const {
    shuffle_records(shuffle_, input, output, count);
  }

 private:
  static Lane packing_lane(const Columns& columns, std::size_t offset, std::size_t packed_offset) {
    Lane lane{.input_offset = offset, .output_offset = packed_offset};
    std::size_t kept = 0;
    for (std::size_t place = 0; place < lane_bytes; ++place) {
      if (columns.varying[offset + place]) lane.sources[kept++] = static_cast<std::uint8_t>(place);
    }
    return lane;
  }

  static Lane unpacking_lane(const Columns& columns, std::size_t offset,
                             std::size_t packed_offset) {
    Lane lane{.input_offset = packed_offset, .output_offset = offset};
    std::uint8_t kept = 0;
    for (std::size_t place = 0; place < lane_bytes; ++place) {
      if (columns.varying[offset + place]) {
        lane.sources[place] = kept++;
      } else {
        lane.sources[place] = Lane::no_source;
        lane.fill[place] = std::to_integer<std::uint8_t>(columns.constants[offset + place]);
      }
    }
    return lane;
  }

  std::array<Lane, max_packed_record_bytes / lane_bytes> lanes_;
  Shuffle shuffle_;
};

void write_preamble(const Columns& columns, RecordCount count, std::byte* payload) {
  std::memcpy(payload, &count, sizeof count);
  std::byte* const bits = payload + sizeof count;
  std::byte* constant = std::fill_n(bits, bits_bytes(columns.record_bytes), std::byte{0});
  for (std::size_t column = 0; column < columns.record_bytes; ++column) {
    if (columns.varying[column]) {
      bits[column / 8] |= std::byte{1} << (column % 8);
    } else {
      *constant++ = columns.constants[column];
    }
  }
}

}  // namespace

std::optional<std::size_t> pack(std::span<std::byte> buffer, std::size_t record_bytes) {
  const std::byte* const records = buffer.data() + packing_headroom_bytes;
  const std::size_t count = (buffer.size() - packing_headroom_bytes) / record_bytes;
  if (record_bytes > max_packed_record_bytes || count < sampled_records) return std::nullopt;

  Columns columns{.record_bytes = record_bytes};
  const std::size_t sample_stride = count / sampled_records * record_bytes;
  columns.varying = find_varying(records, record_bytes, sampled_records, sample_stride);
  if (!pays(columns, count)) return std::nullopt;
  columns.varying = find_varying(records, record_bytes, count, record_bytes);
  if (!pays(columns, count)) return std::nullopt;

  // The constants and the varying columns of the first record take that record's room between
  // them, so it is read from a copy. The output then trails the other records by a lane or more.
  std::memcpy(columns.constants.data(), records, record_bytes);
  write_preamble(columns, static_cast<RecordCount>(count), buffer.data());
  std::byte* const output = buffer.data() + preamble_bytes(columns);
  const ColumnShuffle shuffle{columns, ColumnShuffle::Direction::packing};
  shuffle.apply(columns.constants.data(), output, 1);
  shuffle.apply(records + record_bytes, output + columns.varying.count(), count - 1);
  return payload_bytes(columns, count);
}

std::optional<Unpacker> Unpacker::open(std::span<const std::byte> payload, std::size_t record_bytes,
                                       std::size_t max_records) {
  RecordCount count = 0;
  if (record_bytes > max_packed_record_bytes ||
      payload.size() < sizeof count + bits_bytes(record_bytes)) {
    return std::nullopt;
  }
  std::memcpy(&count, payload.data(), sizeof count);

  Unpacker unpacker;
  Columns& columns = unpacker.columns_;
  columns.record_bytes = record_bytes;
  const std::byte* const bits = payload.data() + sizeof count;
  for (std::size_t column = 0; column < record_bytes; ++column) {
    columns.varying[column] = (bits[column / 8] >> (column % 8) & std::byte{1}) != std::byte{0};
  }
  if (count == 0 || count > max_records || columns.varying.count() == record_bytes ||
      payload.size() != payload_bytes(columns, count)) {
    return std::nullopt;
  }

  unpacker.next_ = bits + bits_bytes(record_bytes);
  for (std::size_t column = 0; column < record_bytes; ++column) {
    if (!columns.varying[column]) columns.constants[column] = *unpacker.next_++;
  }
  unpacker.records_left_ = count;
  return unpacker;
}

std::span<const std::byte> Unpacker::unpack(std::byte* front) {
  // With each record the output gains on the input by the constant columns, and it must stay a
  // lane behind.
  const std::size_t varying_bytes = columns_.varying.count();
  const std::size_t lead_bytes = static_cast<std::size_t>(next_ - front) - lane_bytes;
  const std::size_t count =
      std::min(records_left_, lead_bytes / (columns_.record_bytes - varying_bytes));

  ColumnShuffle{columns_, ColumnShuffle::Direction::unpacking}.apply(next_, front, count);
  next_ += count * varying_bytes;
  records_left_ -= count;
  return {front, count * columns_.record_bytes};
}

}  // namespace relay
