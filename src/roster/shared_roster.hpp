// A roster as a process reads it. What there is for each rank lies in one flat image, which an
// agent makes once and all its processes map. A process has its own copy only of what there is for
// each node. See journal/301-one-roster-a-node.md.
#pragma once

#include <algorithm>
#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <tuple>
#include <vector>

#include "os/descriptor.hpp"
#include "roster/roster.hpp"

namespace relay {

/// The members of a SharedRoster, by rank.
class MemberTable {
 public:
  Member operator[](Rank rank) const;
  const std::string& host_of(Rank rank) const { return site_of(rank).host; }
  AgentId agent_of(Rank rank) const { return site_of(rank).agent; }
  std::uint64_t kernel_key_of(Rank rank) const { return site_of(rank).kernel_key; }
  Rank launch_rank_of(Rank rank) const { return rows_[rank].launch_rank; }
  bool has_several_addresses() const {
    return std::ranges::any_of(sites_, [&](const Site& site) { return site.ip != sites_[0].ip; });
  }

 private:
  friend class SharedRoster;

  /// What the processes at one address of one node have in common.
  struct Site {
    std::uint64_t node_key = 0;
    std::string host;
    std::string ip;
    AgentId agent = 0;
    std::uint64_t kernel_key = 0;

    static auto fields(auto& self) {
      return std::tie(self.node_key, self.host, self.ip, self.agent, self.kernel_key);
    }
    bool operator<(const Site& other) const;
  };

  struct Row {
    std::uint64_t incarnation = 0;
    Rank launch_rank = 0;
    std::uint32_t site = 0;
    std::uint32_t node = 0;
    std::uint32_t port = 0;
  };

  const Site& site_of(Rank rank) const { return sites_[rows_[rank].site]; }

  std::vector<Site> sites_;
  std::span<const Row> rows_;
};

/// It has the ranks that programs see, as Roster::shown() has. Its names mean what Roster's do.
class SharedRoster {
 public:
  static constexpr std::size_t image_bytes_per_rank = sizeof(MemberTable::Row) + 2 * sizeof(Rank);

  static std::vector<std::byte> image_of(const Roster& roster);
  /// Shared memory that holds the image. Throws Error if there is none to be had.
  static os::Descriptor share(const Roster& roster);
  /// Nothing unless that memory holds a well-formed image.
  static std::optional<SharedRoster> map(const os::Descriptor& memory);
  /// With an image of its own.
  explicit SharedRoster(const Roster& roster);

  int size() const { return static_cast<int>(previous_ranks.size()); }
  Shape shape() const;
  Rank rank_of(std::uint64_t incarnation) const;
  RankSet ranks_of(AgentId agent) const;
  /// Empty unless the generation is an interim.
  RankSet interim_seats() const { return heading_.interim ? heading_.interim->seats : RankSet{}; }
  RankSet shown_ranks(const RankSet& ranks) const { return heading_.shown_ranks(ranks); }
  std::optional<std::uint32_t> pause_limit_ms() const { return heading_.pause_limit_ms; }
  std::span<const AgentAddress> agents() const { return heading_.agents; }
  const Probation& probation() const { return heading_.probation; }
  /// A private copy of all of it, which takes about 100 bytes for each rank.
  Roster to_roster() const;

  std::uint64_t id = 0;
  int generation = 0;
  int launch_size = 0;
  int fruitless_regroups = 0;
  bool begins_with_hand_over = false;
  bool has_only_leavers = false;
  bool begins_with_catch_up = false;
  bool lacks_quorum = false;
  MemberTable members;
  std::span<const Rank> previous_ranks;

 private:
  struct Trailer;

  SharedRoster() = default;
  /// Returns whether the image is well formed.
  bool read(std::span<const std::byte> image);

  /// Owns the image.
  std::shared_ptr<const void> memory_;
  /// The roster without its members.
  Roster heading_;
  std::span<const Rank> by_incarnation_;
};

}  // namespace relay
