// The files in which htslib finds reference sequences: indexed FASTA, and bare sequences that are
// named by their MD5.
#pragma once

#include <htslib/faidx.h>

#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <utility>

namespace relay::reads {

/// As a header's LN and M5.
struct SequenceDigest {
  std::uint64_t bases = 0;
  std::string md5;
};

class IndexedFasta {
 public:
  /// htslib would write a missing index in place, where another process could read half of it. This
  /// one appears whole or not at all.
  static void index_if_needed(const std::string& path);
  /// Nothing if the file or its index can't be read.
  static std::optional<IndexedFasta> open(const std::string& path);

  const std::string& path() const { return path_; }
  bool has(const std::string& name) const;
  /// Of as much as can be read.
  SequenceDigest digest_of(const std::string& name) const;

 private:
  IndexedFasta(std::string path, faidx_t* index)
      : path_(std::move(path)), index_(index, fai_destroy) {}

  std::string path_;
  std::unique_ptr<faidx_t, void (*)(faidx_t*)> index_;
};

/// Whether REF_PATH names any place.
bool has_search_path();
/// The first on this host, by REF_CACHE and then by REF_PATH.
std::optional<std::string> find_file_by_md5(const std::string& md5);
SequenceDigest digest_of_bare_sequence(const std::string& path);

}  // namespace relay::reads
