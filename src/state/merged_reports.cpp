#include "state/merged_reports.hpp"

#include <utility>

#include "state/zero_bytes.hpp"

namespace relay::state {

using detail::Bytes;

Bytes MergedReports::encode() const {
  Bytes bytes;
  detail::put_all(bytes, runs_, std::uint64_t{texts_.size()});
  for (const auto& [key, text] : texts_) detail::put_all(bytes, key, text);
  for (const auto& [key, sum] : sums_) detail::put_all(bytes, key, sum);
  return drop_zero_bytes(bytes);
}

void MergedReports::append(std::string_view encoded) {
  const Bytes bytes = restore_zero_bytes(encoded);
  detail::Reader reader{bytes};
  for (Run& run : reader.take<std::vector<Run>>()) {
    if (!runs_.empty() && runs_.back().report == run.report) {
      runs_.back().ranks += run.ranks;
    } else {
      runs_.push_back(std::move(run));
    }
  }
  for (auto left = reader.take<std::uint64_t>(); left > 0; --left) {
    const auto key = reader.take<Key>();
    add_text(key, reader.take<Bytes>());
  }
  while (!reader.empty()) {
    const auto key = reader.take<Key>();
    add_to_sum(key, reader.take<std::uint64_t>());
  }
}

std::uint64_t MergedReports::sum(const Key& key) const {
  const auto found = sums_.find(key);
  return found == sums_.end() ? 0 : found->second;
}

}  // namespace relay::state
