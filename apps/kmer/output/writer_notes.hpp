// How the writers of one output find each other's hidden files in a folder that they may not list.
//
// Each leaves an empty file, named by its tag, in a hidden folder with a fixed name. Only an empty
// folder can be removed, so a writer that wakes late takes no other's note away.
#pragma once

#include <filesystem>
#include <string>
#include <vector>

namespace kmer {

/// Whether someone may be allowed to write to this folder, but not to list it.
bool may_hide_writers(const std::filesystem::path& folder);

class WriterNotes {
 public:
  explicit WriterNotes(std::filesystem::path folder) : folder_(std::move(folder)) {}

  /// Anyone may have put them there.
  std::vector<std::string> tags() const;
  void add(const std::string& tag) const;
  /// The folder goes with the last note. Another user's note may stay, which does no harm.
  void remove(const std::string& tag) const noexcept;

 private:
  /// For a call that has just failed, and set errno.
  bool is_closed_and_now_gone() const;
  int open_folder() const;

  std::filesystem::path folder_;
};

}  // namespace kmer
