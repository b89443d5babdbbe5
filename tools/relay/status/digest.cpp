#include "status/digest.hpp"

#include <algorithm>
#include <cmath>
#include <map>
#include <set>

#include "membership/slow_hosts.hpp"
#include "quantities.hpp"
#include "stats/pace_reading.hpp"
#include "status/progress.hpp"

namespace relay::tool {
namespace {

using namespace insight;

/// A process that has not called advance() for this long is busy with something else.
constexpr Microseconds long_absence = 500'000;
/// A queue that is full for this much of the time, to a process that pulls nothing, is stuck.
constexpr double stuck_share = 0.5;

/// A rank that answered, in the survey's generation.
struct Witness {
  Rank rank = 0;
  const Reading& before;
  const Reading& after;

  double seconds() const { return in_seconds(after.age - before.age); }
  double rate(std::uint64_t Counts::*count) const {
    return ratio(static_cast<double>(after.counts.*count - before.counts.*count), seconds());
  }
  bool is_away() const { return after.away >= long_absence; }
};

struct FullQueue {
  ConveyorId conveyor = 0;
  Rank from = 0;
  Queue queue;
  double share = 0;
};

/// Where the ranks stand on one conveyor, against the furthest epoch that any has begun.
struct Progress {
  Epoch epoch = 0;
  std::map<Phase, std::set<Rank>> ranks_in;
  /// They have not begun that epoch, or not made the conveyor.
  std::set<Rank> behind;

  std::size_t count(Phase phase) const {
    return ranks_in.contains(phase) ? ranks_in.at(phase).size() : 0;
  }
  bool is_running() const {
    return count(Phase::connecting) + count(Phase::open) + count(Phase::closed) > 0;
  }
};

const ConveyorReading* find_conveyor(const Reading& reading, ConveyorId id) {
  const auto found = std::ranges::find(reading.conveyors, id, &ConveyorReading::id);
  return found == reading.conveyors.end() ? nullptr : &*found;
}

Microseconds full_before(const Witness& witness, ConveyorId id, const Queue& queue) {
  const ConveyorReading* const conveyor = find_conveyor(witness.before, id);
  if (conveyor == nullptr || witness.before.generation != witness.after.generation) return 0;
  const auto found = std::ranges::find_if(conveyor->queues, [&](const Queue& earlier) {
    return earlier.hop == queue.hop && earlier.peer == queue.peer;
  });
  return found == conveyor->queues.end() ? 0 : found->full;
}

class Digest {
 public:
  explicit Digest(const Survey& survey) : roster_(survey.roster) {
    for (Rank rank = 0; rank < roster_.size(); ++rank) sort_in(rank, survey.observations[rank]);
    for (const Witness& witness : witnesses_) find_full_queues(witness);
    // Of equally full queues, the one nearest the target is the cause of the rest.
    std::ranges::stable_sort(queues_, std::greater{}, [](const FullQueue& full) {
      return std::pair{std::lround(100 * full.share), full.queue.hop};
    });
    find_progress();
  }

  Json to_json(std::size_t top) const {
    Microseconds age = 0;
    for (const Witness& witness : witnesses_) age = std::max(age, witness.after.age);
    std::vector<Rank> launch_ranks;
    for (const Member& member : roster_.members) launch_ranks.push_back(member.launch_rank);
    return {{"state", state()},
            {"generation", roster_.generation},
            {"processes", roster_.size()},
            {"nodes", roster_.shape().node_count()},
            {"age_s", in_seconds(age)},
            {"answered", witnesses_.size()},
            {"not_answering", groups(absentees_)},
            {"failure", failure()},
            {"progress", progress_of_state()},
            {"fullest_process", fullest_process()},
            {"pushed", total(&Counts::pushed)},
            {"delivered", total(&Counts::delivered)},
            {"pushed_per_s", total_rate(&Counts::pushed)},
            {"delivered_per_s", total_rate(&Counts::delivered)},
            {"wire_bytes_per_s", total_rate(&Counts::wire_bytes)},
            {"conveyors", conveyors()},
            {"waiting_for", groups(awaited())},
            {"fullest_queues", fullest_queues(top)},
            {"hottest_targets", hottest_targets(top)},
            {"slow_hosts", slow_hosts()},
            {"detours", detours()},
            {"join_at", join_addresses(top)},
            {"launch_ranks", roster_.generation > 0 ? Json(launch_ranks) : Json{}}};
  }

 private:
  using RanksByReason = std::map<std::string, std::set<Rank>>;

  void sort_in(Rank rank, const Observation& seen) {
    if (seen.response == Response::gone) {
      absentees_["gone"].insert(rank);
    } else if (seen.response == Response::silent) {
      absentees_["paused"].insert(rank);
    } else if (seen.response == Response::unreachable) {
      absentees_["unreachable"].insert(rank);
    } else if (seen.after.generation != roster_.generation) {
      absentees_["regrouping"].insert(rank);
    } else {
      witnesses_.push_back({rank, seen.before, seen.after});
      if (seen.after.failure && failure_ == nullptr) failure_ = &*seen.after.failure;
    }
  }

  void find_full_queues(const Witness& witness) {
    for (const ConveyorReading& conveyor : witness.after.conveyors) {
      for (const Queue& queue : conveyor.queues) {
        const Microseconds full = queue.full - full_before(witness, conveyor.id, queue);
        if (full == 0 || queue.peer < 0 || queue.peer >= roster_.size()) continue;
        const double share = std::min(1.0, ratio(in_seconds(full), witness.seconds()));
        queues_.push_back({conveyor.id, witness.rank, queue, share});
      }
    }
  }

  void find_progress() {
    for (const Witness& witness : witnesses_) {
      for (const ConveyorReading& conveyor : witness.after.conveyors) {
        Epoch& furthest = progress_[conveyor.id].epoch;
        furthest = std::max(furthest, conveyor.epoch);
      }
    }
    for (auto& [id, progress] : progress_) {
      for (const Witness& witness : witnesses_) {
        const ConveyorReading* const conveyor = find_conveyor(witness.after, id);
        const bool is_level = conveyor != nullptr && conveyor->epoch == progress.epoch;
        (is_level ? progress.ranks_in[conveyor->phase] : progress.behind).insert(witness.rank);
      }
    }
  }

  bool is_running() const {
    return std::ranges::any_of(progress_,
                               [](const auto& entry) { return entry.second.is_running(); });
  }

  const char* state() const {
    if (failure_ != nullptr) return "failed";
    if (absentees_.contains("regrouping")) return "regrouping";
    if (!is_running()) return "between epochs";
    const bool is_moving = total_rate(&Counts::pushed) + total_rate(&Counts::delivered) > 0;
    return is_moving || std::ranges::any_of(witnesses_, has_moved_on) ? "running" : "stalled";
  }

  /// Whether it has made a conveyor or begun an epoch between its readings.
  static bool has_moved_on(const Witness& witness) {
    return std::ranges::any_of(witness.after.conveyors, [&](const ConveyorReading& conveyor) {
      const ConveyorReading* const earlier = find_conveyor(witness.before, conveyor.id);
      return earlier == nullptr || earlier->epoch != conveyor.epoch;
    });
  }

  bool is_lost(Rank rank) const {
    return failure_ != nullptr &&
           std::ranges::count(failure_->lost, roster_.members[rank].launch_rank) > 0;
  }

  /// Only causes are named. A rank that is merely stuck behind one of them is not.
  RanksByReason awaited() const {
    RanksByReason awaited;
    if (!is_running() && failure_ == nullptr) return awaited;
    for (const auto& [reason, ranks] : absentees_) {
      for (const Rank rank : ranks) {
        if (reason != "gone" && !is_lost(rank)) awaited[reason].insert(rank);
      }
    }
    for (const Witness& witness : witnesses_) {
      if (witness.is_away() && !is_lost(witness.rank)) awaited["busy"].insert(witness.rank);
    }
    if (failure_ != nullptr) return awaited;
    // The others would have been told by now, unless a launcher or an agent is paused.
    if (awaited.empty() && absentees_.contains("gone") && std::string_view{state()} == "stalled")
      awaited["gone untold"] = absentees_.at("gone");
    if (awaited.empty()) find_those_not_pulling(awaited);
    if (awaited.empty()) find_stragglers(awaited);
    return awaited;
  }

  void find_those_not_pulling(RanksByReason& awaited) const {
    // The queues of earlier hops are full only because those of the last are.
    std::map<ConveyorId, int> last_stuck_hop;
    std::set<Rank> idle;
    for (const Witness& witness : witnesses_) {
      if (witness.rate(&Counts::delivered) == 0) idle.insert(witness.rank);
    }
    for (const FullQueue& full : queues_) {
      int& hop = last_stuck_hop[full.conveyor];
      if (full.share >= stuck_share) hop = std::max(hop, full.queue.hop);
    }
    for (const FullQueue& full : queues_) {
      if (full.share >= stuck_share && full.queue.hop == last_stuck_hop[full.conveyor] &&
          idle.contains(full.queue.peer)) {
        awaited["not pulling"].insert(full.queue.peer);
      }
    }
  }

  void find_stragglers(RanksByReason& awaited) const {
    // Readings are not simultaneous, so in a job of short epochs somebody always looks late.
    if (std::ranges::any_of(witnesses_, has_moved_on)) return;
    for (const auto& [id, progress] : progress_) {
      if (!progress.is_running()) continue;
      for (const Rank rank : progress.behind) awaited["not begun"].insert(rank);
      if (progress.count(Phase::closed) == 0 || progress.count(Phase::open) == 0) continue;
      for (const Rank rank : progress.ranks_in.at(Phase::open)) awaited["not closed"].insert(rank);
    }
  }

  Json group(const std::set<Rank>& ranks) const {
    std::set<std::string> hosts;
    for (const Rank rank : ranks) hosts.insert(roster_.members[rank].host);
    return {{"ranks", ranks}, {"hosts", hosts}};
  }

  Json groups(const RanksByReason& ranks_by_reason) const {
    Json list = Json::array();
    for (const auto& [reason, ranks] : ranks_by_reason) {
      list.push_back(group(ranks));
      list.back()["reason"] = reason;
    }
    return list;
  }

  Json failure() const {
    if (failure_ == nullptr) return {};
    std::vector<Rank> lost;
    for (Rank rank = 0; rank < roster_.size(); ++rank) {
      if (is_lost(rank)) lost.push_back(rank);
    }
    return {{"message", failure_->message}, {"lost", lost}};
  }

  std::uint64_t total(std::uint64_t Counts::*count) const {
    std::uint64_t sum = 0;
    for (const Witness& witness : witnesses_) sum += witness.after.counts.*count;
    return sum;
  }

  double total_rate(std::uint64_t Counts::*count) const {
    double sum = 0;
    for (const Witness& witness : witnesses_) sum += witness.rate(count);
    return sum;
  }

  Json conveyors() const {
    Json list = Json::array();
    for (const auto& [id, progress] : progress_) {
      list.push_back({{"conveyor", id},
                      {"epoch", progress.epoch},
                      {"ranks",
                       {{"connecting", progress.count(Phase::connecting)},
                        {"unused", progress.count(Phase::unused)},
                        {"open", progress.count(Phase::open)},
                        {"closed", progress.count(Phase::closed)},
                        {"done", progress.count(Phase::done)},
                        {"failed", progress.count(Phase::failed)},
                        {"elsewhere", progress.behind.size()}}}});
    }
    return list;
  }

  Json fullest_queues(std::size_t top) const {
    Json list = Json::array();
    for (const FullQueue& full : std::span{queues_}.first(std::min(top, queues_.size()))) {
      list.push_back({{"conveyor", full.conveyor},
                      {"hop", full.queue.hop},
                      {"from", full.from},
                      {"to", full.queue.peer},
                      {"to_host", roster_.members[full.queue.peer].host},
                      {"share_of_time_full", full.share}});
    }
    return list;
  }

  /// Those of launchers whose processes have answered.
  Json join_addresses(std::size_t top) const {
    Json list = Json::array();
    if (roster_.first_added_rank == Roster{}.first_added_rank) return list;
    std::set<AgentId> alive;
    for (const Witness& witness : witnesses_) alive.insert(roster_.members[witness.rank].agent);
    for (const AgentAddress& agent : roster_.agents) {
      const auto address = os::Address::parse(agent.ip, agent.port);
      if (address && alive.contains(agent.id) && list.size() < top)
        list.push_back(address->to_string());
    }
    return list;
  }

  Json progress_of_state() const {
    std::vector<const Reading*> readings(witnesses_.size());
    std::ranges::transform(witnesses_, readings.begin(),
                           [](const Witness& one) { return &one.after; });
    return sum_up_progress(readings);
  }

  Json fullest_process() const {
    const auto fullest = std::ranges::max_element(
        witnesses_, {}, [](const Witness& one) { return one.after.resident_bytes; });
    if (fullest == witnesses_.end()) return {};
    return {{"rank", fullest->rank},
            {"host", roster_.members[fullest->rank].host},
            {"resident_bytes", fullest->after.resident_bytes}};
  }

  Json slow_hosts() const {
    std::map<AgentId, Pace> paces;
    for (const Witness& witness : witnesses_)
      paces[roster_.members[witness.rank].agent].add(
          pace_between(witness.before, witness.after, roster_, witness.rank));
    Json list = Json::array();
    if (failure_ != nullptr || !absentees_.empty()) return list;
    for (const SlowHost& slow : find_slow_hosts(paces)) {
      std::set<Rank> ranks;
      for (Rank rank = 0; rank < roster_.size(); ++rank) {
        if (roster_.members[rank].agent == slow.agent) ranks.insert(rank);
      }
      list.push_back(group(ranks));
      list.back()["cause"] = slow.cause == SlowHost::Cause::link ? "link" : "processor";
      list.back()["evidence"] = slow.evidence;
    }
    return list;
  }

  /// Each pair of hosts is given once, under the one that has more such paths.
  Json detours() const {
    std::map<AgentId, std::set<AgentId>> paths;
    std::map<AgentId, std::string> names;
    for (const Witness& witness : witnesses_) {
      const Member& own = roster_.members[witness.rank];
      for (const Rank rank : witness.after.detours) {
        if (rank < 0 || rank >= roster_.size()) continue;
        const Member& peer = roster_.members[rank];
        paths[own.agent].insert(peer.agent);
        paths[peer.agent].insert(own.agent);
        names.insert({{own.agent, own.host}, {peer.agent, peer.host}});
      }
    }
    Json list = Json::array();
    while (!paths.empty()) {
      const auto worst = paths.extract(std::ranges::max_element(
          paths, {}, [](const auto& entry) { return entry.second.size(); }));
      std::multiset<std::string> others;
      for (const AgentId other : worst.mapped()) {
        others.insert(names.at(other));
        if (const auto entry = paths.find(other); entry != paths.end())
          entry->second.erase(worst.key());
      }
      if (!others.empty()) list.push_back({{"host", names.at(worst.key())}, {"to_hosts", others}});
    }
    return list;
  }

  Json hottest_targets(std::size_t top) const {
    std::multimap<double, Rank, std::greater<>> ranks_by_rate;
    for (const Witness& witness : witnesses_) {
      ranks_by_rate.emplace(witness.rate(&Counts::delivered), witness.rank);
    }
    const double all = total_rate(&Counts::delivered);
    Json list = Json::array();
    for (const auto& [rate, rank] : ranks_by_rate) {
      if (rate == 0 || list.size() == top) break;
      list.push_back({{"rank", rank},
                      {"host", roster_.members[rank].host},
                      {"delivered_per_s", rate},
                      {"share", rate / all}});
    }
    return list;
  }

  const Roster& roster_;
  std::vector<Witness> witnesses_;
  RanksByReason absentees_;
  const Incident* failure_ = nullptr;
  /// The fullest first.
  std::vector<FullQueue> queues_;
  std::map<ConveyorId, Progress> progress_;
};

}  // namespace

Json digest(const Survey& survey, std::size_t top) {
  return Digest{survey}.to_json(top);
}

}  // namespace relay::tool
