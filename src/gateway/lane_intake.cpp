#include "gateway/lane_intake.hpp"

#include <algorithm>
#include <bit>
#include <utility>

namespace relay {
namespace {

static_assert(LanePool::head_bytes == Block::records_offset);

constexpr std::size_t few_records_bytes = 256;

void for_each_in(LanePool::Writers writers, auto visit) {
  for (; writers != 0; writers &= writers - 1) visit(std::countr_zero(writers));
}

LanePool::Writers bit_of(int writer) {
  return LanePool::Writers{1} << writer;
}

}  // namespace

LaneIntake::LaneIntake(std::shared_ptr<LanePool> pool, std::vector<std::function<void()>> wakers,
                       const Settings& settings)
    : pool_(std::move(pool)),
      wakers_(std::move(wakers)),
      settings_(settings),
      blocks_(pool_->sizes().blocks),
      promised_until_(wakers_.size()) {
  for (LanePool::BlockNumber number = 0; number < blocks_.size(); ++number) {
    blocks_[number].memory = pool_->memory_of(number);
  }
}

void LaneIntake::look(Time now) {
  // A stream counts as ended only if it had ended before the blocks were collected.
  Writers streaming = pool_->streaming().load();
  const Writers writers = collect();
  streaming |= pool_->streaming().load();
  if (writers == 0 && streaming == streaming_) return;

  has_news_for_writers_ |= (streaming_ & ~streaming) != 0;
  for_each_in(writers | (streaming & ~streaming_),
              [&](int writer) { promised_until_[writer] = now + settings_.promise_lasts; });
  streaming_ = streaming;
  expects_more_until_ = {};
  for_each_in(streaming, [&](int writer) {
    expects_more_until_ = std::max(expects_more_until_, promised_until_[writer]);
  });
}

LaneIntake::Writers LaneIntake::collect() {
  Writers writers = 0;
  for (auto number = pool_->collect(); number != LanePool::no_block;) {
    const LanePool::Label& label = pool_->label_of(number);
    Block& block = blocks_[number];
    block.payload = block.memory.subspan(Block::records_offset, label.bytes);
    block.form = {label.is_narrow, label.constant};
    // A few records will be copied onto their link's tail.
    if (!label.is_full) {
      fetch(block.payload.first(std::min(block.payload.size(), few_records_bytes)));
    }
    arrived_.push(block);
    writers |= bit_of(label.writer);
    number = label.next;
  }
  return writers;
}

/// Nobody begins an epoch until all of the last one has been delivered, so no block of this epoch
/// comes after one of the next.
bool LaneIntake::is_first_ready() {
  if (arrived_.empty()) return false;
  const LanePool::Label& label = pool_->label_of(number_of(arrived_.front()));
  if (label.epoch != cargo_.epoch) return false;
  if (label.item_bytes != cargo_.item_bytes) mismatched_writer_ = label.writer;
  return !mismatched_writer_;
}

std::optional<LaneIntake::Delivery> LaneIntake::next() {
  if (!is_first_ready()) return std::nullopt;
  Block& block = arrived_.pop();
  const LanePool::Label& label = pool_->label_of(number_of(block));
  return Delivery{&block, label.exit, label.items, label.is_full};
}

bool LaneIntake::has_arrivals() {
  collect();
  return is_first_ready();
}

void LaneIntake::give_back(Block& block) {
  pool_->give_back(number_of(block));
  has_news_for_writers_ = true;
}

Time LaneIntake::wake_writers(Time now) {
  const bool is_overdue = now >= passed_over_due_;
  if (!std::exchange(has_news_for_writers_, false) && !is_overdue) return passed_over_due_;

  // A low pool is about to be refilled, unless its blocks are stuck. Either way the writers that
  // wait for it get their own blocks back.
  const int free = free_blocks();
  const int exits = pool_->sizes().exits;
  Writers woken = 0;
  Writers sharers = 0;
  for (int exit = 0; exit < exits; ++exit) {
    const Writers waiting = pool_->waiting(exit).load();
    if (waiting != 0 && free > low_water() && pool_->may_share(exit)) {
      sharers |= waiting;
      continue;
    }
    for_each_in(waiting, [&](int writer) {
      if (pool_->has_own_block(writer, exit)) woken |= bit_of(writer);
    });
  }
  const bool has_enough_for_all = free >= pool_->sizes().shared_blocks() * 3 / 4;
  const bool wakes_all = !settings_.wakes_in_turn || is_overdue || has_enough_for_all;
  woken |= wakes_all ? sharers : choose_in_turn(sharers);
  passed_over_due_ =
      (sharers & ~woken) == 0 ? never : std::min(passed_over_due_, now + settings_.patience);

  for (int exit = 0; exit < exits && woken != 0; ++exit) {
    if ((pool_->waiting(exit).load() & woken) != 0) pool_->waiting(exit) &= ~woken;
  }
  for_each_in(woken, [&](int writer) { wakers_[writer](); });
  return passed_over_due_;
}

std::shared_ptr<LaneWriter> LaneIntake::serve_outlets(
    const std::vector<std::shared_ptr<LaneOutlet>>& outlets) {
  for (int gateway = 0; gateway < std::ssize(outlets); ++gateway) {
    outlets[gateway]->wake_gateway_later = [this, gateway] { to_wake_ |= bit_of(gateway); };
  }
  if (settings_.wakes_in_turn) own_writer_ = std::make_shared<LaneWriter>(outlets);
  return own_writer_;
}

void LaneIntake::wake_gateways() {
  if (own_writer_) own_writer_->finish_turn();
  for_each_in(std::exchange(to_wake_, 0), [&](int gateway) { wakers_[gateway](); });
}

LaneIntake::Writers LaneIntake::choose_in_turn(Writers candidates) {
  if (candidates == 0) return 0;
  const int first = (last_woken_ + 1) % LanePool::most_writers;
  last_woken_ = (first + std::countr_zero(std::rotr(candidates, first))) % LanePool::most_writers;
  return bit_of(last_woken_);
}

}  // namespace relay
