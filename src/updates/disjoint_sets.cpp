#include "relay/updates/disjoint_sets.hpp"

#include <functional>
#include <span>
#include <vector>

#include "os/text.hpp"

namespace relay {
namespace {

/// So that the program's own array of words needs no label. Commits record the result.
UpdateOptions with_own_label(UpdateOptions options) {
  constexpr std::uint64_t mark = 0x5e75'0000'0000'0000;
  options.conveyor.label ^= mark;
  return options;
}

}  // namespace

DisjointSets::DisjointSets(Updates& updates, std::uint64_t size, const UpdateOptions& options)
    : updates_(updates),
      drops_(updates, size, with_own_label(options)),
      parents_drops_(updates, drops_, options),
      links_(
          updates, [this](Link link, Rank /*from*/) { follow(link); }, options),
      all_(updates.job(), options.conveyor) {}

/// The upper end takes the lower of two parents, and has those joined.
void DisjointSets::follow(Link link) {
  std::uint64_t& drop = *drops_.local().find(link.upper);
  const Member parent = link.upper - drop;
  drop = link.upper - std::min(parent, link.lower);
  if (parent != link.upper && parent != link.lower) join(parent, link.lower);
}

Status DisjointSets::finish() {
  const Status joined = updates_.finish();
  lowest_.reset();
  if (joined == Status::failed || flatten() == Status::failed) return Status::failed;
  lowest_.emplace(drops_.local()).for_each([](Member member, Member& drop) {
    drop = member - drop;
  });
  return Status::done;
}

/// Each round halves the depth of every tree.
Status DisjointSets::flatten() {
  for (std::optional<int> changes = 1; changes != 0;) {
    drops_.local().for_each(
        [&](Member member, std::uint64_t drop) { parents_drops_.ask(member - drop); });
    // After a collective that failed, this fails too, and Updates::failure() then says why.
    if (updates_.finish() == Status::failed || !changes) return Status::failed;
    const std::vector<std::uint64_t> further = parents_drops_.take_answers();
    const std::span<std::uint64_t> drops = drops_.local().values();
    std::ranges::transform(drops, further, drops.begin(), std::plus{});
    changes = all_.all_reduce(std::ranges::any_of(further, std::identity{}) ? 1 : 0);
  }
  return Status::done;
}

const ArrayPart<DisjointSets::Member>& DisjointSets::local() const {
  if (lowest_) return *lowest_;
  const Job& job = updates_.job();
  throw MisuseError(concat("rank ", job.rank(), " (on ", job.host_of(job.rank()),
                           ") read disjoint sets that are not finished. Call their own finish(), "
                           "and check that it is done"));
}

}  // namespace relay
