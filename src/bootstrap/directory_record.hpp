// The file in a directory of commits which says that a name has started a job there. Only node rank
// 0 writes it, so a host that sees it shares the directory. And unlike a NameRecord it outlives the
// hosts' own disks, so its absence shows a first start.
// See journal/2100-the-same-command-starts-again.md.
#pragma once

#include <filesystem>
#include <string>

namespace relay::bootstrap {

class DirectoryRecord {
 public:
  /// The `name` stands for the job's secret too.
  DirectoryRecord(std::filesystem::path directory, const std::string& name,
                  const std::string& command);

  const std::filesystem::path& directory() const { return directory_; }

  enum class Finding {
    /// Nothing is there, but a job could not have written it either.
    unknown,
    no_job_yet,
    has_had_a_job
  };
  Finding look() const;
  bool has_a_commit() const;
  /// Whether the directory has a commit, and no record that gives the name to another command. A
  /// backup need have no more than that.
  bool may_be_a_backup() const;

  /// It then outlasts a power cut. Throws Error if the directory does not take it.
  void write() const;

  /// For a host that has been added to the job, and so is none of its --nodes. From now until this
  /// process ends, a thread locks a file beside the record, and keeps touching it. It throws Error
  /// if it can't.
  void show_life(int node_rank) const;
  /// How many do so. If any ever has, this takes a few seconds. It throws Error if it can't tell.
  int count_added_hosts() const;

 private:
  std::filesystem::path directory_;
  /// The file's name begins with this, unless an earlier release wrote it.
  std::string prefix_;
  std::filesystem::path earlier_path_;
  std::filesystem::path path_;
  std::filesystem::path folder_of_added_;
};

}  // namespace relay::bootstrap
