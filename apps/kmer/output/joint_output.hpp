// A large result to which every process contributes: one file, or one part for each process.
#pragma once

#include <memory>
#include <string>
#include <string_view>

#include "output/output_file.hpp"
#include "output/protection.hpp"
#include "team/team.hpp"

namespace kmer {

/// Write it with any number of calls of either write_in_rank_order() or append_lines(). Then all
/// processes call finish(), announce() and publish().
class JointOutput {
 public:
  static constexpr std::size_t most_piece_bytes = 8000;

  virtual ~JointOutput() = default;

  /// Collective. Adds the texts of all ranks, in order. Parts keep each rank's texts together.
  virtual void write_in_rank_order(std::string_view text) = 0;
  /// Whole, short lines, which mix with those of other processes. No other epoch may begin between
  /// the first call and settle() or finish().
  virtual void append_lines(std::string_view lines) = 0;
  /// As append_lines(), for any bytes that must stay together, up to most_piece_bytes.
  virtual void append_piece(std::string_view bytes) = 0;
  /// Collective. Lets other epochs begin, until the next piece.
  virtual void settle() {}

  /// Collective. This process's writes are on the disk when it returns, but under no name yet.
  virtual void finish() = 0;
  /// See StagedFile::announce().
  virtual void announce() = 0;
  /// Collective, once all processes have finished. At the lead, returns the name to look for.
  virtual std::string publish() = 0;
  /// Once all know that it is published: removes the files of the result that it has replaced.
  virtual void remove_replaced() {}
};

/// The text travels to the lead, which writes it. So the hosts need not share a file system.
/// Only the lead has a `file`.
std::unique_ptr<JointOutput> single_file_output(Team& team, const std::string& path,
                                                std::shared_ptr<OutputFile> file);

/// Collective. Every process writes a part, and the lead then lists them in PATH.manifest.
std::unique_ptr<JointOutput> parts_output(Team& team, const std::string& path,
                                          Protection protection);

}  // namespace kmer
