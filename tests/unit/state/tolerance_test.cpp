// The table in docs/state.md, as a property of where the real placement and the real repairs put a
// commit's blocks.
#include "state/tolerance.hpp"

#include <gtest/gtest.h>

#include <algorithm>
#include <functional>
#include <map>
#include <random>
#include <set>
#include <string>
#include <utility>

#include "state/commit_places.hpp"
#include "state/repair_plan.hpp"

namespace relay::state {
namespace {

constexpr std::size_t coded_piece = 0;
constexpr std::size_t copied_piece = 1;

using Choice = std::function<bool(int host, int place_on_host)>;

Choice hosts(int first, int count, int step = 1) {
  return [=](int host, int /*place*/) {
    return host >= first && (host - first) % step == 0 && (host - first) / step < count;
  };
}

/// Some blocks, of which so many may be lost. Each is given by the nodes that hold it.
struct Unit {
  std::vector<std::vector<int>> blocks;
  std::size_t spare = 0;

  bool is_lost(const std::vector<char>& is_node_lost) const {
    const auto is_gone = [&](const std::vector<int>& nodes) {
      return std::ranges::all_of(nodes, [&](int node) { return is_node_lost[node] != 0; });
    };
    return std::cmp_greater(std::ranges::count_if(blocks, is_gone), spare);
  }
};

/// What the processes of a job hold of a commit with one large piece and one small one.
class ModelJob {
 public:
  ModelJob(int count, const std::function<int(int)>& size_of) {
    for (int host = 0; host < count; ++host) add_host(host, size_of(host));
    commit();
  }

  int nodes() const { return sites().nodes.back() + 1; }

  void commit(const std::vector<Rank>& leavers = {}) {
    manifest_ = {1, 1, static_cast<Rank>(processes_.size()), 2, 0, {}, {}};
    manifest_.pieces = {{.container = coded_piece}, {.container = copied_piece}};
    for (Rank rank = 0; rank < manifest_.ranks; ++rank) processes_[rank].held = {manifest_, rank};
    const Sites all = sites();
    std::map<ShardId, std::pair<Stripe, std::vector<Rank>>> stripes;
    for (Rank rank = 0; rank < manifest_.ranks; ++rank) {
      const CommitPlaces places = place_commit(all, rank, default_copies, leavers);
      manifest_.nodes = places.nodes;
      for (std::size_t shard = 0; shard < shards_per_part; ++shard) {
        const ShardId large = manifest_.first_shard(rank, coded_piece) + shard;
        give(manifest_.first_shard(rank, copied_piece) + shard, rank,
             places.holders_by_shard[shard]);
        give(large, rank, {});
        if (places.is_leaver) continue;
        const StripeSeat& seat = places.stripes.seats.at(shard);
        const ShardId name = manifest_.first_shard(seat.first_origin, 0) + seat.first_shard;
        auto& [stripe, holders] = stripes[name];
        holders = seat.holders;
        stripe.name = processes_[rank].held.stripe_of[large] = name;
        stripe.rows = holders.size();
        stripe.members.push_back({large, seat.column});
      }
      for (const auto& [origin, shard] : places.adoptions) {
        for (const std::size_t piece : {coded_piece, copied_piece})
          give(manifest_.first_shard(origin, piece) + shard, rank, places.holders_by_shard[shard]);
      }
    }
    for (const auto& [name, placed] : stripes) {
      for (std::uint32_t row = 0; row < placed.first.rows; ++row)
        enter(placed.second[row], {0, placed.first.parity(row), placed.first});
    }
  }

  void lose(const Choice& choice) {
    std::erase_if(processes_, [&](const Process& one) { return choice(one.host, one.place); });
    restore();
  }

  void drain(const Choice& choice, bool at_a_commit) {
    std::vector<Rank> leavers;
    for (Rank rank = 0; rank < std::ssize(processes_); ++rank) {
      if (choice(processes_[rank].host, processes_[rank].place)) leavers.push_back(rank);
    }
    if (at_a_commit) commit(leavers);
    repair(leavers);
    lose(choice);
  }

  void join(int first, int count, int size) {
    for (int host = first; host < first + count; ++host) add_host(host, size);
    std::ranges::stable_sort(processes_, {}, &Process::host);
    restore();
  }

  std::vector<Unit> units() const {
    const std::vector<int> node_of = sites().nodes;
    std::map<BlockId, std::vector<int>> holders;
    std::map<ShardId, Stripe> stripes;
    for (std::size_t rank = 0; rank < processes_.size(); ++rank) {
      for (const auto& [id, bytes] : processes_[rank].held.shards)
        holders[{id}].push_back(node_of[rank]);
      for (const auto& [id, parity] : processes_[rank].held.parities) {
        holders[id].push_back(node_of[rank]);
        stripes.try_emplace(id.shard, parity.stripe);
      }
    }
    std::vector<Unit> units;
    std::set<ShardId> coded;
    for (const auto& [name, stripe] : stripes) {
      Unit& unit = units.emplace_back(Unit{{}, stripe.rows});
      for (const Stripe::Member& member : stripe.members) {
        unit.blocks.push_back(holders[{member.shard}]);
        coded.insert(member.shard);
      }
      for (std::uint32_t row = 0; row < stripe.rows; ++row)
        unit.blocks.push_back(holders[stripe.parity(row)]);
    }
    for (ShardId id = 0; id < manifest_.shard_count(); ++id) {
      if (!coded.contains(id)) units.push_back({{holders[{id}]}});
    }
    return units;
  }

 private:
  struct Process {
    int host = 0;
    int place = 0;
    HeldCommit held;
  };

  void add_host(int host, int size) {
    for (int place = 0; place < size; ++place)
      processes_.push_back({host, place, {manifest_, no_origin}});
  }

  Sites sites() const {
    std::vector<int> nodes{0};
    for (std::size_t rank = 1; rank < processes_.size(); ++rank)
      nodes.push_back(nodes.back() + (processes_[rank].host != processes_[rank - 1].host ? 1 : 0));
    return {nodes, nodes, nodes};
  }

  void give(ShardId id, Rank first, const std::vector<Rank>& others) {
    enter(first, {0, {id}, {no_stripe}});
    for (const Rank holder : others) enter(holder, {0, {id}, {no_stripe}});
  }

  void enter(Rank rank, const RepairOrders::Arrival& arrival) {
    HeldCommit& held = processes_[rank].held;
    if (arrival.block.is_parity()) {
      held.parities.emplace(arrival.block, Parity{arrival.stripe, FrozenBytes{{}}});
      return;
    }
    held.shards.emplace(arrival.block.shard, Bytes{});
    if (arrival.stripe.name != no_stripe) held.stripe_of[arrival.block.shard] = arrival.stripe.name;
  }

  void restore() {
    can_be_repaired(manifest_.nodes, nodes(), default_copies) ? repair() : commit();
  }

  void repair(const std::vector<Rank>& leavers = {}) {
    const auto size = static_cast<Rank>(processes_.size());
    RepairTerms terms{/*restores_redundancy=*/true, default_copies, {}, leavers};
    std::map<Rank, Census> by_planner;
    for (Rank rank = 0; rank < size; ++rank) {
      if (!processes_[rank].held.has_blocks()) terms.ranks_without_blocks.push_back(rank);
      for (const auto& [planner, list] : split_among_planners(processes_[rank].held, size))
        by_planner[planner].count_in(rank, list);
    }
    const FailureDomains domains = choose_domains(sites(), default_copies);
    for (auto& [planner, census] : by_planner) {
      census.find_stripes();
      for (const auto& [rank, orders] : plan_repair(census, terms, domains, planner)) {
        for (const RepairOrders::Arrival& arrival : orders.arrivals) enter(rank, arrival);
        HeldCommit& held = processes_[rank].held;
        for (const BlockId& block : orders.surplus)
          block.is_parity() ? held.parities.erase(block) : held.shards.erase(block.shard);
      }
    }
  }

  Manifest manifest_;
  std::vector<Process> processes_;
};

class ToleranceTest : public testing::Test {
 protected:
  /// The table's column for the most nodes that the job has.
  void expect_the_table(const ModelJob& job) {
    const int nodes = job.nodes();
    const int any = nodes >= 256 ? 5 : nodes >= 32 ? 4 : 2;
    const int in_a_row = nodes >= 1000 ? 160 : nodes >= 256 ? 40 : nodes >= 32 ? 6 : 2;
    const std::vector<Unit> units = job.units();
    int taken_by_any = 0;
    int taken_by_a_row = 0;
    std::vector<char> is_lost(nodes);
    for (const Unit& unit : units) {
      std::vector<int> holders;
      for (const auto& block : unit.blocks)
        holders.insert(holders.end(), block.begin(), block.end());
      const auto takes = [&](int count, const auto& node_at) {
        std::ranges::fill(is_lost, 0);
        for (int index = 0; index < count; ++index) is_lost[node_at(index)] = 1;
        return unit.is_lost(is_lost) ? 1 : 0;
      };
      for (const int first : std::vector{holders}) {
        std::ranges::shuffle(holders, random_);
        taken_by_any += takes(any, [&](int index) { return holders.at(index % holders.size()); });
        taken_by_a_row += takes(in_a_row, [&](int index) { return (first + index) % nodes; });
      }
      taken_by_any += holders.empty() ? 1 : 0;
    }
    EXPECT_EQ(taken_by_any, 0) << nodes << " nodes";
    EXPECT_EQ(taken_by_a_row, 0) << nodes << " nodes";
    if (nodes >= 256) {
      EXPECT_LE(share_of_fatal_draws(units, nodes, 10, 100), nodes >= 1000 ? 0 : 0.04);
    }
  }

  double share_of_fatal_draws(const std::vector<Unit>& units, int nodes, int losses, int draws) {
    std::vector<char> is_lost(nodes);
    std::fill_n(is_lost.begin(), losses, 1);
    int fatal = 0;
    for (int draw = 0; draw < draws; ++draw) {
      std::ranges::shuffle(is_lost, random_);
      if (std::ranges::any_of(units, [&](const Unit& one) { return one.is_lost(is_lost); }))
        ++fatal;
    }
    return static_cast<double>(fatal) / draws;
  }

  std::mt19937 random_{1};  // NOLINT(cert-msc32-c,cert-msc51-cpp)
};

TEST_F(ToleranceTest, HoldsForRaggedNodes) {
  const std::vector<std::function<int(int)>> shapes{
      [](int /*host*/) { return 2; }, [](int host) { return host == 20 ? 1 : 2; },
      [](int host) { return host % 3 == 0 ? 2 : 1; }, [](int host) { return host < 9 ? 3 : 1; },
      [](int host) { return host == 5 || host == 6 || host == 8 ? 6 : 1; }};
  for (std::size_t shape = 0; shape < shapes.size(); ++shape) {
    SCOPED_TRACE(shape);
    for (const int nodes : {32, 33, 53, 256}) expect_the_table(ModelJob{nodes, shapes[shape]});
  }
  expect_the_table(ModelJob{16, shapes[1]});
}

TEST_F(ToleranceTest, HoldsAfterEachStepOfAHistory) {
  for (const auto& [nodes, rack] : {std::pair{32, 6}, {256, 40}}) {
    ModelJob job{nodes + rack, [](int host) { return host % 4 == 0 ? 2 : 1; }};
    const std::vector<std::function<void()>> steps{
        [&] { job.lose([](int host, int place) { return host == 20 && place == 1; }); },
        [&, count = rack] { job.lose(hosts(3, count)); },
        [&, count = rack] { job.join(3, count, 1); },
        [&] { job.lose(hosts(1, 4, 2)); },
        [&] { job.drain(hosts(24, 2), /*at_a_commit=*/true); },
        [&, first = 2 * nodes, count = rack] { job.join(first, count, 1); },
        [&, count = rack] { job.drain(hosts(10, count, 2), /*at_a_commit=*/false); }};
    for (std::size_t step = 0; step < steps.size(); ++step) {
      SCOPED_TRACE(step);
      steps[step]();
      EXPECT_GE(job.nodes(), nodes);
      expect_the_table(job);
    }
  }
}

TEST_F(ToleranceTest, HoldsForAJobThatHasGrownOrShrunk) {
  for (const auto& [before, after] :
       {std::pair{29, 32}, {239, 256}, {32, 40}, {42, 32}, {80, 32}, {256, 320}}) {
    SCOPED_TRACE(before);
    ModelJob job{before, [](int /*host*/) { return 1; }};
    if (after > before) job.join(before, after - before, 1);
    if (after < before) job.drain(hosts(2, before - after), /*at_a_commit=*/true);
    expect_the_table(job);
  }
}

TEST_F(ToleranceTest, HoldsForAThousandNodesThatHaveLostARack) {
  ModelJob job{1040, [](int /*host*/) { return 1; }};
  job.lose(hosts(100, 40));
  expect_the_table(job);
}

TEST_F(ToleranceTest, TwentyNodesOf256SeldomTakeACommit) {
  const ModelJob job{256, [](int /*host*/) { return 1; }};
  const double share = share_of_fatal_draws(job.units(), 256, 20, 1000);
  RecordProperty("share", std::to_string(share));
  EXPECT_LT(share, 0.09);
}

}  // namespace
}  // namespace relay::state
