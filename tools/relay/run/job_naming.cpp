#include "run/job_naming.hpp"

#include "bootstrap/launch.hpp"
#include "channel/secret.hpp"
#include "os/address.hpp"
#include "os/environment.hpp"
#include "os/log.hpp"
#include "os/text.hpp"
#include "relay/base/error.hpp"

namespace relay::tool {
namespace {

void consult_directory(JobNaming& naming, const std::string& key) {
  using Finding = bootstrap::DirectoryRecord::Finding;
  const auto directory = os::text_from_environment("RELAY_CHECKPOINT_DIR");
  if (!directory) return;
  const Finding finding =
      naming.directory_record.emplace(*directory, concat(key, '\n', naming.identity.command))
          .look();
  naming.is_first_start = finding == Finding::no_job_yet;
  if (os::text_from_environment("RELAY_RESUME") != "any") return;
  naming.may_rejoin = true;
  naming.is_rerun = finding == Finding::has_had_a_job;
  naming.is_spent &= !naming.is_rerun;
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
  consult_directory(naming, key);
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
  config.node.is_name_spent = is_spent;
  config.node.is_first_start = is_first_start;
  config.node.is_rerun = is_rerun;
  config.name_record = record;
}

void JobNaming::record_in_directory() const {
  try {
    if (directory_record) directory_record->write();
  } catch (const Error& error) {
    // A job may only read its directory. If it must write, its State says what is wrong.
    os::log(may_rejoin ? os::LogLevel::warn : os::LogLevel::info,
            "this job can't be started again under its name: ", error.what());
  }
}

}  // namespace relay::tool
