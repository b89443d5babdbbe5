// Finds what has changed in this process's parts, and agrees with all others on the pieces that a
// commit keeps and adds.
#pragma once

#include <cstddef>
#include <map>
#include <span>
#include <utility>
#include <vector>

#include "relay/updates/detail/kept_part.hpp"
#include "state/exchange.hpp"
#include "state/store.hpp"

namespace relay::state {

using Parts = std::span<const detail::KeptPart* const>;

/// One that the commit adds.
struct NewPiece {
  /// Among the manifest's.
  std::size_t piece = 0;
  /// In the whole job: what all of its container would take.
  std::uint64_t plain_bytes_of_container = 0;
  /// This process's shards, unless the piece is whole.
  std::vector<Bytes> changes;
};

/// One of an earlier job or generation, cut for this one: see restored_shards.hpp.
struct CarriedPiece {
  Piece piece;
  std::vector<Bytes> shards;
};

/// How a commit is to treat a container.
struct Handling {
  /// The commit has these first.
  std::vector<CarriedPiece> carried = {};
  /// Unless any are carried, it has those of the phase's start. What it adds is of slices.
  bool keeps_start = false;
  bool saves_part = true;
  /// A restore leaves it as the program has made it, so even its emptiness needs a piece.
  bool is_new_in_phase = false;
};

Fingerprint fingerprint_of(const detail::KeptPart& part);

class PieceMaker {
 public:
  /// An epoch. It lists the commit's pieces in its manifest, and gives it all that this process
  /// holds of those that it shares with `last`. That is null in all processes, or in all the commit
  /// that this has made last. The same epoch turns `riders` into their sums over the job.
  std::vector<NewPiece> agree(Exchange& exchange, HeldCommit& commit, Parts parts,
                              const HeldCommit* last, std::span<std::uint64_t> riders);
  /// By container, for the next agree(). Any other is just saved.
  void handle(std::map<std::size_t, Handling> handlings) { handlings_ = std::move(handlings); }
  /// All processes know that all parts are empty, so the next agree() takes no epoch, and gives all
  /// `riders` of 0.
  void expect_no_entries() { is_known_to_be_empty_ = true; }
  /// The last commit's chain was not cut from that container's parts.
  void disown_chain(std::size_t container);
  bool is_chain_disowned(std::size_t container) const {
    return container < notes_.size() && notes_[container].is_chain_disowned;
  }
  /// Call it when all of that commit has been packed.
  void seal(Parts parts);

  /// Whether the part holds just what the last commit has of it. It involves no other process.
  bool is_as_in(const HeldCommit& last, std::size_t container, const detail::KeptPart& part);

 private:
  struct Findings;
  class Draft;

  /// What is known of a part beside its chain.
  struct Notes {
    std::uint64_t seal = 0;
    /// Of all time, as of the last commit.
    std::uint64_t updates_sent = 0;
    /// What led to the last piece, unless that is whole or has replaced others.
    Activity activity;
    bool may_have_hints = false;
    bool is_chain_disowned = false;
    std::vector<detail::SectionHints> hints;
  };

  Findings look_at(const detail::KeptPart& part, std::size_t container, const HeldCommit* last);
  void add_part(Draft& draft, std::size_t container, Findings found, const Survey& job);
  detail::Chain chain_for(const detail::KeptPart& part, std::size_t container,
                          std::span<const std::string_view> shards);

  /// By container.
  std::vector<Notes> notes_;
  std::map<std::size_t, Handling> handlings_;
  bool is_known_to_be_empty_ = false;
};

}  // namespace relay::state
