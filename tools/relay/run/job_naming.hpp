// Which job a launcher on one of several hosts is for, and whether it may start it or return to it.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "bootstrap/job_identity.hpp"
#include "bootstrap/name_record.hpp"
#include "bootstrap/rendezvous_client.hpp"

namespace relay::tool {

struct JobNaming {
  bootstrap::JobIdentity identity;
  /// --rejoin: a launcher that was lost gets its ranks back. It is off because a loop's next sample
  /// would look the same. Give it to a restart, or in a supervisor from the first start, with a
  /// name that no other job has. See journal/90-a-name-starts-one-job.md. --resume=any with a
  /// directory turns it on.
  bool may_rejoin = false;
  /// The name has started a job, and this launcher may start no other.
  bool is_spent = false;
  /// It may all the same, since its directory has been put back from a backup.
  bool has_a_backup = false;
  /// These three are as in an Announcement.
  bool is_first_start = false;
  bool is_rerun = false;
  int added_hosts = 0;
  std::optional<bootstrap::NameRecord> record;
  /// For a DirectoryRecord.
  std::string key_in_directory{};

  /// From the environment. Throws MisuseError without a name, or if that has had its job and this
  /// launcher may not rejoin.
  static JobNaming settle(const std::vector<std::string>& command, const std::string& secret,
                          int node_rank);
  void apply_to(bootstrap::RendezvousClient::Config& config) const;
  /// For node rank 0 of a new job, before that can form and so spend the name. Throws if the job is
  /// meant to start again under that name, and could not.
  void record_new_job() const;
  /// For a launcher with a node rank beyond --nodes, once it has the job's settings.
  void record_added_host(int node_rank) const;
};

}  // namespace relay::tool
