#include "link/shared_pool.hpp"

#include <algorithm>
#include <bit>

#include "link/footprint.hpp"
#include "os/text.hpp"
#include "relay/base/error.hpp"
#include "relay/base/window.hpp"

namespace relay {
namespace {

constexpr std::size_t line_pair_bytes = 128;
constexpr std::size_t bits_per_word = 64;

}  // namespace

static_assert(std::atomic<std::uint64_t>::is_always_lock_free);

struct SharedPool::Header {
  alignas(line_pair_bytes) std::uint64_t writers;
  Blocks blocks;
  std::atomic<bool> is_stirred;
  std::atomic<bool> is_pressed;
  std::atomic<int> streams;
  alignas(line_pair_bytes) std::atomic<bool> has_waiters;
};

/// The header, the bits, the queues, their entries, and then the blocks.
struct SharedPool::Layout {
  Layout(std::size_t writers, const BufferSizes& sizes)
      : stride(round_up(sizes.block_bytes + detail::window_slack_bytes, line_pair_bytes / 2)),
        each(sizes.ring_bytes / sizes.block_bytes),
        shared_blocks(writers * (each - 1)),
        longest_queue(std::max(each, std::min<std::size_t>(writers * each / 2, 64))),
        words(round_up(shared_blocks, bits_per_word) / bits_per_word),
        queues(sizeof(Header) + round_up(words * sizeof(std::uint64_t), line_pair_bytes)),
        entries(queues + writers * sizeof(Queue)),
        blocks(entries + round_up(writers * longest_queue * sizeof(BlockNumber), line_pair_bytes)),
        end(round_up(blocks + writers * each * stride, page_bytes)) {}

  std::size_t stride, each, shared_blocks, longest_queue, words;
  // Offsets.
  std::size_t queues, entries, blocks, end;
};

std::size_t SharedPool::bytes_for(std::size_t writers, const BufferSizes& sizes) {
  return Layout{writers, sizes}.end;
}

SharedPool::SharedPool(Memory memory, std::span<const Rank> writers, const BufferSizes& sizes,
                       Blocks blocks)
    : memory_(std::move(memory)),
      header_(reinterpret_cast<Header*>(memory_.bytes.data())),
      doorbells_(writers.size()) {
  header_->writers = writers.size();
  header_->blocks = blocks;
  lay_out(sizes);
  for (std::size_t place = 0; place < writers.size(); ++place)
    queues_[place].writer = writers[place];
  for (std::size_t bit = 0; bit < shared_blocks_; ++bit) {
    free_[bit / bits_per_word] |= std::uint64_t{1} << bit % bits_per_word;
  }
}

SharedPool::SharedPool(Memory memory, const BufferSizes& sizes)
    : memory_(std::move(memory)), header_(reinterpret_cast<Header*>(memory_.bytes.data())) {
  lay_out(sizes);
}

void SharedPool::lay_out(const BufferSizes& sizes) {
  const std::size_t writers = header_->writers;
  const Layout layout{writers, sizes};
  if (layout.end > memory_.bytes.size()) {
    throw Error(concat("a neighbour's shared memory has ", memory_.bytes.size(), " bytes, not ",
                       layout.end));
  }
  std::byte* const start = memory_.bytes.data();
  queues_ = {reinterpret_cast<Queue*>(start + layout.queues), writers};
  entries_ = reinterpret_cast<BlockNumber*>(start + layout.entries);
  blocks_ = start + layout.blocks;
  stride_ = layout.stride;
  longest_queue_ = layout.each;
  if (header_->blocks == Blocks::dealt_out) return;
  free_ = {reinterpret_cast<std::atomic<std::uint64_t>*>(start + sizeof(Header)), layout.words};
  shared_blocks_ = layout.shared_blocks;
  longest_queue_ = layout.longest_queue;
}

std::size_t SharedPool::place_of(Rank writer) const {
  const auto found = std::ranges::find(queues_, writer, &Queue::writer);
  if (found == queues_.end()) {
    throw Error(concat("a neighbour's shared memory has no place for rank ", writer));
  }
  return static_cast<std::size_t>(found - queues_.begin());
}

/// The lowest, so that a reader who keeps up has its writers reuse a few that stay in the cache.
bool SharedPool::take_shared_block(std::size_t place, std::uint64_t nth) {
  for (std::size_t word = 0; word < free_.size(); ++word) {
    // Pairs with free_block(): the reader has finished with the block.
    for (std::uint64_t bits = free_[word].load(); bits != 0;) {
      if (!free_[word].compare_exchange_weak(bits, bits & (bits - 1))) continue;
      entry(place, nth) =
          static_cast<BlockNumber>(queues_.size() + word * bits_per_word + std::countr_zero(bits));
      return true;
    }
  }
  return false;
}

std::size_t SharedPool::free_blocks() const {
  std::size_t count = 0;
  for (const auto& word : free_) count += std::popcount(word.load(std::memory_order_relaxed));
  return count;
}

/// The writer changes its queue and then looks at the flag, and settle() does the reverse. So one
/// of them sees what the other did.
void SharedPool::stir() {
  if (!is_stirred()) header_->is_stirred.store(true);
}

bool SharedPool::is_stirred() const {
  return header_->is_stirred.load();
}

void SharedPool::settle() {
  if (!is_stirred()) return;
  header_->is_stirred.store(false);
  // In this order, since the store of has_more publishes the records.
  const auto has_news = [](const Queue& queue) {
    return queue.is_closed.load() || queue.has_more.load() ||
           queue.written_records.load() != queue.read_records;
  };
  if (std::ranges::any_of(queues_, has_news)) stir();
}

void SharedPool::press() {
  // Pairs with take_pressing(). A reader that never clears the flag keeps its line shared.
  if (!header_->is_pressed.load()) header_->is_pressed.store(true);
}

int SharedPool::count_stream(int change) {
  return header_->streams += change;
}

bool SharedPool::take_pressing() {
  return header_->is_pressed.load() && header_->is_pressed.exchange(false);
}

/// The writer tries again after this, and wake_writers() looks only after freeing. So one of them
/// sees what the other did.
void SharedPool::wait_for_room(std::size_t place, std::uint64_t blocks_taken) {
  queues_[place].waiting.store(blocks_taken + 1);
  if (are_blocks_shared()) header_->has_waiters.store(true);
}

void SharedPool::set_doorbell(std::size_t place, std::shared_ptr<const Doorbell> doorbell) {
  doorbells_[place] = std::move(doorbell);
}

void SharedPool::free_block(std::size_t place) {
  std::atomic<std::uint64_t>& freed = queues_[place].freed_blocks;
  const std::uint64_t nth = freed.load(std::memory_order_relaxed);
  if (!are_blocks_shared()) {
    freed.store(nth + 1);
    // Waking a writer for less than half its blocks would have the two trade places all the time.
    if (length_if_waiting(place).value_or(longest_queue_) <= longest_queue_ / 2) wake(place);
    return;
  }
  if (const BlockNumber block = entry(place, nth); block != place) {
    const std::size_t bit = block - queues_.size();
    free_[bit / bits_per_word] |= std::uint64_t{1} << bit % bits_per_word;
  }
  freed.store(nth + 1);
  if (++freed_since_waking_ > shared_blocks_ / 4) wake_writers();
}

void SharedPool::wake_writers() {
  if (std::exchange(freed_since_waking_, 0) == 0 || !header_->has_waiters.load()) return;
  // Each writer may be in the middle of a block.
  const bool is_empty = free_blocks() + queues_.size() >= shared_blocks_;
  wake_waiters(/*wakes_all=*/is_empty);
}

void SharedPool::wake_passed_over() {
  wake_waiters(/*wakes_all=*/true);
}

void SharedPool::wake_waiters(bool wakes_all) {
  header_->has_waiters.store(false);
  std::optional<std::size_t> chosen;
  std::uint64_t shortest = longest_queue_ / 2 + 1;
  std::size_t waiters = 0;
  std::size_t candidates = 0;
  for (std::size_t step = 1; step <= queues_.size(); ++step) {
    const std::size_t place = (last_woken_ + step) % queues_.size();
    const auto length = length_if_waiting(place);
    if (!length) continue;
    const bool is_short = *length <= longest_queue_ / 2;
    if (wakes_all && is_short) {
      wake(place);
      continue;
    }
    ++waiters;
    if (is_short) ++candidates;
    if (*length < shortest) {
      shortest = *length;
      chosen = place;
    }
  }
  has_passed_over_ = candidates > 1;
  if (chosen) wake(last_woken_ = *chosen);
  if (waiters > (chosen ? 1U : 0U)) header_->has_waiters.store(true);
}

std::optional<std::uint64_t> SharedPool::length_if_waiting(std::size_t place) const {
  const std::uint64_t waiting = queues_[place].waiting.load();
  if (waiting == 0) return std::nullopt;
  const std::uint64_t freed = queues_[place].freed_blocks.load(std::memory_order_relaxed);
  return waiting - 1 - std::min(freed, waiting - 1);
}

void SharedPool::wake(std::size_t place) {
  queues_[place].waiting.store(0);
  if (doorbells_[place]) doorbells_[place]->ring();
}

}  // namespace relay
