// The traffic of one epoch. An item's bytes follow from its epoch, sender, target and position, so
// the target can tell an item that is altered, repeated, early or stale, even in a failed epoch.
#include "epoch.hpp"

#include <algorithm>
#include <array>
#include <thread>
#include <utility>

namespace audit {

namespace {

constexpr Word items_per_turn = 2000;
constexpr Word token_laps = 2;
/// Among items that pack, one in so many differs in every byte, so its frame must travel whole.
constexpr Word odds_of_a_spoiler = 20'000;

}  // namespace

Word mix(Word first, Word second) {
  Word value = (first ^ (first >> 31)) * 0xd6e8feb86659fd93 + second + 1;
  value = (value ^ (value >> 32)) * 0xd6e8feb86659fd93;
  return value ^ (value >> 29);
}

EpochPlan EpochPlan::draw(Word key, Mode mode, int job_size, std::size_t max_item_bytes) {
  std::mt19937_64 random{key};
  const std::array<std::size_t, 5> sizes{1, 16, max_item_bytes, 1 + random() % 16,
                                         1 + random() % max_item_bytes};
  const std::size_t item_bytes = sizes[random() % sizes.size()];
  const std::array<Word, 5> amounts{0, 3, 100, 3000, 4'000'000 / (item_bytes + 16)};
  const Word most_items = amounts[random() % (mode == Mode::brief ? 3 : amounts.size())];
  const auto traffic = static_cast<Traffic>(random() % (mode == Mode::flood ? 2 : 5));
  return {key, mode, traffic, item_bytes, most_items, relay::Rank(random() % job_size)};
}

Epoch::Epoch(relay::ByteConveyor& conveyor, const EpochPlan& plan, Ledger ledger, Books& record)
    : conveyor_(conveyor),
      plan_(plan),
      ledger_(ledger),
      record_(record),
      rank_(conveyor.job().rank()),
      job_size_(conveyor.job().size()),
      random_(mix(plan.key, rank_)),
      pulled_(job_size_),
      scratch_(plan.item_bytes / sizeof(Word) + 1),
      flooding_(plan.mode == Mode::flood) {
  const bool starts = rank_ == plan.hot_rank;
  if (plan.traffic == Traffic::token) {
    owed_ = starts ? 1 : 0;
    reserve_ = token_laps - owed_;
  } else if (plan.traffic == Traffic::chain) {
    owed_ = starts ? 1 : 0;
    reserve_ = std::max<Word>(plan.most_items, 2);
  } else {
    owed_ = random_() % (plan.most_items + 1);
  }
  dawdles_ = one_in(2 * job_size_);
  next_target_ = draw_target();
  conveyor_.begin(plan.item_bytes, plan.traffic == Traffic::chain ? relay::Ending::when_quiet
                                                                  : relay::Ending::when_closed);
}

void Epoch::turn(bool flooding) {
  if (status() != relay::Status::working) return;
  flooding_ = flooding_ && flooding;
  if (flooding_) owed_ = items_per_turn;
  push_some();
  pull_some();
  if (one_in(2)) push_some();
  advance();
}

relay::Rank Epoch::draw_target() {
  if (plan_.traffic == Traffic::token) return (rank_ + 1) % job_size_;
  if (plan_.traffic == Traffic::sink) return plan_.hot_rank;
  if (plan_.traffic == Traffic::hot && random_() % 10 < 3) return plan_.hot_rank;
  return relay::Rank(random_() % job_size_);
}

std::span<const std::byte> Epoch::make_item(relay::Rank sender, relay::Rank target, Word position) {
  const Word item_key = mix(mix(plan_.key, Word(sender) * job_size_ + target), position);
  const bool packs = plan_.packs && item_key % odds_of_a_spoiler != 0;
  const Word varying_bits = packs ? Word{0xff} << 8 * (plan_.key % sizeof(Word)) : ~Word{0};
  for (std::size_t index = 0; index < scratch_.size(); ++index) {
    scratch_[index] = (item_key * (2 * index + 1) & varying_bits) | (plan_.key & ~varying_bits);
  }
  return std::as_bytes(std::span{scratch_}).first(plan_.item_bytes);
}

void Epoch::push_some() {
  for (Word count = 0; count < items_per_turn && owed_ > 0; ++count) {
    const relay::Rank target = std::exchange(next_target_, draw_target());
    // A refused push "need not be tried again", so the next try goes elsewhere.
    if (!conveyor_.push(target, make_item(rank_, target, ledger_.accepted[target]))) return;
    ++ledger_.accepted[target];
    --owed_;
  }
}

void Epoch::pull_some() {
  for (Word count = 0; count < 2 * items_per_turn; ++count) {
    const auto arrival = conveyor_.pull();
    if (!arrival) return;
    if (arrival->from < 0 || arrival->from >= job_size_) {
      return record_.complain("P1", "an item came from rank " + std::to_string(arrival->from));
    }
    check_item(arrival->item, arrival->from);
    if (one_in(5000)) return conveyor_.unpull();
    if (dawdles_ && count < 2 && one_in(2)) return conveyor_.unpull();
    ++pulled_[arrival->from];
    pulled_since_advance_ = true;
    const bool forks = plan_.traffic == Traffic::chain && one_in(4);
    const Word caused = std::min<Word>(reserve_, forks ? 2 : 1);
    reserve_ -= caused;
    owed_ += caused;
  }
}

void Epoch::check_item(std::span<const std::byte> item, relay::Rank sender) {
  const Word due = pulled_[sender];
  if (std::ranges::equal(item, make_item(sender, rank_, due))) return;
  const std::string where = "round " + std::to_string(ledger_.head->round) + ": item " +
                            std::to_string(due) + " from rank " + std::to_string(sender);
  constexpr Word reach = 64;
  for (Word other = due + 1; other < due + reach; ++other) {
    if (std::ranges::equal(item, make_item(sender, rank_, other))) {
      return record_.complain("P2", where + " was overtaken by item " + std::to_string(other));
    }
  }
  record_.complain("P1", where + " is altered, repeated or stale");
}

void Epoch::advance() {
  LedgerHead& head = *ledger_.head;
  if (std::exchange(pulled_since_advance_, false)) {
    // An early `done` elsewhere shows only if this process is slow to call advance().
    if (dawdles_ && one_in(4)) std::this_thread::sleep_for(std::chrono::milliseconds{1});
    std::ranges::copy(pulled_, ledger_.delivered.begin());
    head.last_delivery_ns = now_ns();
  }
  const bool expects_token = plan_.traffic == Traffic::token && reserve_ > 0;
  const bool closed = owed_ == 0 && !flooding_ && !expects_token;
  const Word called_ns = now_ns();
  const relay::Status result = conveyor_.advance(closed);
  head.ended_ns = now_ns();
  head.longest_advance_ns = std::max(head.longest_advance_ns, head.ended_ns - called_ns);
  head.status = static_cast<Word>(result);
  if (result == relay::Status::done && !closed) record_.complain("P3", "done while still open");
  if (result != relay::Status::working) check_ended();
}

void Epoch::check_ended() {
  const bool failed = status() == relay::Status::failed;
  if (conveyor_.pull()) record_.complain("states", "pull returned an item after the end");
  if (conveyor_.advance(true) != status()) record_.complain("states", "the outcome changed");
  if (conveyor_.failure().has_value() != failed) {
    record_.complain("states", "failure() contradicts advance()");
  }
  try {
    const bool accepted = conveyor_.push(0, make_item(rank_, 0, 0));
    if (accepted || !failed) record_.complain("states", "a push after the end was not rejected");
  } catch (const relay::MisuseError&) {
    if (failed) record_.complain("states", "a push after `failed` threw");
  }
}

}  // namespace audit
