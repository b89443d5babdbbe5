#include "updates/run_reader.hpp"

#include <algorithm>
#include <cstring>
#include <type_traits>

#include "relay/updates/detail/record_kind.hpp"
#include "relay/updates/key.hpp"

namespace relay::detail {
namespace {

Rank sender_of(const Records& batch, std::size_t index) {
  const std::byte* const record = batch.first + index * batch.record_bytes;
  return batch.senders[read_tag(record, batch.item_bytes, batch.tag_mask)];
}

/// Copies up to `most` items, while they have the first one's tag, and returns how many.
std::size_t copy_stretch(const Records batch, std::size_t most, auto item_bytes, std::byte* to) {
  const std::byte* record = batch.first;
  const Tag tag = read_tag(record, item_bytes, batch.tag_mask);
  std::size_t count = 0;
  for (; count < most && read_tag(record, item_bytes, batch.tag_mask) == tag; ++count) {
    __builtin_prefetch(record + read_ahead_bytes);
    std::memcpy(to + count * item_bytes, record, item_bytes);
    record += batch.record_bytes;
  }
  return count;
}

}  // namespace

RunReader::Step RunReader::read(const Records& batch) {
  open_by_sender_.resize(map_->ranks());
  std::size_t others = 0;
  while (others < batch.count && open_by_sender_[sender_of(batch, others)] == nullptr &&
         !begins_a_run(batch.first + others * batch.record_bytes)) {
    ++others;
  }
  if (others > 0) return {Found::other_records, others};

  OpenRun*& run = open_by_sender_[sender_of(batch, 0)];
  if (run == nullptr) run = open(batch.first);
  if (run == nullptr) return {Found::nonsense, 1};
  const std::size_t records = fill(*run, batch);
  if (run->filled < run->size) return {Found::part_of_a_run, records};
  const bool makes_sense = run_.decode(run->bytes, map_->homes());
  spare_.push_back(std::exchange(run, nullptr));
  return {makes_sense ? Found::whole_run : Found::nonsense, records};
}

bool RunReader::begins_a_run(const std::byte* record) const {
  return static_cast<RecordKind>(record[word_bytes]) == RecordKind::run &&
         map_->owner_of(hash_key(read_word(record))) != self_;
}

RunReader::OpenRun* RunReader::open(const std::byte* record) {
  const auto size = KeyRun::size_of(read_word(record), map_->homes());
  if (!size) return nullptr;
  if (spare_.empty()) spare_.push_back(all_.emplace_back(std::make_unique<OpenRun>()).get());
  OpenRun* const run = spare_.back();
  spare_.pop_back();
  run->size = *size;
  run->filled = 0;
  return run;
}

std::size_t RunReader::fill(OpenRun& run, const Records& batch) {
  using UsualSize = std::integral_constant<std::size_t, KeyRun::most_record_bytes>;
  const std::size_t item_bytes = batch.item_bytes;
  const std::size_t missing = (run.size - run.filled + item_bytes - 1) / item_bytes;
  const std::size_t most = std::min(missing, batch.count);
  std::byte* const to = &run.bytes[run.filled];
  const std::size_t records = item_bytes == UsualSize{} ? copy_stretch(batch, most, UsualSize{}, to)
                                                        : copy_stretch(batch, most, item_bytes, to);
  run.filled += records * item_bytes;
  return records;
}

}  // namespace relay::detail
