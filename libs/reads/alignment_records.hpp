// The records of SAM, BAM or CRAM, one by one, in htslib's form.
#pragma once

#include <htslib/sam.h>

#include <cstdint>
#include <memory>
#include <optional>
#include <string>

#include "crew/attendant.hpp"
#include "reads/byte_source.hpp"

namespace relay::reads {

class AlignmentRecords {
 public:
  virtual ~AlignmentRecords() = default;

  /// False at the end. Throws Malformed.
  virtual bool read(bam1_t& record) = 0;
  virtual std::uint64_t file_offset() const = 0;
  /// As in ByteSource.
  virtual std::uint64_t grown_bytes() const { return 0; }
};

std::unique_ptr<AlignmentRecords> open_sam_records(std::unique_ptr<ByteSource> text);

/// Of BAM or CRAM. See open_source() for the arguments.
std::unique_ptr<AlignmentRecords> open_binary_records(const File& file,
                                                      const std::string& reference,
                                                      const Entry& begin,
                                                      const std::optional<Entry>& end,
                                                      crew::Attendant* attendant);

}  // namespace relay::reads
