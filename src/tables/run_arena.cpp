// Hands out the memory of runs: see run_arena.hpp.
#include "relay/updates/detail/run_arena.hpp"

#include <algorithm>
#include <atomic>
#include <mutex>
#include <new>
#include <span>
#include <utility>
#include <vector>

#include "relay/updates/detail/huge_pages.hpp"

namespace relay::detail {
namespace {

/// A smaller run comes from the heap, or it might keep a whole page for itself.
constexpr std::size_t least_run_bytes = std::size_t{16} << 10;
/// With this many to a mapping, little is left over at its end.
constexpr std::size_t runs_a_mapping = 12;
/// A larger run has a mapping of its own.
constexpr std::size_t most_run_bytes = 4 * huge_page_bytes;

std::size_t rounded_up(std::size_t bytes, std::size_t unit) {
  return (bytes + unit - 1) / unit * unit;
}

std::shared_ptr<std::byte> map_pages(std::size_t bytes) {
  return {static_cast<std::byte*>(map_huge_pages(bytes)),
          [bytes](std::byte* start) { unmap_huge_pages(start, bytes); }};
}

}  // namespace

/// Of all the pages of one arena. Any thread may let go of a run.
struct RunArena::Ledger {
  std::atomic<std::size_t> live_bytes = 0;
  /// Of runs that are gone, and whose pages are still there.
  std::atomic<std::size_t> dead_bytes = 0;
};

class RunArena::Pages {
 public:
  Pages(std::size_t bytes, std::shared_ptr<Ledger> ledger)
      : memory_(map_pages(bytes)), bytes_(bytes), ledger_(std::move(ledger)) {}
  Pages(const Pages&) = delete;
  Pages& operator=(const Pages&) = delete;
  ~Pages() { ledger_->dead_bytes -= dead_bytes_; }

  bool has_room_for(std::size_t bytes) const { return used_bytes_ + bytes <= bytes_; }

  std::span<std::byte> take(std::size_t bytes) {
    const std::scoped_lock lock{mutex_};
    runs_.push_back({.offset = used_bytes_});
    ledger_->live_bytes += bytes;
    return {memory_.get() + std::exchange(used_bytes_, used_bytes_ + bytes), bytes};
  }

  /// To free a part of a huge page is dear, and most go as a whole a moment later. So dead runs
  /// stay until they are a fair share of all.
  void give_back(std::span<std::byte> run) noexcept {
    const std::scoped_lock lock{mutex_};
    const std::size_t offset = run.data() - memory_.get();
    std::ranges::lower_bound(runs_, offset, {}, &Run::offset)->is_live = false;
    dead_bytes_ += run.size();
    const std::size_t live_bytes = ledger_->live_bytes -= run.size();
    if ((ledger_->dead_bytes += run.size()) > live_bytes / 8 + 2 * bytes_) discard_dead_runs();
  }

 private:
  struct Run {
    std::size_t offset = 0;
    bool is_live = true;
  };

  void discard_dead_runs() noexcept {
    // Or the kernel would fill the holes again.
    if (!std::exchange(has_holes_, true)) keep_to_small_pages(memory_.get(), bytes_);
    for (std::size_t next = 0; next < runs_.size(); ++next) {
      const std::size_t start = runs_[next].offset;
      while (next < runs_.size() && !runs_[next].is_live) ++next;
      const std::size_t end = next < runs_.size() ? runs_[next].offset : used_bytes_;
      discard_pages(memory_.get() + start, end - start);
    }
    ledger_->dead_bytes -= std::exchange(dead_bytes_, 0);
  }

  std::shared_ptr<std::byte> memory_;
  std::size_t bytes_;
  std::shared_ptr<Ledger> ledger_;
  std::mutex mutex_;
  /// They lie end to end.
  std::vector<Run> runs_;
  std::size_t used_bytes_ = 0;
  std::size_t dead_bytes_ = 0;
  bool has_holes_ = false;
};

std::shared_ptr<std::byte> RunArena::allocate(std::size_t bytes) {
  if (bytes < least_run_bytes) {
    return {static_cast<std::byte*>(::operator new(bytes)),
            [](std::byte* start) { ::operator delete(start); }};
  }
  if (bytes > most_run_bytes) return map_pages(bytes);

  bytes = rounded_up(bytes, alignof(std::max_align_t));
  if (!ledger_) ledger_ = std::make_shared<Ledger>();
  std::shared_ptr<Pages> pages = pages_.lock();
  if (!pages || !pages->has_room_for(bytes)) {
    pages_ = pages =
        std::make_shared<Pages>(rounded_up(runs_a_mapping * bytes, huge_page_bytes), ledger_);
  }
  const std::span<std::byte> run = pages->take(bytes);
  // The run's owner may outlast the deleter's call, in a weak pointer.
  return {run.data(), [pages = std::move(pages), run](std::byte* /*start*/) mutable {
            std::exchange(pages, nullptr)->give_back(run);
          }};
}

}  // namespace relay::detail
