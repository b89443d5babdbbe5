// A container in a commit is a chain of pieces: one with all its entries, and then some with what
// has changed. These rules keep a chain short and small. They do no I/O, and every process gets the
// same answers from them. See journal/1880-a-commit-is-a-chain.md.
#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>

namespace relay::state {

/// A restore takes an epoch for each, and plans for each as for a container.
constexpr std::size_t most_pieces_in_chain = 6;

/// Of a part, or summed over the job, when it does not depend on who owns which keys.
struct Fingerprint {
  std::uint64_t entries = 0;
  /// 0 if a copy of the same values might have another.
  std::uint64_t digest = 0;

  bool matches(const Fingerprint& other) const {
    return entries == other.entries && (digest == other.digest || digest == 0 || other.digest == 0);
  }
};

/// What one commit has added for one container. Its shards are never changed.
struct Piece {
  std::uint64_t container = 0;
  /// Its place in the chain.
  std::uint64_t depth = 0;
  /// Of the commit that added it.
  std::uint64_t serial = 0;
  /// In the whole job.
  std::uint64_t plain_bytes = 0;
  /// Of the container, as the chain has it up to here. An older file has all zeros.
  Fingerprint contents = {};
  /// Its place among the pieces of the commit that added it. It is not written to disk.
  std::uint32_t first_place = 0;
  /// It is of the slices of a phase that has not ended. Such pieces follow the container's others,
  /// and go on with their chain or begin a new one.
  std::uint32_t is_of_slices = 0;
};

/// Some of a commit's pieces, which follow each other.
struct PieceRange {
  std::size_t first = 0;
  std::size_t count = 0;

  std::size_t end() const { return first + count; }
};

/// A commit in the middle of a phase has each container twice. Any other has the same for both.
enum class Stage : std::uint8_t { start_of_phase, with_slices };

/// `pieces` are all of one commit.
PieceRange chain_of(std::span<const Piece> pieces, std::size_t container, Stage stage);

/// How many of the chain's first pieces the next is told against. It replaces the others.
std::size_t pieces_to_keep(std::span<const Piece> chain);
/// The same for a piece of slices, which is told against all of the phase's start or none of it.
std::size_t pieces_to_keep_for_slices(std::span<const Piece> chain);

/// Of one container, in one process or summed over the job.
struct Survey {
  /// What a whole piece would have now.
  std::uint64_t plain_bytes = 0;
  /// Of the pieces that are kept, and of the first of those.
  std::uint64_t kept_plain_bytes = 0;
  std::uint64_t first_plain_bytes = 0;
  std::uint64_t first_stored_bytes = 0;
  std::uint64_t changed_plain_bytes = 0;
  /// How many processes have not listed their changes.
  std::uint64_t given_up = 0;
  std::uint64_t processes = 1;
  Fingerprint contents = {};
};

/// Of one process and one container, from one commit to the next.
struct Activity {
  std::uint64_t updates_sent = 0;
  std::uint64_t changed_plain_bytes = 0;
};

/// A low guess at what so many updates have changed. A process gets about what it sends.
std::uint64_t likely_changed_bytes(const Activity& before, std::uint64_t updates_sent);

/// For one process, before it has looked. Nothing if it should not even look, since the changes are
/// bound or likely to be more. To compare takes nearly as long as to pack all.
std::optional<std::uint64_t> most_changed_bytes(const Survey& own, std::uint64_t likely_bytes = 0);
/// If more of the first piece differs, the changes will exceed that.
double hopeless_share(const Survey& own, std::uint64_t most_changed);

enum class Addition : std::uint8_t {
  /// The pieces that are kept hold just what the container does.
  nothing,
  changes,
  /// These two start the chain afresh.
  whole,
  emptiness
};

Addition choose_addition(const Survey& job, std::size_t pieces_kept);

}  // namespace relay::state
