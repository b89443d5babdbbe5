#include "run/job_naming.hpp"

#include "bootstrap/launch.hpp"
#include "channel/secret.hpp"
#include "os/address.hpp"
#include "os/environment.hpp"
#include "os/text.hpp"
#include "relay/base/error.hpp"

namespace relay::tool {

JobNaming JobNaming::settle(const std::vector<std::string>& command, const std::string& secret) {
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
  const bootstrap::NameRecord record{concat(secret, ' ', step.name, '\n', step.occasion)};
  try {
    record.prepare();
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
  if (naming.is_spent && !naming.may_rejoin) {
    throw MisuseError(concat(name ? concat("the name \"", *name, '"') : "this step",
                             " has already started a job, as the launcher on ", os::host_name(),
                             " knows. If that is running, give --rejoin or RELAY_REJOIN=1 to ",
                             "return to it. ", bootstrap::advice_on_spent_names));
  }
  return naming;
}

void JobNaming::apply_to(bootstrap::RendezvousClient::Config& config) const {
  config.node.identity = identity;
  config.node.may_rejoin = may_rejoin;
  config.node.is_name_spent = is_spent;
  config.name_record = record;
}

}  // namespace relay::tool
