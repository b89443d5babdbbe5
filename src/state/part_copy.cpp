#include "state/part_copy.hpp"

#include "state/store.hpp"

namespace relay::state {

PartCopy::PartCopy(const detail::KeptPart& part)
    : part_(&part), entries_(part.entries()), shards_(shards_per_part) {
  for (std::size_t shard = 0; shard < shards_per_part; ++shard) {
    part.save(shard, shards_per_part, shards_[shard]);
    shards_[shard].shrink_to_fit();
  }
}

void PartCopy::put_back(Rank self, Rank ranks) const {
  part_->clear(entries_, /*slot_order=*/0);
  std::vector<Bytes> of_others(ranks);
  for (const Bytes& shard : shards_) {
    detail::for_each_section(shard, [&](detail::Section kind, std::string_view plain) {
      if (!plain.empty()) part_->deal(detail::Reader{plain}, {kind, self, of_others});
      return true;
    });
  }
}

}  // namespace relay::state
