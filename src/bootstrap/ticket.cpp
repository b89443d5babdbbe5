#include "bootstrap/ticket.hpp"

#include <poll.h>

#include <cstdlib>
#include <sstream>

#include "bootstrap/launch.hpp"
#include "channel/checksum.hpp"
#include "os/environment.hpp"
#include "os/socket.hpp"
#include "os/text.hpp"
#include "relay/base/error.hpp"

namespace relay::bootstrap {
namespace {

/// Everything but the secret, and then the launcher's allocation, separated by spaces. RELAY_RANK
/// and RELAY_SIZE are for the user.
constexpr const char* ticket_variable = "RELAY_TICKET";
constexpr const char* secret_variable = "RELAY_TICKET_SECRET";

std::string own_allocation() {
  return os::text_from_environment("SLURM_JOB_ID").value_or("none");
}

}  // namespace

std::optional<Ticket> Ticket::from_environment() {
  const auto text = os::text_from_environment(ticket_variable);
  if (!text) return std::nullopt;
  Ticket ticket{.secret = os::text_from_environment(secret_variable).value_or("")};
  auto words = in_plain_locale(std::istringstream{*text});
  words >> ticket.launch_rank >> ticket.job_size >> ticket.agent >> ticket.serial >>
      ticket.run_id >> ticket.suggested_ip >> ticket.core_sharers >> ticket.pinned_cores;
  if (!words || ticket.secret.empty()) {
    throw MisuseError(concat(ticket_variable, " and ", secret_variable,
                             " are not as `relay run` sets them. Pass both on unchanged, or unset "
                             "both and set RELAY_LAUNCHER=none for a job of one"));
  }
  std::string allocation;
  if (!(words >> allocation) || allocation == own_allocation() || !is_in_a_batch_job())
    return ticket;
  // sbatch has passed on the variables of the rank that called it.
  if (os::text_from_environment("RELAY_CHECKPOINT_DIR")) {
    throw MisuseError(concat("a rank of `relay run` has submitted this batch job, so ",
                             "RELAY_CHECKPOINT_DIR may hold that job's commits. In the script, "
                             "unset it, or give it a folder of its own and unset ",
                             ticket_variable));
  }
  return std::nullopt;
}

void Ticket::put_in_environment() const {
  const std::string text =
      concat(launch_rank, ' ', job_size, ' ', agent, ' ', serial, ' ', run_id, ' ', suggested_ip,
             ' ', core_sharers, ' ', pinned_cores, ' ', own_allocation());
  ::setenv(ticket_variable, text.c_str(), 1);
  ::setenv(secret_variable, secret.c_str(), 1);
  ::setenv("RELAY_RANK", concat(launch_rank).c_str(), 1);
  ::setenv("RELAY_SIZE", concat(job_size).c_str(), 1);
}

void show_failure_to_join() noexcept {
  try {
    const auto text = os::text_from_environment(ticket_variable);
    if (!text) return;
    // The call needs no more than this, and the rest may be spoilt or the secret withheld.
    Ticket ticket;
    if (!(in_plain_locale(std::istringstream{*text}) >> ticket.launch_rank >> ticket.job_size >>
          ticket.agent))
      return;
    const os::Address address = os::Address::local(ticket.agent);
    os::Socket call = os::Socket::open(address);
    if (call.connect(address) != os::Connecting::connected) return;
    // The launcher looks at who has called before it answers, and can't once this one has ended.
    pollfd answer{.fd = call.descriptor().number(), .events = POLLIN};
    ::poll(&answer, 1, -1);
  } catch (const std::exception&) {
    // No descriptor is free.
    return;
  }
}

Callee agent_at(const std::string& socket_name) {
  return {Purpose::enrolment, checksum(std::as_bytes(std::span{socket_name}), 0)};
}

}  // namespace relay::bootstrap
