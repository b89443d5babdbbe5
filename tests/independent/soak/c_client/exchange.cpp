// Makes, checks and books the items of an epoch.
#include "exchange.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <cstring>
#include <numeric>
#include <utility>

namespace audit::soak {
namespace {

constexpr int batches_per_turn = 100;
constexpr Word largest_batch = 40;

/// Mostly small, often empty, and now and then as large as may be.
std::size_t draw_size(Word item_key) {
  const Word kind = item_key % 4000;
  if (kind == 0) return max_elastic_bytes;
  const Word bound = kind < 3 ? max_elastic_bytes : kind < 200 ? 4096 : 70;
  return (item_key >> 32) % bound;
}

}  // namespace

Exchange::Exchange(Lane& lane, const Plan& plan, const Roster& job, Ledger ledger, Diary& diary)
    : lane_(lane),
      plan_(plan),
      job_(job),
      ledger_(ledger),
      diary_(diary),
      random_(mix(plan.key, job.rank)),
      pulled_(job.size()),
      owed_(plan.items),
      reserve_(plan.caused_items) {}

void Exchange::turn(bool may_close, Exchange* replies) {
  if (!is_working()) return;
  const bool floods = now_ns() < plan_.flood_until_ns;
  if (floods) owed_ = batches_per_turn * largest_batch;
  for (int batch = 0; batch < batches_per_turn && owed_ > 0 && push_batch();) ++batch;
  for (Word batch = 0; batch < batches_per_turn * largest_batch && pull_batch(replies);) ++batch;
  const bool is_closed = may_close && !floods && owed_ == 0;
  advance(is_closed);
  if (is_working() && one_in(100)) lane_.misuse(is_closed && plan_.caused_items == 0);
}

bool Exchange::push_to(int target) {
  const bool is_accepted = push_unbooked(target, ledger_.accepted[target]);
  book(target, is_accepted);
  return is_accepted;
}

bool Exchange::push_unbooked(int target, Word position) {
  scratch_.clear();
  append_item(scratch_, job_.rank, target, position);
  const std::size_t count = lane_.push({&target, 1}, scratch_);
  pushes_ += count;
  return count > 0;
}

void Exchange::append_item(std::vector<std::byte>& bytes, int sender, int target,
                           Word position) const {
  const Word item_key = mix(mix(plan_.key, Word(sender) * job_.size() + target), position);
  const std::size_t size = plan_.item_bytes == any_size ? draw_size(item_key) : plan_.item_bytes;
  // In every other epoch, half of the bytes are zero, for packing to leave out.
  const Word mask = mix(plan_.key, 3) % 2 == 0 ? 0xffffffff : ~Word{0};
  const std::size_t start = bytes.size();
  bytes.resize(start + size + sizeof(Word));
  for (std::size_t offset = 0; offset < size; offset += sizeof(Word)) {
    const Word word = item_key * (offset + 1) & mask;
    std::memcpy(&bytes[start + offset], &word, sizeof word);
  }
  bytes.resize(start + size);
}

/// What is refused "need not be tried again", so the next batch goes elsewhere.
bool Exchange::push_batch() {
  const Word most = plan_.item_bytes == any_size ? 1 : std::min(owed_, largest_batch);
  std::vector<int> targets(1 + random_() % most);
  const bool has_one_target = one_in(8);
  scratch_.clear();
  for (int& target : targets) {
    const bool is_hot = random_() % 100 < plan_.hot_percent;
    const int drawn = is_hot ? plan_.hot_rank : static_cast<int>(random_() % job_.size());
    target = has_one_target && &target != targets.data() ? targets[0] : drawn;
    append_item(scratch_, job_.rank, target, ledger_.accepted[target]++);
  }
  const std::size_t count = lane_.push(targets, scratch_);
  for (const int target : std::span{targets}.subspan(count)) --ledger_.accepted[target];
  pushes_ += count;
  owed_ -= count;
  return count > 0;
}

bool Exchange::pull_batch(Exchange* replies) {
  const bool puts_back = one_in(500);
  const bool pulls_one = replies != nullptr || puts_back || one_in(2);
  const std::vector<Arrival> arrivals = lane_.pull(pulls_one ? 1 : 1 + random_() % largest_batch);
  last_pulled_.reset();
  for (const Arrival& arrival : arrivals) {
    check_item(arrival);
    if (puts_back || (replies && replies->is_working() && !replies->push_to(arrival.from))) {
      lane_.unpull();
      return false;
    }
    ++pulled_.at(arrival.from);
    has_pulled_ = true;
    last_pulled_ = arrival;
    const Word caused = std::min<Word>(reserve_, one_in(4) ? 2 : 1);
    reserve_ -= caused;
    owed_ += caused;
  }
  // Ending a turn here leaves an item in hand, which must outlast the advance.
  return !arrivals.empty() && !one_in(300);
}

bool Exchange::is_item(const Arrival& arrival, Word position) {
  scratch_.clear();
  append_item(scratch_, arrival.from, job_.rank, position);
  return std::ranges::equal(arrival.item, scratch_);
}

void Exchange::check_item(const Arrival& arrival) {
  const Word due = pulled_.at(arrival.from);
  if (is_item(arrival, due)) return;
  const std::string where =
      fmt::format("round {}: item {} from rank {}", ledger_.head->round, due, arrival.from);
  constexpr Word reach = 64;
  for (Word other = due + 1; other < due + reach; ++other) {
    if (is_item(arrival, other)) return diary_.complain("P2", where + " was overtaken");
  }
  diary_.complain("P1", where + " is altered, repeated or stale");
}

void Exchange::advance(bool is_closed) {
  LedgerHead& head = *ledger_.head;
  if (std::exchange(has_pulled_, false)) {
    std::ranges::copy(pulled_, ledger_.delivered.begin());
    head.last_delivery_ns = now_ns();
  }
  head.status = static_cast<Word>(lane_.advance(is_closed));
  head.ended_ns = now_ns();
  const auto held = std::exchange(last_pulled_, {});
  if (held && !is_item(*held, pulled_[held->from] - 1)) {
    diary_.complain("P1", fmt::format("round {}: an item changed in hand", head.round));
  }
  if (status() == relay::Status::done && !is_closed) diary_.complain("P3", "done while still open");
  if (!is_working()) {
    lane_.check_ended(status(), pushes_, std::reduce(pulled_.begin(), pulled_.end()));
  }
}

}  // namespace audit::soak
