// Turns one share of a file into the letters of its records.
#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <stdexcept>
#include <string_view>

#include "crew/attendant.hpp"
#include "reads/inflater.hpp"
#include "reads/share.hpp"

namespace relay::reads {

/// This one drops all that it gets.
class LetterSink {
 public:
  virtual ~LetterSink() = default;

  /// The source is valid until end_share() has returned.
  virtual void begin_share(const ByteSource& /*source*/) {}
  virtual void begin_record() {}
  /// A share of FASTA may begin within a record, so letters may come before any begin_record().
  virtual void add_letters(std::string_view /*letters*/) {}
  /// It may end within one too. This is how many more letters of that record the sink wants.
  virtual std::size_t wanted_overhang() const { return 0; }
  /// The next share gets these too.
  virtual void add_overhang(std::string_view /*letters*/) {}
  virtual void end_share() {}
};

struct ParsedShare {
  /// Those that begin in it.
  std::uint64_t records = 0;
  /// If the share is a part of a gzipped file.
  std::optional<Checksums> checksums;
};

class SoundOnlyAsAWhole : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

/// An error names the file and its first bad record, whichever share finds a fault.
ParsedShare parse_share(crew::Attendant& attendant, const Share& share, LetterSink& sink);

/// For a file in which some part has a fault. Only a reader that starts at the top can number the
/// records, and only one that goes on to the end can tell a truncated file from a bad seam.
[[noreturn]] void report_first_fault(crew::Attendant& attendant, const InputFile& input);

}  // namespace relay::reads
