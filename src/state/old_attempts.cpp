#include "state/old_attempts.hpp"

#include <vector>

#include "os/text.hpp"
#include "state/owners.hpp"

namespace relay::state {

using detail::decode;
using detail::encode;

void make_what_attempts_lack(std::span<const Attempt> attempts, const Receipts& receipts,
                             const detail::Feed& feed, std::uint64_t place, Updates& updates,
                             Exchange& exchange) {
  const Job& job = updates.job();
  std::vector<detail::Skips> skips;
  for (const Attempt& attempt : attempts) {
    skips.push_back({decode_owners(attempt.owner_rule, attempt.ranks), attempt.was_lost(),
                     attempt.attempts_kept});
  }
  struct Skipped {
    std::uint64_t digest = 0;
    std::uint64_t comparable_bits = 0;
  } own{0, receipts.comparable_bits(attempts.size())};
  for (std::uint64_t slice = place; slice < feed.slices; slice += job.size()) {
    SkipCounts counts = receipts.skips_for(slice, attempts);
    for (std::size_t attempt = 0; attempt < skips.size(); ++attempt)
      skips[attempt].left_by_owner = counts[attempt].data();
    feed.make_slice(slice, skips);
    if (job.failure()) break;
    if (is_any_left(counts)) {
      throw MisuseError(
          concat("run_resumable: slice ", slice, " gave other updates than before the loss"));
    }
    own.digest += digest_of_skipped(slice, counts);
  }
  if (updates.finish() == Status::failed) throw EpochFailed{};

  Skipped all;
  for (const Bytes& bytes : exchange.gather(encode(own))) {
    const auto skipped = decode<Skipped>(bytes);
    all.digest += skipped.digest;
    all.comparable_bits |= skipped.comparable_bits;
  }
  for (const Attempt& attempt : attempts) all.digest -= attempt.digest;
  if ((all.digest & all.comparable_bits) != 0) {
    throw MisuseError(
        "run_resumable: a slice gave other updates than before the loss. Their fields must be the "
        "same, even the elements of an array that are not in use");
  }
}

}  // namespace relay::state
