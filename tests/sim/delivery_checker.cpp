#include "delivery_checker.hpp"

#include <algorithm>
#include <cstring>

#include "relay/base/window.hpp"

namespace relay::sim {

DeliveryChecker::DeliveryChecker(Stage& stage, std::uint64_t key, int job_size)
    : stage_(stage),
      key_(scramble(key)),
      item_bytes_(stage.random.pick<std::size_t>({1, 3, 8, 16, 21, max_item_bytes})),
      mix_(draw_mix(stage.scenario.seed + key)),
      ranks_(job_size) {}

DeliveryChecker::Mix DeliveryChecker::draw_mix(std::uint64_t seed) {
  Random random{seed};
  return {.exceptions = random.pick({1, 2, 10, 10, 1000}),
          .differs_by_sender = random.one_in(4),
          .spell = random.pick<std::size_t>({3, 20, SIZE_MAX, SIZE_MAX})};
}

std::vector<std::byte> DeliveryChecker::next_item(Rank from, Rank to) {
  return item_of(from, to, pairs_[{from, to}].was_pulled.size());
}

void DeliveryChecker::note_push(Rank from, Rank to) {
  if (is_done_) stage_.report("P3", "rank {} pushed in an epoch that was done elsewhere", from);
  pairs_[{from, to}].was_pulled.push_back(false);
  ++ranks_[from].on_their_way;
  ++undelivered_;
}

void DeliveryChecker::note_pull(Rank from, Rank to, std::span<const std::byte> item) {
  Pair& pair = pairs_[{from, to}];
  const std::size_t pushed = pair.was_pulled.size();
  for (std::size_t offset = 0; offset < pushed; ++offset) {
    const std::size_t number = (pair.expected + offset) % pushed;
    if (!std::ranges::equal(item, item_of(from, to, number))) continue;
    if (pair.was_pulled[number]) {
      stage_.report("P1", "item {} from rank {} to rank {} came twice", number, from, to);
      return;
    }
    if (number < pair.expected) {
      stage_.report("P2", "item {} from rank {} to rank {} was overtaken", number, from, to);
    }
    pair.was_pulled[number] = true;
    pair.expected = std::max(pair.expected, number + 1);
    --ranks_[from].on_their_way;
    ++ranks_[to].pulled_since_advance;
    return;
  }
  stage_.report("P1", "rank {} pulled what rank {} did not push to it in this epoch", to, from);
}

void DeliveryChecker::note_advance(Rank rank, bool no_more_pushes) {
  Participant& participant = ranks_[rank];
  undelivered_ -= std::exchange(participant.pulled_since_advance, 0);
  closed_ += int{no_more_pushes} - int{participant.is_closed};
  participant.is_closed = no_more_pushes;
}

void DeliveryChecker::note_done(Rank rank) {
  is_done_ = true;
  if (undelivered_ == 0 && closed_ == std::ssize(ranks_)) return;
  stage_.report("P3", "rank {} got done with {} items undelivered and {} of {} ranks closed", rank,
                undelivered_, closed_, ranks_.size());
}

void DeliveryChecker::check_for_gaps() {
  for (const auto& [ends, pair] : pairs_) {
    for (std::size_t number = 0; number < pair.expected; ++number) {
      if (pair.was_pulled[number]) continue;
      stage_.report("P1", "item {} from rank {} to rank {} was dropped", number, ends.first,
                    ends.second);
    }
  }
}

std::vector<std::byte> DeliveryChecker::item_of(Rank from, Rank to, std::size_t number) const {
  Random bits{scramble(scramble(key_ + from) + to) + number};
  std::vector<std::byte> item(item_bytes_);
  constexpr std::size_t telling_bytes = 4;
  const std::size_t varying_bytes =
      stage_.scenario.has_packable_items ? std::min(telling_bytes, item_bytes_) : item_bytes_;
  for (std::byte& byte : std::span{item}.first(varying_bytes))
    byte = static_cast<std::byte>(bits.next());
  if (item_bytes_ == sizeof(detail::WordPair) && !bits.one_in(mix_.exceptions)) {
    const std::uint64_t constant = key_ + (mix_.differs_by_sender ? from : 0) + number / mix_.spell;
    std::memcpy(&item[detail::word_bytes], &constant, sizeof constant);
    // Only once in a pair, so that its items can still be told apart.
    if (number == 2) std::memcpy(item.data(), &detail::escape_word, detail::word_bytes);
  }
  return item;
}

}  // namespace relay::sim
