#include "state/receipts.hpp"

#include <algorithm>
#include <set>

namespace relay::state {
namespace {

using detail::Reader;

/// No slice is half as long, so it is still told from a receipt after the slice has counted it
/// down.
constexpr std::uint64_t everything = std::uint64_t{1} << 63;

/// A receipt for this slice is a note, and has its owner's method in place of a count.
constexpr std::uint64_t no_slice = ~std::uint64_t{0};
/// Digests go by lists of fields. The notes of format 2 have 0 or a hash.
constexpr std::uint64_t digest_method = 3;

/// The digests of arguments go into the bits above these, from where no sum carries down.
constexpr int key_bits = 32;

/// No updates count as 0, so a slice need not know which owners it has had.
std::uint64_t term_of(std::uint64_t slice, const detail::Tally& tally) {
  const auto hash = [slice](std::uint64_t digest) {
    return digest == 0 ? 0 : detail::stored_hash({slice, digest});
  };
  return hash(tally.digest) + (hash(tally.argument_digest) << key_bits);
}

}  // namespace

Receipts::Receipts(std::span<const Rank> makers) : makers_(makers) {
  const auto is_saved = [this](const Receipt& receipt) {
    return receipt.phase >= first_saved_phase_;
  };
  part_.plain_bytes = [this, is_saved] {
    return std::ranges::count_if(receipts_, is_saved) * sizeof(Receipt);
  };
  part_.save = [this, is_saved](std::size_t shard, std::size_t /*shards*/, Bytes& bytes) {
    if (shard != 0) return;
    Bytes plain;
    for (const Receipt& receipt : receipts_) {
      if (is_saved(receipt)) detail::put(plain, receipt);
    }
    detail::ShardWriter{bytes, {}}.add_plain(detail::Section::entries, plain);
  };
  part_.deal = [this](Reader shard, const detail::Dealing& dealing) {
    while (!shard.empty()) {
      const auto receipt = shard.take<Receipt>();
      detail::put(dealing.by_owner[makers_[receipt.slice % makers_.size()]], receipt);
    }
  };
  part_.clear = [this](std::uint64_t /*entries*/, std::uint64_t /*order*/) { receipts_.clear(); };
  part_.load = [this](detail::Section /*kind*/, Reader dealt) {
    while (!dealt.empty()) receipts_.push_back(dealt.take<Receipt>());
  };
}

SkipCounts Receipts::skips_for(std::uint64_t slice, std::span<const Attempt> attempts) const {
  SkipCounts by_attempt;
  for (const Attempt& attempt : attempts) {
    const bool was_done = slice / attempt.ranks < attempt.rounds_done;
    auto& by_owner =
        by_attempt.emplace_back(attempt.ranks, detail::Tally{was_done ? everything : 0});
    for (const Rank lost : attempt.lost) by_owner[lost] = {};
  }
  for (const Receipt& receipt : receipts_) {
    if (receipt.slice == slice)
      by_attempt.at(receipt.attempt).at(receipt.owner).count = receipt.applied;
  }
  return by_attempt;
}

std::uint64_t Receipts::comparable_bits(std::size_t attempts) const {
  std::uint64_t bits = ~std::uint64_t{0};
  std::set<std::uint32_t> attempts_with_notes;
  for (const Receipt& receipt : receipts_) {
    if (receipt.slice != no_slice) continue;
    attempts_with_notes.insert(receipt.attempt);
    if (receipt.applied != digest_method) bits = (std::uint64_t{1} << key_bits) - 1;
  }
  // An attempt of format 1 has neither a note nor a digest.
  return attempts_with_notes.size() < attempts ? 0 : bits;
}

void Receipts::drop_those_before(std::uint64_t phase) {
  std::erase_if(receipts_, [phase](const Receipt& receipt) { return receipt.phase < phase; });
}

bool is_any_left(const SkipCounts& counts) {
  const auto is_left = [](const detail::Tally& left) {
    return left.count > 0 && left.count < everything / 2;
  };
  return std::ranges::any_of(
      counts, [&](const auto& by_owner) { return std::ranges::any_of(by_owner, is_left); });
}

std::uint64_t digest_of_skipped(std::uint64_t slice, const SkipCounts& counts) {
  std::uint64_t digest = 0;
  for (const auto& by_owner : counts) {
    for (const detail::Tally& tally : by_owner) digest += term_of(slice, tally);
  }
  return digest;
}

}  // namespace relay::state
