#include "reads/bam_split.hpp"

#include <htslib/bgzf.h>
#include <htslib/sam.h>

#include <algorithm>
#include <cerrno>
#include <cstdint>
#include <cstring>
#include <memory>
#include <string>
#include <string_view>

#include "reads/hts_file.hpp"

namespace relay::reads {
namespace {

using namespace std::string_view_literals;

/// How every record begins.
struct RecordHead {
  std::uint32_t bytes_after_this;
  std::int32_t reference;
  std::int32_t position;
  std::uint8_t name_bytes;
  std::uint8_t quality;
  std::uint16_t bin;
  std::uint16_t cigar_operations;
  std::uint16_t flags;
  std::uint32_t bases;
  std::int32_t mate_reference;
  std::int32_t mate_position;
  std::int32_t insert_size;
};

/// Nothing unless the text begins like a record.
std::optional<std::uint64_t> size_of_record(std::string_view text) {
  RecordHead head{};
  if (text.size() < sizeof head) return std::nullopt;
  std::memcpy(&head, text.data(), sizeof head);
  const std::uint64_t size = sizeof head.bytes_after_this + std::uint64_t{head.bytes_after_this};
  const std::uint64_t least_size = sizeof head + head.name_bytes +
                                   4 * std::uint64_t{head.cigar_operations} +
                                   (3 * std::uint64_t{head.bases} + 1) / 2;
  if (size < least_size || head.name_bytes < 2 ||
      std::min({head.reference, head.position, head.mate_reference, head.mate_position}) < -1) {
    return std::nullopt;
  }
  std::string_view name = text.substr(sizeof head, head.name_bytes);
  if (!name.ends_with('\0')) return std::nullopt;
  name.remove_suffix(1);
  const auto is_visible = [](char letter) { return letter >= '!' && letter <= '~'; };
  return std::ranges::all_of(name, is_visible) ? std::optional{size} : std::nullopt;
}

bool begins_with_records(std::string_view text) {
  constexpr int enough = 3;
  for (int found = 0; found < enough && !text.empty(); ++found) {
    const std::optional<std::uint64_t> size = size_of_record(text);
    if (!size || *size > text.size()) return false;
    text.remove_prefix(*size);
  }
  return true;
}

std::optional<std::int64_t> guess_block(const File& file, std::uint64_t from) {
  constexpr std::string_view start = "\x1f\x8b\x08\x04";
  constexpr std::string_view size_field = "BC\x02\x00"sv;
  constexpr std::size_t size_field_at = 12;
  std::string bytes(std::size_t{2} * BGZF_MAX_BLOCK_SIZE, '\0');
  file.read_at(from, bytes);
  for (auto at = bytes.find(start); at < BGZF_MAX_BLOCK_SIZE; at = bytes.find(start, at + 1)) {
    if (bytes.compare(at + size_field_at, size_field.size(), size_field) == 0) {
      return virtual_offset_of({.bit = 8 * (from + at)});
    }
  }
  return std::nullopt;
}

std::optional<std::int64_t> guess_record(const File& file, BGZF& stream, std::uint64_t from) {
  const std::optional<std::int64_t> block = guess_block(file, from);
  if (!block) return std::nullopt;
  // The larger windows are for long reads.
  for (const std::size_t window_bytes : {64 << 10, 1 << 20, 8 << 20}) {
    std::string text(window_bytes, '\0');
    const auto read = [&](std::size_t bytes) {
      errno = 0;
      return bgzf_seek(&stream, *block, SEEK_SET) < 0 ? -1 : bgzf_read(&stream, text.data(), bytes);
    };
    const auto bytes = read(window_bytes);
    if (bytes < 0) throw_if_refused(file.name());
    text.resize(std::max<ssize_t>(bytes, 0));
    for (std::size_t at = 0; at < text.size(); ++at) {
      if (!begins_with_records(std::string_view{text}.substr(at))) continue;
      return read(at) >= 0 ? std::optional{bgzf_tell(&stream)} : std::nullopt;
    }
  }
  return std::nullopt;
}

Entry entry_at(std::uint64_t virtual_offset) {
  return {.bit = 8 * (virtual_offset >> 16), .skipped = static_cast<std::uint16_t>(virtual_offset)};
}

std::optional<Share> try_to_survey(crew::Attendant& attendant, const Range& range) {
  const File file = range.input.open();
  RawFile raw = open_raw(file);
  const std::unique_ptr<BGZF, int (*)(BGZF*)> stream{bgzf_hopen(raw.get(), "r"), bgzf_close};
  if (!stream) return std::nullopt;
  [[maybe_unused]] const hFILE* const owned_by_stream = raw.release();

  const auto begin = range.begin == 0 ? 0 : guess_record(file, *stream, range.begin);
  if (!begin) return std::nullopt;
  Share share{.input = range.input, .begin = entry_at(*begin)};
  if (range.end == range.input.bytes) return share;

  const std::optional<std::int64_t> end = guess_record(file, *stream, range.end);
  if (!end || bgzf_seek(stream.get(), *begin, SEEK_SET) < 0) return std::nullopt;
  share.end = entry_at(*end);
  if (range.begin == 0) {
    sam_hdr_t* const header = bam_hdr_read(stream.get());
    if (header == nullptr) return std::nullopt;
    sam_hdr_destroy(header);
  }
  const std::unique_ptr<bam1_t, void (*)(bam1_t*)> record{bam_init1(), bam_destroy1};
  while (record && bgzf_tell(stream) < *end && bam_read1(stream.get(), record.get()) >= 0) {
    attendant.tick();
  }
  if (bgzf_tell(stream) != *end) return std::nullopt;
  return share;
}

}  // namespace

std::optional<Share> survey_bam_range(crew::Attendant& attendant, const Range& range) {
  errno = 0;
  std::optional<Share> share = try_to_survey(attendant, range);
  // Where a file is cut must follow from its bytes alone.
  if (!share) throw_if_refused(range.input.path);
  return share;
}

}  // namespace relay::reads
