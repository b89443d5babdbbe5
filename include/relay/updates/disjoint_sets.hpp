// Disjoint sets of the numbers below a size, spread over the job: a union-find.
//
//   relay::DisjointSets components{updates, vertices};
//   for (const auto [from, to] : edges) components.join(from, to);
//   if (components.finish() == relay::Status::done) components.local().for_each(use);
#pragma once

#include <algorithm>
#include <concepts>
#include <cstdint>
#include <optional>
#include <vector>

#include "relay/collectives/collectives.hpp"
#include "relay/updates/array.hpp"
#include "relay/updates/gather.hpp"
#include "relay/updates/mailbox.hpp"

namespace relay {

/// A container of its Updates, like an Array. Each number starts in a set of its own, and a set is
/// known by its lowest member.
class DisjointSets {
 public:
  using Member = std::uint64_t;

  /// The options apply to each of five conveyors.
  DisjointSets(Updates& updates, std::uint64_t size, const UpdateOptions& options = {});

  /// An update, which a handler may make too. Throws MisuseError for a number beyond the size.
  void join(Member one, Member other) {
    const Member upper = std::max(one, other);
    links_.send(
        owner(upper),
        {.upper = upper, .steps = 0, .lower = std::min(one, other), .laps = 0, .kind = joins});
  }

  /// As Updates::finish(), and then it runs a few phases in which each member learns its set.
  [[nodiscard]] Status finish();

  Rank owner(Member member) const { return drops_.owner(member); }

  /// For each member that this process owns, the lowest of its set as of the last finish(). Throws
  /// MisuseError unless that was done.
  const ArrayPart<Member>& local() const;

 private:
  /// The start of round 0 stands for a turn of resume_walks().
  enum Kind : std::uint8_t { joins, starts_round, asks_for_parent, gives_parent };

  /// No array that fits in memory has more members than these fields can number.
  struct Link {
    Member upper : 48;
    /// How far a join has walked, in whole laps and in steps beyond those.
    Member steps : 16;
    Member lower : 48;
    Member laps : 14;
    Member kind : 2;
  };

  void handle(Link link);
  void follow(Link link);
  void count_step(Link& link);
  void want_round(std::uint64_t round);
  void continue_round();
  bool is_in_round() const { return rounds_done_ < rounds_wanted_; }
  void resume_walks();
  void give_parent(Link ask);
  void take_grandparent(Link answer);
  /// Makes every parent a root.
  Status flatten();

  Updates& updates_;
  /// How far below each member its parent is. So a fresh array has only roots.
  Array<std::uint64_t> drops_;
  Gather<ArrayPart<std::uint64_t>> parents_drops_;
  Mailbox<Link> links_;
  Collectives all_;

  // Rounds in which every member takes its grandparent, while the joins go on.
  std::uint64_t most_asks_;
  std::uint64_t lap_steps_;
  std::uint64_t long_steps_ = 0;
  std::uint64_t rounds_wanted_ = 0;
  std::uint64_t rounds_done_ = 0;
  std::uint64_t next_to_ask_ = 0;
  std::uint64_t open_asks_ = 0;
  /// Its children need not ask in this round, which spares the owner of a large set's root.
  std::optional<Member> known_root_;
  /// Long walks wait here during a round, whose asks would otherwise queue behind them all.
  std::vector<Link> resting_walks_;
  bool is_resuming_ = false;

  /// Apart from the trees, which the next joins may change while the program reads this.
  std::optional<ArrayPart<Member>> lowest_;
};

}  // namespace relay
