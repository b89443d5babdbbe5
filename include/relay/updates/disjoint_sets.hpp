// Disjoint sets of the numbers below a size, spread over the job: a union-find.
//
//   relay::DisjointSets components{updates, vertices};
//   for (const auto [from, to] : edges) components.join(from, to);
//   if (components.finish() == relay::Status::done) components.for_each_local(use);
#pragma once

#include <algorithm>
#include <concepts>
#include <cstdint>
#include <optional>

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
    const Link link{std::max(one, other), std::min(one, other)};
    links_.send(owner(link.upper), link);
  }

  /// As Updates::finish(), and then it runs a few phases in which each member learns its set.
  [[nodiscard]] Status finish();

  Rank owner(Member member) const { return drops_.owner(member); }

  /// For each member that this process owns, the lowest of its set as of the last finish(). Throws
  /// MisuseError unless that was done.
  const ArrayPart<Member>& local() const;

 private:
  struct Link {
    Member upper;
    Member lower;
  };

  void follow(Link link);
  /// Makes every parent a root.
  Status flatten();

  Updates& updates_;
  /// How far below each member its parent is. So a fresh array has only roots.
  Array<std::uint64_t> drops_;
  Gather<ArrayPart<std::uint64_t>> parents_drops_;
  Mailbox<Link> links_;
  Collectives all_;
  /// Apart from the trees, which the next joins may change while the program reads this.
  std::optional<ArrayPart<Member>> lowest_;
};

}  // namespace relay
