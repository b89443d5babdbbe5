#include "lane.hpp"

#include <fmt/ranges.h>

#include <algorithm>

namespace relay::sim {

Lane::Lane(const Post& post)
    : post_(post),
      epoch_{.conveyor = post.ledger.add_conveyor()},
      engine_(post.ledger, epoch_.conveyor, post.rank, post.cohort.plan.routes_of(post.rank),
              tree_position(post.cohort.shape, post.rank), std::bind_front(&Lane::make_links, this),
              post.stage.scenario.crowding) {
  engine_.attach(push_, pull_);
  post.ledger.await(epoch_.conveyor, 1);
}

bool Lane::is_connected() const {
  return std::ranges::all_of(links_, &FakeLink::is_connected);
}

void Lane::begin(Ending ending) {
  ++epoch_.epoch;
  Cohort& cohort = post_.cohort;
  const std::uint64_t key = scramble(cohort.roster.id + epoch_.conveyor) + epoch_.epoch;
  checker_ =
      &cohort.deliveries.try_emplace(epoch_, post_.stage, key, cohort.roster.size()).first->second;
  engine_.begin(checker_->item_bytes(), ending);
  status_ = Status::working;
  begun_at_ = post_.stage.now();
}

void Lane::advance(bool no_more_pushes) {
  if (!is_working() || !post_.body.is_alive()) return;
  checker_->note_advance(post_.rank, no_more_pushes);
  const bool had_voted = has_voted();
  status_ = engine_.advance(no_more_pushes, post_.stage.now());
  if (!post_.body.is_alive()) return;
  if (!is_working()) {
    record_outcome();
  } else if (!had_voted && has_voted()) {
    post_.stage.on_moment(Moment::vote, post_.body.id);
  }
}

bool Lane::push(Rank target) {
  if (static_cast<unsigned>(target) >= push_.targets && !engine_.admit_push(target)) return false;
  const detail::Turn turn = push_.turns[target];
  detail::WriteWindow& window = push_.windows[turn.link];
  if (window.next == window.end && !engine_.renew_window(turn.link)) return false;
  const std::vector<std::byte> item = checker_->next_item(post_.rank, target);
  detail::write_record(window, item.data(), item.size(), turn.tag, push_.record_bytes);
  checker_->note_push(post_.rank, target);
  return true;
}

std::optional<Rank> Lane::pull() {
  if (pull_.next == pull_.end && !engine_.next_arrivals()) return std::nullopt;
  return sender_of(std::exchange(pull_.next, pull_.next + pull_.record_bytes));
}

void Lane::keep() {
  const std::byte* const record = pull_.next - pull_.record_bytes;
  const Rank sender = sender_of(record);
  checker_->note_pull(sender, post_.rank, {record, checker_->item_bytes()});
  if (post_.stage.scenario.workload == Workload::stay_open) {
    post_.cohort.body_of(sender).application.wake();
  }
}

LinkSet Lane::make_links(int hop, std::span<const Rank> peers) {
  LinkSet set;
  for (const Rank peer : peers) set.links.push_back(make_link({hop, peer}));
  return set;
}

std::unique_ptr<Link> Lane::make_link(LinkId id) {
  auto& pipes = post_.cohort.pipes;
  const bool is_in_tree = id.hop == LinkId::tree;
  const bool leads_to_child =
      is_in_tree && id.peer != tree_position(post_.cohort.shape, post_.rank).parent;
  auto link = std::make_unique<FakeLink>(post_.stage, post_.body, post_.cohort.body_of(id.peer),
                                         pipes[{epoch_.conveyor, id.hop, post_.rank, id.peer}],
                                         pipes[{epoch_.conveyor, id.hop, id.peer, post_.rank}],
                                         is_in_tree, leads_to_child);
  peers_.push_back(id.peer);
  links_.push_back(link.get());
  return link;
}

Rank Lane::sender_of(const std::byte* record) const {
  return pull_.senders[detail::read_tag(record, checker_->item_bytes(), pull_.tag_mask)];
}

bool Lane::has_voted() const {
  return post_.ledger.possible()[epoch_.conveyor] >= epoch_.epoch;
}

void Lane::record_outcome() {
  Stage& stage = post_.stage;
  const bool is_done = status_ == Status::done;
  const Verdict verdict = is_done ? Verdict{} : post_.ledger.verdict().value();
  post_.record().outcomes[epoch_] = {status_, begun_at_, stage.now(),
                                     post_.body.application.paused_until(), verdict};
  stage.trace("process {} (rank {}): epoch {} of conveyor {} {} {}", post_.body.id, post_.rank,
              epoch_.epoch, epoch_.conveyor, is_done ? "done" : to_string(verdict.cause.reason),
              verdict.lost.ranks());
  if (is_done) checker_->note_done(post_.rank);
  stage.on_moment(is_done ? Moment::done : Moment::failed, post_.body.id);
}

}  // namespace relay::sim
