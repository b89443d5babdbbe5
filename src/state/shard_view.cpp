#include "state/shard_view.hpp"

#include <algorithm>
#include <span>
#include <utility>

#include "channel/checksum.hpp"
#include "state/stripe.hpp"

namespace relay::state {

ShardView::ShardView(std::vector<std::string_view> segments) : segments_(std::move(segments)) {
  std::ranges::reverse(segments_);
  for (const std::string_view segment : segments_) size_ += segment.size();
}

std::string_view ShardView::take(std::size_t most_bytes) {
  const std::string_view taken = segments_.back().substr(0, most_bytes);
  segments_.back().remove_prefix(taken.size());
  if (segments_.back().empty()) segments_.pop_back();
  return taken;
}

std::string_view ShardView::next_piece() {
  if (segments_.empty()) return {};
  std::string_view piece = take(piece_bytes);
  if (piece.size() < piece_bytes && !segments_.empty()) {
    joined_.assign(piece);
    while (joined_.size() < piece_bytes && !segments_.empty()) {
      joined_.append(take(piece_bytes - joined_.size()));
    }
    piece = joined_;
  }
  if (!piece.empty()) checksum_ = relay::checksum(std::as_bytes(std::span{piece}), checksum_);
  return piece;
}

std::uint64_t checksum_by_pieces(std::string_view shard) {
  ShardView view{{shard}};
  while (!view.next_piece().empty()) {
  }
  return view.checksum();
}

}  // namespace relay::state
