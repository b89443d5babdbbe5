// The sequences that a CRAM file is decoded with. htslib compares them only with the MD5 of each
// slice, and a slice that spans several sequences has none. So this finds each where htslib does,
// and compares it with the length and the MD5 in the file's header.
#pragma once

#include <htslib/sam.h>

#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "crew/attendant.hpp"
#include "reads/byte_source.hpp"
#include "reads/reference_files.hpp"

namespace relay::reads {

/// It does no harm to a file that holds its own bases.
class OtherSequence : public Malformed {
 public:
  using Malformed::Malformed;
};

class CramReference {
 public:
  /// Make it before the first record is read. `given` is --reference, and may be empty. The
  /// attendant, if there is one, attends while references are read. Throws Malformed.
  CramReference(htsFile& stream, sam_hdr_t& header, const std::string& given,
                crew::Attendant* attendant);

  /// Call it with each record's number of a sequence. Throws OtherSequence or Malformed.
  void verify_sequence(int number);

 private:
  struct Sequence {
    std::string name;
    /// Its MD5 is empty if the header has none.
    SequenceDigest digest;
    /// The file that the header names, unless that is on a server.
    std::string fasta;
  };

  Sequence sequence_in_header(int number) const;
  void index_files_in_header() const;
  const IndexedFasta* fasta_with(const std::string& name) const;
  void verify(const Sequence& sequence);
  void attend_during(const std::function<void()>& work) const;

  sam_hdr_t& header_;
  std::string given_;
  crew::Attendant* attendant_;
  /// In the order in which htslib has opened them. The first that has a name provides it.
  std::vector<IndexedFasta> fastas_;
  std::vector<bool> is_verified_;
};

}  // namespace relay::reads
