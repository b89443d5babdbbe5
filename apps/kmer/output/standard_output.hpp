// An output named "-". What is printed can't be taken back, and an attempt may be made again. So it
// is collected in a temporary file, and printed last, and at most once in a job.
#pragma once

#include <cstdint>
#include <memory>
#include <string_view>

#include "output/output_file.hpp"
#include "reads/file.hpp"
#include "team/team.hpp"

namespace kmer {

/// A file without a name, in TMPDIR. It has nothing to publish.
class Spool : public OutputFile {
 public:
  Spool();

  void write_at(std::uint64_t offset, std::string_view bytes) override;
  std::uint64_t size() const override { return size_; }
  void sync() const override {}
  void require_replaceable() const override {}
  void announce() override {}
  void publish() override {}

  /// From `offset` on, which it moves along.
  void copy_to_standard_output(std::atomic<std::uint64_t>& offset) const;

 private:
  File file_;
  std::uint64_t size_ = 0;
};

/// What one process knows of the job's printing, through all attempts. Each overrules those before.
enum class Printing : std::uint8_t {
  not_begun,
  /// Another process, the lead of that attempt, may have begun.
  left_to_another,
  /// This process was that lead, and has printed nothing.
  left_to_this,
  done,
};

class StandardOutput {
 public:
  /// Collective. Throws if the process that may have printed in an earlier attempt is lost.
  StandardOutput(Team& team, Printing& printing);

  /// Null except at the lead.
  std::shared_ptr<OutputFile> spool() const { return spool_; }

  /// Collective. The lead prints, unless that was done in an earlier attempt. The others know that
  /// it has only after another barrier.
  void print();

 private:
  Team& team_;
  Printing& printing_;
  std::shared_ptr<Spool> spool_;
};

}  // namespace kmer
