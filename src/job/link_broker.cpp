#include "job/link_broker.hpp"

#include <algorithm>
#include <bit>
#include <utility>

#include "os/sweep.hpp"
#include "os/text.hpp"
#include "route/tree.hpp"

namespace relay {
namespace {

constexpr int most_slow_calls_put_off = 2;
/// The peer's old link may still have the connection, or the path may have died.
constexpr Duration head_start_of_an_offer = 250ms;
/// For one that has reached the peer's control thread, as a call would. That may be very busy.
constexpr Duration head_start_of_a_delivered_offer = 2s;

/// The same at both ends of a link. No other link of any job has it, since incarnations are random.
wire::Bytes name_of_link(Hello hello, bool is_dialler) {
  if (!is_dialler) std::swap(hello.from, hello.to);
  return wire::encode(hello);
}

/// Within a node, each end sends its doorbell's two descriptors, and its pool.
LinkParts parts_from(std::vector<os::Descriptor> descriptors) {
  descriptors.resize(3);
  return {.pool = std::move(descriptors[2]),
          .doorbell_memory = std::move(descriptors[0]),
          .doorbell_bell = std::move(descriptors[1])};
}

LinkParts parts_of(KeptConnection& connection) {
  return {.kept_connection = TcpStream::dismantle(std::move(connection.stream))};
}

}  // namespace

LinkBroker::LinkBroker(Switchboard& switchboard, Generation& generation, const Doorbell& doorbell)
    : switchboard_(switchboard),
      generation_(generation),
      context_{.switchboard = switchboard,
               .generation = generation,
               .doorbell = doorbell,
               .parent = tree_position(generation.shape, generation.self).parent} {}

void LinkBroker::order(ConveyorId conveyor, std::uint64_t plan, const std::vector<LinkOrder>& links,
                       Time now) {
  conveyor_ = conveyor;
  plan_ = plan;
  ordered_ = links;
  for (const LinkOrder& link : links) {
    if (link.id.peer > generation_.self && !begin_offer(link, now)) begin_call(link, now);
  }
  switchboard_.wake_by(now);
}

void LinkBroker::begin_call(const LinkOrder& link, Time now) {
  Dialer::Request request = request_to(generation_, link.id.peer);
  request.message = [hello = hello_for(link.id)](const Attempt& attempt) {
    return attempt.stamp(hello);
  };
  request.descriptors = descriptors_for(link);
  if (!link.can_resume) request.routes = Dialer::Routes::direct_only;
  request.is_essential = true;
  request.may_repeat = link.can_resume;
  calls_.try_emplace(link.id, switchboard_, generation_, context_.for_agent, std::move(request),
                     now);
}

/// A link of the tree must be able to close in good order, which a kept connection no longer does.
bool LinkBroker::begin_offer(const LinkOrder& link, Time now) {
  if (link.pool || !link.can_resume || link.id.hop == LinkId::tree ||
      switchboard_.detoured_since(host_of(link.id.peer)))
    return false;
  auto connection = switchboard_.kept.take_for(hello_for(link.id).to);
  if (!connection) return false;
  connection->handover.make({.roster_id = generation_.roster.id,
                             .plan = plan_,
                             .conveyor = *conveyor_,
                             .hop = link.id.hop});
  switchboard_.note_round_trip(connection->stream->socket());
  offers_.try_emplace(link.id, Offer{link, std::move(connection), now});
  return true;
}

bool LinkBroker::continue_offer(Offer& offer, Time now) {
  const LinkId id = offer.link.id;
  const auto call = calls_.find(id);
  const bool is_calling = call != calls_.end();
  // The peer makes its link of whichever it hears of last.
  if (finished_.contains(id) || (is_calling && call->second.has_spoken())) return true;
  const Handover::State state = offer.connection->handover.step();
  if (state == Handover::State::agreed) {
    calls_.erase(id);
    finished_[id] = parts_of(*offer.connection);
    return true;
  }
  const bool is_broken = state == Handover::State::broken;
  if (is_calling) return is_broken;
  if (const Time due = call_due(offer, now); is_broken || now >= due) {
    begin_call(offer.link, now);
  } else {
    switchboard_.wake_by(due);
  }
  return is_broken;
}

Time LinkBroker::call_due(const Offer& offer, Time now) const {
  const Time start = offer.since + 2 * switchboard_.round_trip();
  // Every process has parted with its connections before it has asked for this generation.
  const bool is_delivered = now >= start + head_start_of_an_offer &&
                            offer.connection->roster_id != generation_.roster.id &&
                            offer.connection->stream->socket().is_acknowledged();
  return start + (is_delivered ? head_start_of_a_delivered_offer : head_start_of_an_offer);
}

void LinkBroker::accept_offers() {
  for (const auto& connection : switchboard_.kept.accept_offers(generation_.roster.id)) {
    const Handover::Offer offer = connection->handover.offer();
    const LinkId id{static_cast<int>(offer.hop), generation_.roster.rank_of(connection->peer)};
    switchboard_.note_round_trip(connection->stream->socket());
    // A call for the same link was made later, and the peer has then given this offer up.
    visits_.try_emplace(
        {static_cast<ConveyorId>(offer.conveyor), id},
        Visit{.plan = offer.plan, .is_answered = true, .parts = parts_of(*connection)});
  }
}

void LinkBroker::keep_connection(Rank peer, const Hello& hello, os::Socket socket, Time now) {
  const bool is_dialler = generation_.self < peer;
  const Secret::Digest key =
      switchboard_.secret.sign(Secret::Use::handover_key, name_of_link(hello, is_dialler));
  using enum Handover::Role;
  switchboard_.kept.keep(std::move(socket),
                         {.peer = hello.to,
                          .roster_id = hello.roster_id,
                          .key = Secret::with_key(key),
                          .role = is_dialler ? dialler : acceptor},
                         now);
  switchboard_.wake_by(now);
}

void LinkBroker::keep_unused_connections(Time now) {
  const auto keep_that_of = [&](const Key& key, std::uint64_t plan, LinkParts& parts) {
    if (!parts.is_remote() || parts.is_detour || key.second.hop == LinkId::tree) return;
    keep_connection(key.second.peer, hello_for(key, plan), std::move(parts.socket()), now);
  };
  for (auto& [key, visit] : visits_) keep_that_of(key, visit.plan, visit.parts);
  for (auto& [id, parts] : finished_) keep_that_of({*conveyor_, id}, plan_, parts);
}

Hello LinkBroker::hello_for(const Key& key, std::uint64_t plan) const {
  const auto& [conveyor, id] = key;
  return {.from = generation_.own_entry().incarnation,
          .to = generation_.roster.members[id.peer].incarnation,
          .roster_id = generation_.roster.id,
          .conveyor = conveyor,
          .hop = id.hop,
          .plan = plan};
}

std::vector<int> LinkBroker::descriptors_for(const LinkOrder& link) const {
  if (!link.pool) return {};
  std::vector<int> descriptors = context_.doorbell.descriptors();
  descriptors.push_back(link.pool->number());
  return descriptors;
}

FrameSequences LinkBroker::sequences_for(LinkId id) const {
  const bool is_dialler = generation_.self < id.peer;
  const auto keys = std::bit_cast<std::array<std::uint64_t, 4>>(
      switchboard_.secret.sign(Secret::Use::link_keys, name_of_link(hello_for(id), is_dialler)));
  FrameSequences sequences{.sending = FrameSequence{keys[0], keys[1]},
                           .receiving = FrameSequence{keys[2], keys[3]}};
  if (!is_dialler) std::swap(sequences.sending, sequences.receiving);
  return sequences;
}

bool LinkBroker::is_ready() const {
  return std::ranges::all_of(ordered_,
                             [&](const LinkOrder& link) { return finished_.contains(link.id); });
}

std::optional<std::map<LinkId, LinkParts>> LinkBroker::collect(Time now) {
  if (!is_ready()) return std::nullopt;
  for (const LinkOrder& link : ordered_) {
    LinkParts& parts = finished_.at(link.id);
    if (!parts.is_remote()) continue;
    parts.sequences = sequences_for(link.id);
    if (link.can_resume) keep(link.id, parts, now);
  }
  if (conveyor_) conveyors_made_ = *conveyor_ + 1;
  conveyor_.reset();
  ordered_.clear();
  offers_.clear();
  thirds_.clear();
  return std::exchange(finished_, {});
}

void LinkBroker::keep(LinkId id, LinkParts& parts, Time now) {
  const auto third = thirds_.find(id);
  const LinkKeeper::Route route{parts.is_detour, third != thirds_.end() ? third->second : nullptr};
  const auto keeper = keepers_
                          .try_emplace({*conveyor_, id}, context_, id.peer, hello_for(id), route,
                                       parts.socket(), now)
                          .first;
  parts.redialer = keeper->second.make_redialer();
}

std::vector<Rank> LinkBroker::awaited_peers() const {
  std::vector<Rank> peers;
  for (const LinkOrder& link : ordered_) {
    // A peer on another node accepts a call whatever its application is doing.
    const bool needs_peer = link.pool || link.id.peer < generation_.self;
    if (needs_peer && !finished_.contains(link.id)) peers.push_back(link.id.peer);
  }
  return peers;
}

RankSet LinkBroker::detoured_peers() const {
  RankSet peers;
  for (const auto& [key, keeper] : keepers_) {
    if (keeper.is_on_detour() && !keeper.is_abandoned()) peers.insert(key.second.peer);
  }
  return peers;
}

Time LinkBroker::were_links_free_at(Time now) const {
  Time earliest = now;
  for (const auto& [key, keeper] : keepers_) earliest = std::min(earliest, keeper.was_free_at(now));
  return earliest;
}

void LinkBroker::welcome(Rank rank, const Hello& hello, std::unique_ptr<Channel> channel,
                         Time now) {
  const Key key{hello.conveyor, {hello.hop, rank}};
  if (hello.is_detour) switchboard_.path_to(host_of(rank)).note_detour(now);
  const bool is_local = channel->socket().is_local();
  if (!is_local && is_too_slow(key.second, hello, channel->socket()))
    return answer_and_hang_up(std::move(channel), Later{}, now);
  if (!is_local && (hello.count > 0 || is_made(hello.conveyor)))
    return welcome_again(key, hello, std::move(channel), now);
  Visit visit{.plan = hello.plan};
  if (is_local) {
    visit.parts = parts_from(channel->take_descriptors());
  } else {
    tell(*channel, Accepted{});
    visit.is_answered = true;
    visit.parts.is_detour = hello.is_detour;
  }
  visit.channel = std::move(channel);
  visits_.insert_or_assign(key, std::move(visit));
}

void LinkBroker::welcome_again(const Key& key, const Hello& hello, std::unique_ptr<Channel> channel,
                               Time now) {
  // The peer never heard that its first was accepted. It makes its link of this one, which then
  // breaks like any other.
  if (hello.count == 0) return answer_and_hang_up(std::move(channel), Accepted{}, now);
  if (!is_made(hello.conveyor)) return answer_and_hang_up(std::move(channel), Later{}, now);
  const auto keeper = keepers_.find(key);
  if (keeper != keepers_.end() && !keeper->second.is_abandoned())
    return keeper->second.welcome(hello, std::move(channel), now);
  // The news of a failure is the agents' to bring.
  if (generation_.ledger.is_halted()) return answer_and_hang_up(std::move(channel), Later{}, now);
  const Epoch done = generation_.ledger.progress_of(hello.conveyor).done;
  answer_and_hang_up(std::move(channel), LetGo{done}, now);
}

/// If the last packet of TCP's handshake was lost, the kernel took the wait for the round trip, and
/// would retry that slowly on this link. If the dialler sees it too, the path really is so slow.
bool LinkBroker::is_too_slow(LinkId id, const Hello& hello, const os::Socket& socket) {
  const Duration slowest_retry = std::max<Duration>(switchboard_.timeouts.timeout / 4, 2s);
  const os::PeerSigns signs = socket.peer_signs();
  if (signs.first_retry > slowest_retry && signs.round_trip > hello.round_trip_ms * 2ms &&
      ++slow_calls_[id] <= most_slow_calls_put_off)
    return true;
  slow_calls_.erase(id);
  return false;
}

void LinkBroker::answer_and_hang_up(std::unique_ptr<Channel> channel, const Message& answer,
                                    Time now) {
  tell(*channel, answer);
  switchboard_.hang_up(std::move(channel), now);
}

void LinkBroker::step(Time now) {
  if (generation_.ledger.is_halted()) {
    const bool is_ruled = generation_.ledger.verdict().has_value();
    std::erase_if(calls_, [&](const auto& entry) {
      return is_ruled || !(entry.second.is_overdue() || entry.second.is_refused());
    });
    keep_unused_connections(now);
    visits_.clear();
    finished_.clear();
    ordered_.clear();
    offers_.clear();
  } else {
    accept_offers();
  }
  sweep(offers_, [&](auto& entry) { return continue_offer(entry.second, now); });
  sweep(calls_, [&](auto& entry) { return continue_call(entry.first, entry.second, now); });
  sweep(visits_, [&](auto& entry) {
    return continue_visit(entry.first.first, entry.first.second, entry.second, now);
  });
  continue_keeping(now);
}

bool LinkBroker::continue_call(LinkId id, LinkCall& call, Time now) {
  std::optional<Dialer::Answer> answer = call.step(now);
  if (!answer) return false;
  LinkParts& parts = finished_[id];
  if (answer->channel->socket().is_local()) {
    parts = parts_from(answer->channel->take_descriptors());
    return true;
  }
  answer->channel->leave_poller();
  parts.connection = std::move(answer->channel);
  parts.is_detour = answer->third != nullptr;
  if (parts.is_detour) thirds_[id] = answer->third;
  return true;
}

void LinkBroker::continue_keeping(Time now) {
  sweep(keepers_, [&](auto& entry) {
    const auto& [conveyor, id] = entry.first;
    LinkKeeper& keeper = entry.second;
    // In this order, since a link gives its connection back before it ends.
    const bool is_abandoned = keeper.is_abandoned();
    if (std::optional<os::Socket> socket = keeper.take_given_back())
      keep_connection(id.peer, keeper.hello(), std::move(*socket), now);
    if (is_abandoned) {
      if (keeper.leads_to_parent()) done_queries_.erase(conveyor);
      return true;
    }
    keeper.step(now);
    if (!keeper.leads_to_parent()) return false;
    const auto query =
        done_queries_
            .try_emplace(conveyor, switchboard_, generation_, context_.for_agent, conveyor, id.peer)
            .first;
    if (keeper.has_had_trouble()) query->second.note_trouble();
    return false;
  });
  for (auto& [conveyor, query] : done_queries_) query.step(now);
}

void LinkBroker::hear(const QueueState& state, Time now) {
  for (auto& [id, call] : calls_) call.hear(state, now);
  for (auto& [key, keeper] : keepers_) keeper.hear(state, now);
  for (auto& [conveyor, query] : done_queries_) query.hear(state);
}

bool LinkBroker::continue_visit(ConveyorId conveyor, LinkId id, Visit& visit, Time now) {
  // It came in the very step in which the link was made of an earlier connection.
  if (is_made(conveyor)) return true;
  if (!visit.is_answered && conveyor == conveyor_ && visit.plan == plan_) {
    const auto order = std::ranges::find(ordered_, id, &LinkOrder::id);
    if (order == ordered_.end()) return false;
    tell(*visit.channel, Accepted{}, descriptors_for(*order));
    visit.is_answered = true;
  }
  if (visit.channel && visit.is_answered) {
    if (!visit.channel->flush()) {
      switchboard_.wake_by(now + 2ms);
      return false;
    }
    std::unique_ptr<Channel> channel = std::move(visit.channel);
    channel->leave_poller();
    if (!channel->socket().is_local()) visit.parts.connection = std::move(channel);
  }
  if (conveyor != conveyor_) return false;
  if (visit.plan != plan_) {
    generation_.ledger.raise_alarm(
        {Reason::misuse,
         concat(
             "ranks ", id.peer, " and ", generation_.self, " made conveyor ", conveyor,
             " with different item sizes or options, such as RELAY_FABRIC or RELAY_MEMORY_BYTES, "
             "or for containers of different kinds, types or sizes. Make the same ones in the "
             "same order in every process")});
    return false;
  }
  finished_.insert_or_assign(id, std::move(visit.parts));
  return true;
}

}  // namespace relay
