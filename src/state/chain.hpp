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

/// What one commit has added for one container. It is never changed.
struct Piece {
  std::uint64_t container = 0;
  /// Its place in the chain.
  std::uint64_t depth = 0;
  /// Of the commit that added it.
  std::uint64_t serial = 0;
  /// In the whole job.
  std::uint64_t plain_bytes = 0;
};

/// How many of the chain's first pieces the next is told against. It replaces the others.
std::size_t pieces_to_keep(std::span<const Piece> chain);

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
