// Keeps an output from replacing somebody's reads. With the output's name forgotten,
// `--histo a_R*.fq` makes the first file of reads the output.
#pragma once

#include <string>

namespace kmer {

/// Which older files an output may not replace.
struct Protection {
  bool is_on = true;
  /// For unitigs in FASTA, whose own earlier files look like reads.
  bool allows_unitigs = false;
  /// For KFF, whose own earlier files are not text.
  bool allows_kff = false;
  /// For a gzipped output, whose own earlier files are compressed.
  bool looks_inside_gzip = false;
};

/// Throws if there is a file that can't be read to find out.
bool is_protected(const std::string& path, Protection protection);

/// Throws if there is a file at that path that is protected, or that can't be read to find out.
/// `name` is for the message.
void refuse_if_protected(const std::string& path, const std::string& name, Protection protection);

}  // namespace kmer
