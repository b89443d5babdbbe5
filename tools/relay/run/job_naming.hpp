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
  /// name that no other job has. See journal/90-a-name-starts-one-job.md.
  bool may_rejoin = false;
  bool is_spent = false;
  std::optional<bootstrap::NameRecord> record;

  /// From the environment. Throws MisuseError without a name, or if that has had its job and this
  /// launcher may not rejoin.
  static JobNaming settle(const std::vector<std::string>& command, const std::string& secret,
                          int node_rank);
  void apply_to(bootstrap::RendezvousClient::Config& config) const;
};

}  // namespace relay::tool
