// One process's share in filling the containers from a commit's shards.
#pragma once

#include <array>
#include <functional>
#include <map>
#include <optional>
#include <span>
#include <vector>

#include "relay/updates/detail/kept_part.hpp"
#include "state/directory.hpp"
#include "state/exchange.hpp"
#include "state/restore_plan.hpp"

namespace relay::state {

class Dealer {
 public:
  struct Task {
    ShardId shard = 0;
    /// If it is on disk. It may then be among the DealtShards.
    std::optional<Extent> extent = {};
    /// If it has been set aside.
    std::optional<FrozenBytes> bytes = {};
  };

  /// It passes over the containers that are not dealt.
  Dealer(const Job& job, Store& store, std::span<const detail::KeptPart* const> parts,
         std::vector<bool> is_dealt, Stage stage, const RestorePlan::Choice& choice,
         std::span<const Task> tasks);

  /// Empties the containers.
  void make_room(const detail::PartitionMap& owners);
  const FrozenBytes& bytes_of(const Task& task, const std::optional<Directory>& directory);
  /// The epochs in which entries go to their owners. Throws Error in all processes if the
  /// containers are then not what was committed.
  void deal_out(Exchange& exchange, const std::optional<Directory>& directory);
  /// By container: the digests of this process's parts, as far as deal_out() has taken them.
  const std::map<std::size_t, std::uint64_t>& digests() const { return digests_; }
  /// Moves the shards that were dealt out of memory to the Store's DealtShards.
  void keep_dealt();

 private:
  std::size_t container_of(const Task& task) const;
  bool has_receipts_of_attempts(const Task& task) const;
  /// Calls dealt() after each section.
  void deal(const Task& task, const std::optional<Directory>& directory,
            const std::function<void(std::size_t plain_bytes)>& dealt);
  /// An epoch. Returns how many plain bytes this process has dealt.
  std::size_t deal_pieces_at(std::size_t depth, Exchange& exchange,
                             const std::optional<Directory>& directory);
  void check_contents(Exchange& exchange);
  void send_dealt(Exchange& exchange, std::size_t container);
  void deal_receipts(Exchange& exchange, const std::optional<Directory>& directory);

  Rank rank_;
  Store& store_;
  std::span<const detail::KeptPart* const> parts_;
  std::vector<bool> is_dealt_;
  /// By container. Empty for one that is not dealt.
  std::vector<PieceRange> chains_;
  std::map<std::size_t, std::uint64_t> digests_;
  const RestorePlan::Choice& choice_;
  std::span<const Task> tasks_;
  /// By kind of section, and then by owner.
  std::array<std::vector<Bytes>, detail::all_sections.size()> dealt_;
};

}  // namespace relay::state
