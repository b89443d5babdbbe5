// The evidence about who is lost, and the pure rules that draw conclusions from it. A view only
// grows, or trades a complaint for one that sorts before it, so processes that gossip come to equal
// views.
#pragma once

#include <compare>
#include <tuple>
#include <vector>

#include "membership/rank_set.hpp"
#include "membership/roster.hpp"
#include "route/shape.hpp"

namespace relay {

/// A few accusers are enough to tell a dead node from a dead link, and more would swell the gossip.
inline constexpr int enough_accusers = 3;

/// One node's kernel has not answered another for the timeout. That does not say which of the two
/// is at fault, so it condemns neither until the roll call has shown who else can be reached.
struct Complaint {
  int accuser = 0;
  int accused = 0;

  auto operator<=>(const Complaint&) const = default;
  static auto fields(auto& self) { return std::tie(self.accuser, self.accused); }
};

struct View {
  /// Their exit was witnessed, so they can't be carrying on as another side.
  RankSet exited;
  /// Certainly no use to this side, but perhaps alive, or of use to another side before they ended.
  RankSet gone;
  /// Their hosts refuse calls to them, or a firewall does. So they are a loss, but they still
  /// count towards a quorum. See witness.hpp.
  RankSet refused;
  /// Refusers that may well be alive. Until each has exited, refusals count as mere silence.
  RankSet disputed;
  /// Sorted. Of the open ones against a node, merging keeps only the first few: in a split every
  /// node accuses every other at once, before any has heard that there are enough.
  std::vector<Complaint> complaints;
  /// Named lost, for good. Nothing more is accepted from them.
  RankSet lost;
  /// Replacements and spares that wait to be admitted, sorted by incarnation.
  std::vector<Member> applicants;
  /// A call was refused for a process that then proved alive, so no refusal shows anything.
  bool is_firewall_sighted = false;

  // These return whether the view changed.
  bool merge(const View& other, const Shape& shape);
  bool add(const Complaint& complaint);
  bool add(const Member& applicant);
  bool add_sighting();

  bool are_refusals_believed() const { return !is_firewall_sighted && exited.includes(disputed); }
  /// No use to this side, whatever the roll call shows.
  RankSet condemned() const;
  /// The lost against whom there is nothing but a complaint.
  RankSet named_for_silence() const;
  /// Whether it condemns anyone not yet lost for a refusal alone.
  bool rests_on_refusals() const { return condemned() != (exited | gone | lost); }
  bool is_well_formed(const Shape& shape) const;

  bool operator==(const View&) const = default;
  static auto fields(auto& self) {
    return std::tie(self.exited, self.gone, self.refused, self.disputed, self.complaints, self.lost,
                    self.applicants, self.is_firewall_sighted);
  }
};

RankSet whole_node(const Shape& shape, int node);

/// Those whose two nodes both still have a process that is not lost.
std::vector<Complaint> open_complaints(const View& view, const Shape& shape);

bool has_enough_accusers(const View& view, const Shape& shape, int node);

/// The ranks that a roll call need not wait for: there is evidence against them.
RankSet written_off(const View& view, const Shape& shape);

/// Who is lost, once everyone is either written off or `present`. An accused node that nobody can
/// reach is lost. Where both ends of a complaint are present, it is the link that is dead, and
/// blame.hpp chooses an end.
RankSet name_the_lost(const View& view, const Shape& shape, const RankSet& present);

/// Whether those not lost may carry on as the job. No two sides of one generation can both.
/// Members that are not known to have entered it may have regrouped without it, so its newcomers
/// could tip the scale twice: a side then needs a quorum without them as well. It needs one with
/// them in any case, because the other side may know that all have entered.
bool has_quorum(const View& view, const Roster& roster, bool have_all_entered);

/// The next generation: the survivors, and the applicants that there is room for.
Roster successor_of(const Roster& roster, const View& view);

/// A generation in few bytes, for those who have the roster of the one before.
struct Succession {
  RankSet lost;
  std::vector<Member> newcomers;

  static auto fields(auto& self) { return std::tie(self.lost, self.newcomers); }
};

Succession succession_between(const Roster& roster, const Roster& next);
Roster roster_after(const Roster& roster, const Succession& succession);
/// The ranks whose processes are not in a later generation.
RankSet left_behind(const Roster& roster, const Roster& later);

}  // namespace relay
