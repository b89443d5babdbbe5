#include "relay/updates/detail/held_arrivals.hpp"

#include <algorithm>

#include "api/abort_for_exception.hpp"
#include "os/text.hpp"

namespace relay::detail {
namespace {

/// The rest goes to a scratch file. An even walk holds about as many arrivals as it sends, and
/// should meet no disk unless they are millions.
constexpr std::size_t most_memory_bytes = std::size_t{64} << 20;
/// Few enough for a tag to number them.
constexpr std::size_t most_run_bytes = std::size_t{32} << 10;
constexpr std::size_t overhead_bytes = sizeof(Tag) + sizeof(Rank);

}  // namespace

HeldArrivals::HeldArrivals(const Job& job, const WalkGuard& guard,
                           std::optional<std::size_t> cap_bytes, DeferredWork* table_work)
    : job_(job),
      guard_(guard),
      cap_bytes_(cap_bytes),
      table_work_(table_work),
      spool_(most_memory_bytes) {}

bool HeldArrivals::is_at_cap() const {
  if (!cap_bytes_) return false;
  // The next may be larger than any so far.
  const std::size_t margin =
      std::max(2 * largest_batch_ * (item_bytes_ + overhead_bytes), *cap_bytes_ / 64);
  return spool_.used_bytes() + margin > *cap_bytes_;
}

std::size_t HeldArrivals::half_of_the_room(std::size_t item_bytes) const {
  const std::size_t cap_bytes = cap_bytes_.value_or(SIZE_MAX);
  const std::size_t free_bytes = cap_bytes - std::min(cap_bytes, spool_.used_bytes());
  return std::max<std::size_t>(free_bytes / 2 / (item_bytes + overhead_bytes), 1);
}

std::size_t HeldArrivals::start_run(std::size_t arrivals) {
  const std::size_t arrival_bytes = item_bytes_ + overhead_bytes;
  const std::size_t count = std::min(arrivals, most_run_bytes / arrival_bytes + 1);
  run_.resize(count * arrival_bytes);
  return count;
}

void HeldArrivals::keep_run() {
  if (has_failed_) return;
  if (cap_bytes_ && spool_.used_bytes() + run_.size() > *cap_bytes_) {
    fail(Reason::overflow,
         concat("was sent more updates of a container, while it walked that, than fit in ",
                *cap_bytes_, " bytes. Raise overflow_bytes, or walk a copy of local()"));
  } else if (!spool_.push(0, run_)) {
    // First, since the message takes memory too.
    spool_.clear();
    has_failed_ = true;
    abort_for_refused_overflow(job_,
                               "the system refused more for the updates of a container that came "
                               "while it walked that. Send fewer in one phase");
  }
}

void HeldArrivals::release(const std::function<void(const Records&)>& apply) {
  const std::size_t record_bytes = item_bytes_ + sizeof(Tag);
  std::vector<Rank> senders;
  stop_.fall(0);
  for (; !spool_.empty(); spool_.pop()) {
    std::span<const std::byte> run;
    try {
      run = spool_.front().item;
    } catch (const Error& error) {
      return fail(Reason::aborted,
                  concat("lost updates that had waited for a walk: ", error.what()));
    }
    senders.resize(run.size() / (item_bytes_ + overhead_bytes));
    std::memcpy(senders.data(), &run[senders.size() * record_bytes], senders.size() * sizeof(Rank));
    held_ -= senders.size();
    apply({.first = run.data(),
           .count = senders.size(),
           .item_bytes = item_bytes_,
           .record_bytes = record_bytes,
           .senders = senders.data(),
           .tag_mask = static_cast<Tag>(-1)});
  }
}

void HeldArrivals::fail_for_finish_in_walk() {
  fail(Reason::misuse,
       "called finish() inside a container's for_each() or while it held an iterator, and that "
       "container's updates wait for the end of those. End the walk first");
}

void HeldArrivals::fail(Reason reason, const std::string& what) {
  if (has_failed_) return;
  has_failed_ = true;
  spool_.clear();
  job_.abort(concat("rank ", job_.rank(), " (on ", job_.host_of(job_.rank()), ") ", what), reason);
}

void HeldArrivals::begin_phase() {
  if (table_work_ != nullptr) table_work_->begin_phase();
}

bool HeldArrivals::is_pending() const {
  return !empty() || (table_work_ != nullptr && table_work_->is_pending());
}

bool HeldArrivals::is_balanced() const {
  return has_failed_ || (held_ == 0 && (table_work_ == nullptr || table_work_->is_balanced()));
}

void HeldArrivals::catch_up() {
  if (!empty() && guard_.is_walked()) return fail_for_finish_in_walk();
  if (table_work_ != nullptr && table_work_->is_pending()) table_work_->catch_up();
}

}  // namespace relay::detail
