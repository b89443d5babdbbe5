#include "run/job_naming.hpp"

#include "bootstrap/directory_record.hpp"
#include "bootstrap/launch.hpp"
#include "channel/secret.hpp"
#include "os/address.hpp"
#include "os/environment.hpp"
#include "os/log.hpp"
#include "os/text.hpp"
#include "relay/base/error.hpp"

namespace relay::tool {
namespace {

using bootstrap::DirectoryRecord;

std::optional<DirectoryRecord> directory_record_of(const JobNaming& naming) {
  const auto directory = os::text_from_environment("RELAY_CHECKPOINT_DIR");
  if (!directory || naming.key_in_directory.empty()) return std::nullopt;
  return DirectoryRecord{*directory, naming.key_in_directory, naming.identity.command};
}

bool may_start_again() {
  return os::text_from_environment("RELAY_RESUME") == "any";
}

void consult_directory(JobNaming& naming, int node_rank) {
  const auto record = directory_record_of(naming);
  if (!record) return;
  const DirectoryRecord::Finding finding = record->look();
  naming.is_first_start = finding == DirectoryRecord::Finding::no_job_yet;
  if (!may_start_again()) return;
  naming.may_rejoin = true;
  naming.is_rerun = finding == DirectoryRecord::Finding::has_had_a_job;
  naming.is_spent &= !naming.is_rerun;
  naming.has_a_backup = naming.is_spent && record->may_be_a_backup();
  naming.is_first_start &= !naming.has_a_backup;
  if (naming.is_rerun && node_rank == 0) naming.added_hosts = record->count_added_hosts();
}

}  // namespace

JobNaming JobNaming::settle(const std::vector<std::string>& command, const std::string& secret,
                            int node_rank) {
  // A name stands alone, so that a launcher can return from another step.
  const auto name = os::text_from_environment("RELAY_JOB_NAME");
  const bootstrap::Step step =
      name ? bootstrap::Step{.name = '\n' + *name} : bootstrap::Step::from_environment();
  if (step.name.empty()) {
    throw MisuseError(
        "a job across hosts needs a name. Give every launcher the same --name or RELAY_JOB_NAME, "
        "and each job its own, such as run7-$sample");
  }
  // Jobs with different secrets never meet, so those may share a name.
  const std::string key = concat(secret, ' ', step.name, '\n', step.occasion);
  const bootstrap::NameRecord record{key};
  bool is_first_try = false;
  try {
    is_first_try = bootstrap::NameRecord{concat(key, "\nnode rank ", node_rank)}.claim();
  } catch (const Error& error) {
    throw MisuseError(concat("the launcher on ", os::host_name(),
                             " has nowhere to remember the job's name: ", error.what(),
                             ". Set RELAY_JOIN_DIR to a folder of yours"));
  }
  JobNaming naming{
      .identity = {Secret{step.name}.fingerprint(), bootstrap::fingerprint_of_command(command)},
      .may_rejoin = bootstrap::is_switched_on("RELAY_REJOIN"),
      .is_spent = record.is_spent(),
      .record = record};
  // After that record, which a job spends only once the directory has its own.
  naming.key_in_directory = key;
  consult_directory(naming, node_rank);
  const std::string subject = name ? concat("the name \"", *name, '"') : "this step";
  if (naming.is_spent && !naming.may_rejoin) {
    throw MisuseError(concat(subject, " has already started a job, as the launcher on ",
                             os::host_name(),
                             " knows. If that is running, give --rejoin or RELAY_REJOIN=1 to ",
                             "return to it. ", bootstrap::advice_on_spent_names));
  }
  // The others may still be waiting for the first try, and a loop's next input must not join them.
  if (!is_first_try && !naming.may_rejoin) {
    throw MisuseError(
        concat("node rank ", node_rank, " has already tried to start a job with ", subject,
               ", as the launcher on ", os::host_name(),
               " knows. To try that same job again, give --rejoin or RELAY_REJOIN=1. ",
               bootstrap::advice_on_spent_names));
  }
  return naming;
}

void JobNaming::apply_to(bootstrap::RendezvousClient::Config& config) const {
  config.node.identity = identity;
  config.node.may_rejoin = may_rejoin;
  config.node.is_name_spent = is_spent && !has_a_backup;
  config.node.is_first_start = is_first_start;
  config.node.is_rerun = is_rerun;
  config.node.added_hosts = added_hosts;
  config.name_record = record;
}

void JobNaming::record_new_job() const {
  const auto record_in_directory = directory_record_of(*this);
  if (!record_in_directory) return;
  if (is_rerun) {
    return os::write_log_line(concat("no job of this name is running, so a new one goes on from ",
                                     record_in_directory->directory().string()));
  }
  try {
    record_in_directory->write();
  } catch (const Error& error) {
    // A job may only read its directory. If it must write, its State says what is wrong.
    if (may_start_again() && !record_in_directory->has_a_commit()) {
      throw StartupError(concat("the job did not start, since --resume=any could not start it ",
                                "again: ", error.what(), ". Mend that, and give the same command"));
    }
    os::log(os::LogLevel::info, "the directory has no record of this job: ", error.what());
  }
}

void JobNaming::record_added_host(int node_rank) const {
  const auto record_in_directory = directory_record_of(*this);
  if (!record_in_directory || !may_start_again()) return;
  try {
    record_in_directory->show_life(node_rank);
  } catch (const std::exception& error) {
    os::log(os::LogLevel::warn, "a rerun of the job will not count this host: ", error.what());
  }
}

}  // namespace relay::tool
