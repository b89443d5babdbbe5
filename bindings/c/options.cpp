#include "options.hpp"

#include <algorithm>
#include <chrono>
#include <optional>

#include "os/text.hpp"
#include "relay/base/error.hpp"
#include "relay/updates/options.hpp"

namespace relay::c {
namespace {

using std::chrono::microseconds;
using std::chrono::milliseconds;

template <typename T>
std::optional<T> unless_zero(T value) {
  return value == 0 ? std::nullopt : std::optional{value};
}

/// Rounds up, because to the library a duration of zero means "off".
template <typename Duration>
std::optional<Duration> duration_of(double seconds, const char* name) {
  constexpr double most_seconds = 1e9;
  if (seconds == 0) return std::nullopt;
  if (seconds == static_cast<double>(RELAY_OFF)) return Duration::zero();
  if (seconds > 0 && seconds <= most_seconds) {
    return std::chrono::ceil<Duration>(std::chrono::duration<double>{seconds});
  }
  throw MisuseError(concat(name, " is ", seconds, ". Give up to 1e9 seconds, 0 or RELAY_OFF"));
}

std::optional<Fabric> fabric_of(int fabric) {
  switch (fabric) {
    case 0:
      return std::nullopt;
    case RELAY_FABRIC_TCP:
      return Fabric::tcp;
    case RELAY_FABRIC_UCX:
      return Fabric::ucx;
    case RELAY_FABRIC_UCX_TCP:
      return Fabric::ucx_tcp;
    default:
      throw MisuseError(concat("fabric is ", fabric, ". Give 0 or a relay_fabric"));
  }
}

}  // namespace

JobOptions translate(const relay_job_options* options) {
  if (options == nullptr) return {};
  JobOptions result;
  result.timeout = duration_of<milliseconds>(options->timeout_s, "timeout_s");
  result.pause_limit = duration_of<milliseconds>(options->pause_limit_s, "pause_limit_s");
  if (options->listen_address != nullptr) result.listen_address = options->listen_address;
  if (options->interface != nullptr) result.interface = options->interface;
  if (options->first_port != 0 || options->last_port != 0) {
    if (options->first_port == 0 || options->last_port < options->first_port) {
      throw MisuseError("give both first_port and last_port, in that order, or neither");
    }
    result.port_range = {options->first_port, options->last_port};
  }
  result.may_run_alone = options->may_run_alone;
  return result;
}

RegroupOptions translate(const relay_regroup_options* options) {
  if (options == nullptr) return {};
  return {duration_of<milliseconds>(options->replacement_wait_s, "replacement_wait_s"),
          options->allow_minority};
}

RecoveryOptions translate(const relay_recovery_options* options) {
  if (options == nullptr) return {};
  RecoveryOptions result;
  if (options->max_regroups != 0) result.max_regroups = std::max(options->max_regroups, 0);
  result.regrouping = translate(&options->regrouping);
  return result;
}

ConveyorOptions translate(const relay_conveyor_options* options) {
  if (options == nullptr) return {};
  ConveyorOptions result;
  result.memory_bytes = unless_zero(options->memory_bytes);
  result.hops = unless_zero(options->hops);
  result.max_nap = duration_of<microseconds>(options->max_nap_s, "max_nap_s");
  result.buffers = {options->ring_bytes, options->block_bytes, options->frame_bytes,
                    options->socket_bytes};
  result.fabric = fabric_of(options->fabric);
  if (options->packing != 0) result.packing = options->packing != RELAY_OFF;
  return result;
}

std::size_t assembly_bytes(const relay_conveyor_options* options) {
  const bool is_given = options != nullptr && options->assembly_bytes != 0;
  return is_given ? options->assembly_bytes : UpdateOptions{}.assembly_bytes;
}

}  // namespace relay::c
