#include "gateway/credit_account.hpp"

#include <utility>

namespace relay {
namespace {

int growth(RunningTotal before, RunningTotal now) {
  return static_cast<RunningTotal>(now - before);
}

}  // namespace

void CreditAccount::grant(int blocks) {
  peers_credit_ += blocks;
  untold_ += blocks;
  told_.credit = static_cast<RunningTotal>(told_.credit + blocks);
  granted_.blocks = peers_credit_ + unreleased_;
}

void CreditAccount::recall() {
  is_grant_urgent_ |= !told_.recalls_credit;
  told_.recalls_credit = true;
}

bool CreditAccount::is_peer_running_out(int turn) const {
  // A peer that has much more than a turn is on a long path, and must hear in good time.
  constexpr int last_part_divisor = 3;
  const int told = peers_credit_ - arriving_ - untold_;
  if (untold_ >= turn) return told < std::max(turn, untold_ / last_part_divisor);
  return untold_ > 0 && told <= 0 && unreleased_ + arriving_ == 0;
}

LinkNews CreditAccount::tell(int backlog, bool has_more, int standing) {
  is_grant_urgent_ = false;
  untold_ = 0;
  const int returned = backlog == 0 ? recalled_credit(standing) : 0;
  credit_ -= returned;
  told_.returned_credit = static_cast<RunningTotal>(told_.returned_credit + returned);
  told_.backlog = std::min(backlog, LinkNews::most_backlog);
  told_.has_more = has_more || backlog > 0;
  return told_;
}

bool CreditAccount::hear(const LinkNews& news, int blocks) {
  const int credit = growth(heard_.credit, news.credit);
  const int returned = growth(heard_.returned_credit, news.returned_credit);
  if (blocks + returned > peers_credit_ || credit_ + credit > LinkNews::most_credit) return false;
  heard_ = news;

  credit_ += credit;
  if (blocks + returned > 0) told_.recalls_credit = false;
  peers_credit_ -= returned;
  granted_.blocks -= returned;
  arriving_ = blocks;
  peers_backlog_ = static_cast<int>(news.backlog);
  granted_.in_flight = std::min(peers_credit_, peers_backlog_ + blocks);
  return true;
}

void CreditAccount::note_arrival(Time now) {
  const int blocks = std::exchange(arriving_, 0);
  peers_credit_ -= blocks;
  unreleased_ += blocks;
  granted_.in_flight -= blocks;
  granted_.moved_at = now;
}

/// This is no progress to wait for: a link that is read slowly would hold up all the others.
void CreditAccount::note_release() {
  --unreleased_;
  --granted_.blocks;
}

}  // namespace relay
