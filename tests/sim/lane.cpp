#include "lane.hpp"

#include <algorithm>

#include "gateway/loopback_link.hpp"
#include "link/footprint.hpp"
#include "link/lane_link.hpp"
#include "route/tables.hpp"

namespace relay::sim {

Lane::Lane(const Post& post)
    : post_(post),
      epoch_{.conveyor = post.ledger.add_conveyor()},
      engine_(post.ledger, epoch_.conveyor, post.rank, draw_routes(),
              tree_position(post.cohort.shape, post.rank), std::bind_front(&Lane::make_links, this),
              FlushPolicy::for_processes_per_core(post.stage.scenario.crowding)) {
  engine_.attach(push_, pull_);
  post.ledger.await(epoch_.conveyor, 1);
}

bool Lane::is_connected() const {
  return std::ranges::all_of(far_ends_, [](const bool* is_made) { return *is_made; });
}

void Lane::begin(Ending ending) {
  ++epoch_.epoch;
  checker_ = &post_.checker_of(epoch_);
  engine_.begin(checker_->item_bytes(), ending);
  status_ = Status::working;
  begun_at_ = post_.stage.now();
}

void Lane::advance(bool no_more_pushes) {
  if (!is_working() || !post_.body.is_alive()) return;
  checker_->note_advance(post_.rank, no_more_pushes);
  const bool had_voted = post_.has_voted(epoch_);
  status_ = engine_.advance(no_more_pushes, post_.stage.now());
  if (!post_.body.is_alive()) return;
  if (!is_working()) {
    post_.record_outcome(epoch_, status_, begun_at_);
  } else if (!had_voted && post_.has_voted(epoch_)) {
    post_.stage.on_moment(Moment::vote, post_.body.id);
  }
}

bool Lane::push(Rank target) {
  if (static_cast<unsigned>(target) >= push_.targets && !engine_.admit_push(target)) return false;
  const detail::Turn turn = push_.turns[target];
  detail::WriteWindow& window = push_.windows[turn.link];
  const std::vector<std::byte> item = checker_->next_item(post_.rank, target);
  if (!detail::try_write(window, item.data(), item.size(), turn.tag, push_.record_bytes)) {
    if (item.size() == sizeof(detail::WordPair)) {
      if (!engine_.push_pair(turn, detail::read_pair(item.data()))) return false;
    } else {
      if (!engine_.renew_window(turn.link)) return false;
      detail::write_record(push_.windows[turn.link], item.data(), item.size(), turn.tag,
                           push_.record_bytes);
    }
  }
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
  const auto is_remote = [&](Rank peer) {
    return !post_.cohort.shape.share_node(peer, post_.rank);
  };
  if (has_lanes() && hop == 0) return make_lanes(peers);
  LinkSet set{.intake = hop == 1 ? intake_ : nullptr};
  if (const auto links = static_cast<int>(std::ranges::count_if(peers, is_remote)); links > 0) {
    set.gateway = std::make_unique<Gateway>(draw_gateway(hop, links), set.intake);
  }
  for (const Rank peer : peers) {
    if (is_remote(peer)) {
      set.links.push_back(make_network_link({hop, peer}, *set.gateway));
    } else if (set.intake) {
      set.links.push_back(std::make_unique<LoopbackLink>(set.intake));
    } else {
      set.links.push_back(make_shared_link({hop, peer}));
    }
  }
  return set;
}

bool Lane::has_lanes() const {
  return post_.stage.scenario.has_lanes && suits_lanes(post_.cohort.plan->grid());
}

Routes Lane::draw_routes() const {
  return (has_lanes() ? make_routes_by_lanes : make_routes)(post_.cohort.plan->grid(), post_.rank);
}

/// The real lanes, on the real pools. A fault may strike wherever one process wakes another.
LinkSet Lane::make_lanes(std::span<const Rank> peers) {
  const auto policy = FlushPolicy::for_processes_per_core(post_.stage.scenario.crowding);
  const auto writer = static_cast<int>(std::ranges::find(peers, post_.rank) - peers.begin());
  std::vector<std::shared_ptr<LaneOutlet>> outlets;
  std::vector<std::function<void()>> wakers;
  for (const Rank peer : peers) {
    wakers.emplace_back([&stage = post_.stage, &self = post_.body,
                         &thread = post_.cohort.body_of(peer).application] {
      stage.on_moment(Moment::step, self.id);
      if (self.is_alive())
        stage.timeline.at(self.application.runs_at(), [&thread] { thread.wake(); });
    });
    outlets.push_back(
        std::make_shared<LaneOutlet>(LaneOutlet{.pool = lane_pool_of(peer),
                                                .writer = writer,
                                                .wake_gateway = wakers.back(),
                                                .sends_in_batches = policy.moves_in_batches}));
  }
  intake_ =
      std::make_shared<LaneIntake>(lane_pool_of(post_.rank), std::move(wakers),
                                   LaneIntake::Settings{.wakes_in_turn = policy.moves_in_batches,
                                                        .patience = policy.longest_wait,
                                                        .promise_lasts = policy.promise_lasts()});
  const auto lane_writer = intake_->serve_outlets(outlets);
  LinkSet set{.intake = intake_};
  const Routes routes = draw_routes();
  for (const auto [gateway, exit] : routes.hops.front().by_lanes.lanes) {
    set.links.push_back(std::make_unique<LaneLink>(outlets[gateway], exit, lane_writer));
  }
  return set;
}

/// Whoever needs it first makes it.
std::shared_ptr<LanePool> Lane::lane_pool_of(Rank gateway) const {
  std::shared_ptr<LanePool>& pool = post_.cohort.lane_pools[{epoch_.conveyor, gateway}];
  if (pool) return pool;
  const Grid& grid = post_.cohort.plan->grid();
  const Seat seat = grid.groups().seat_of(gateway);
  const Scenario& scenario = post_.stage.scenario;
  LanePool::Sizes sizes{.writers = grid.groups().width_of(seat.group),
                        .exits = grid.links(1, seat).total,
                        .block_bytes = scenario.block_bytes};
  sizes.blocks =
      sizes.lanes() + (scenario.has_least_gateways ? 0 : post_.stage.random.pick({1, 4, 20, 50}));
  const auto mapping =
      std::make_shared<os::Mapping>(os::Mapping::anonymous(LanePool::bytes_for(sizes)));
  return pool = std::make_shared<LanePool>(SharedPool::Memory{mapping}, sizes);
}

/// The tree's are as in src/conveyor/wiring.cpp. The others differ from process to process.
Gateway::Settings Lane::draw_gateway(int hop, int links) const {
  if (hop == LinkId::tree) {
    return {.sizes = GatewaySizes::for_notes(links, tree_link_buffers.frame_bytes),
            .counts_acknowledgements = false};
  }
  const Scenario& scenario = post_.stage.scenario;
  Random& random = post_.stage.random;
  GatewaySizes sizes{.links = links, .block_bytes = scenario.block_bytes, .pool = links};
  if (!scenario.has_least_gateways) {
    sizes.pool += random.pick({0, 1, 4, 20});
    sizes.standing += random.pick({0, 0, 1, 3});
    sizes.floating = random.pick({0, 1, 4, 16});
    sizes.burst = random.between(1, std::min(sizes.link_credit(), std::max(sizes.pool / 2, 1)));
    if (sizes.standing == 1) sizes.write = sizes.burst;
  }
  if (post_.rank % 3 != 0) sizes.least_share_bytes = 0;
  return {.sizes = sizes,
          .may_pack = !random.one_in(4),
          .always_sorts = scenario.always_sorts,
          .may_lend = post_.rank % 2 == 1,
          .patience = random.pick<Duration>(
              {1ms, FlushPolicy::for_processes_per_core(scenario.crowding).longest_wait}),
          .processes_per_core = scenario.crowding};
}

std::unique_ptr<Link> Lane::make_shared_link(LinkId id) {
  Pipe& out = post_.cohort.pipes[{epoch_.conveyor, id.hop, post_.rank, id.peer}];
  Pipe& in = post_.cohort.pipes[{epoch_.conveyor, id.hop, id.peer, post_.rank}];
  far_ends_.push_back(&in.has_writer);
  return std::make_unique<FakeSharedLink>(post_.stage, post_.body, post_.cohort.body_of(id.peer),
                                          out, in, id.hop == LinkId::tree);
}

std::unique_ptr<Link> Lane::make_network_link(LinkId id, Gateway& gateway) {
  using enum FakeStream::Use;
  Cohort& cohort = post_.cohort;
  const auto [lower, higher] = std::minmax(post_.rank, id.peer);
  FakeLine& line = cohort.lines
                       .try_emplace({epoch_.conveyor, id.hop, lower, higher}, post_.stage,
                                    std::array{&cohort.body_of(lower), &cohort.body_of(higher)},
                                    /*takes_kept=*/id.hop != LinkId::tree)
                       .first->second;
  const int end = post_.rank == lower ? 0 : 1;
  far_ends_.push_back(&line.is_opened_by(1 - end));
  if (line.handover() != nullptr) far_ends_.push_back(&line.handover()->is_over_at(end));
  FakeStream::Use use = items;
  if (id.hop == LinkId::tree) {
    use = id.peer == tree_position(cohort.shape, post_.rank).parent ? to_parent : to_child;
  }
  const auto done = [&record = post_.record(), conveyor = epoch_.conveyor] {
    Epoch last = 0;
    for (const auto& [epoch, outcome] : record.outcomes) {
      if (epoch.conveyor == conveyor && outcome.status == Status::done) last = epoch.epoch;
    }
    return last;
  };
  auto stream = line.open(end, {&post_.body, use, &post_.ledger, epoch_.conveyor, done});
  return gateway.add_link(
      std::move(stream), {},
      post_.stage.scenario.can_links_resume() ? line.make_source(end) : nullptr);
}

Rank Lane::sender_of(const std::byte* record) const {
  return pull_.senders[detail::read_tag(record, checker_->item_bytes(), pull_.tag_mask)];
}

}  // namespace relay::sim
