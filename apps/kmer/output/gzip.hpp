// Compresses with zlib. A gzip file may be any run of members, so every process compresses its own
// text, and the members are joined as the texts would have been.
#pragma once

#include <zlib.h>

#include <memory>
#include <string>
#include <string_view>

#include "output/joint_output.hpp"

namespace kmer {

class GzipPacker {
 public:
  GzipPacker();
  GzipPacker(const GzipPacker&) = delete;
  GzipPacker& operator=(const GzipPacker&) = delete;
  ~GzipPacker();

  /// One whole member, which is valid until the next call.
  std::string_view pack(std::string_view text);

 private:
  z_stream stream_{};
  std::string member_;
};

/// Whatever is written to it reaches `output` compressed.
std::unique_ptr<JointOutput> gzipped(Team& team, std::unique_ptr<JointOutput> output);

}  // namespace kmer
