#include "link/ucx/context.hpp"

#include <dlfcn.h>
#include <sys/mman.h>
#include <sys/resource.h>

#include <atomic>
#include <string>
#include <utility>

#include "link/footprint.hpp"
#include "os/environment.hpp"
#include "os/interface.hpp"
#include "os/text.hpp"
#include "relay/base/error.hpp"

namespace relay::ucx {
namespace {

// UCX's TCP transport lets the link be tested without RDMA, and gains no speed. It is off because a
// stranger can write to any address through it. Only tests need it. See journal/bugs/44-ucx-tcp.md.
// They turn it on with code that is never installed: tests/fabric/allow_ucx_tcp.cpp.
bool has_tcp_transport() {
  return ::dlsym(RTLD_DEFAULT, "relay_tests_allow_ucx_tcp") != nullptr;
}

/// Starts from the UCX_ variables of the environment.
class Configuration {
 public:
  Configuration() {
    ucx_.check(ucx_.ucp_config_read(nullptr, nullptr, &values_), "read UCX's configuration");
  }
  Configuration(const Configuration&) = delete;
  Configuration& operator=(const Configuration&) = delete;
  ~Configuration() { ucx_.ucp_config_release(values_); }

  void set(const std::string& name, const std::string& value) {
    ucx_.check(ucx_.ucp_config_modify(values_, name.c_str(), value.c_str()),
               concat("set UCX_", name).c_str());
  }

  void set_default(const std::string& name, const std::string& value) {
    if (!os::text_from_environment(("UCX_" + name).c_str())) set(name, value);
  }

  /// Before 1.17, UCX knows these only without their prefix.
  void set_for_tcp(const std::string& name, const std::string& value) {
    unsigned major = 0;
    unsigned minor = 0;
    unsigned release = 0;
    ucx_.ucp_get_version(&major, &minor, &release);
    set(std::pair{major, minor} < std::pair{1U, 17U} ? name : "TCP_" + name, value);
  }

  const ucp_config_t* values() const { return values_; }

 private:
  const Library& ucx_ = Library::get();
  ucp_config_t* values_ = nullptr;
};

std::string interface_with(const os::Address& own) {
  for (const auto& [name, address] : os::interfaces()) {
    if (address.ip() == own.ip() || (address.is_loopback() && own.is_loopback())) return name;
  }
  throw Error(concat("could not find the network interface with the address ", own.ip(),
                     ". Name it in UCX_NET_DEVICES"));
}

void configure_messages(Configuration& configuration) {
  // Every message is copied through UCX's own buffers on one path. So messages keep their order,
  // and none of Relay's memory is registered for a peer to reach.
  configuration.set("ZCOPY_THRESH", "inf");
  configuration.set("RNDV_THRESH", "inf");
  configuration.set("MAX_EAGER_RAILS", "1");
  // Who is lost is for the job to say.
  configuration.set("KEEPALIVE_INTERVAL", "inf");
}

void configure_rdma(Configuration& configuration, const Adapter::Settings& settings) {
  configuration.set("TLS", "rc");
  // A card acknowledges for a paused process, and is asked again for ever if it has no room.
  configuration.set("RC_RNR_RETRY_COUNT", "7");
  // If it is silent, it is asked seven more times.
  const auto retry_interval = std::chrono::ceil<std::chrono::milliseconds>(settings.timeout / 7);
  configuration.set("RC_RETRY_COUNT", "7");
  configuration.set("RC_TIMEOUT", concat(retry_interval.count(), "ms"));
  // Connections are set up with datagrams, which only a running process acknowledges.
  configuration.set("UD_TIMEOUT", "100000000s");
  // UCX's own sizes pin ten times as much for each conveyor.
  configuration.set_default("IB_RX_QUEUE_LEN", "256");
  configuration.set_default("IB_RX_BUFS_GROW", "64");
  configuration.set_default("IB_TX_BUFS_GROW", "64");
}

/// UCX takes a buffer that it can't pin for a passing shortage, and waits for ever. Whether this
/// process is exempt from the limit shows only if it tries to lock that much.
void require_room_to_pin(std::size_t conveyors) {
  constexpr std::size_t kib_for_each = std::size_t{16} * 1024;
  const std::size_t bytes = conveyors * kib_for_each * 1024;
  rlimit limit{};
  if (::getrlimit(RLIMIT_MEMLOCK, &limit) != 0) return;
  limit.rlim_cur = limit.rlim_max;
  if (::setrlimit(RLIMIT_MEMLOCK, &limit) == 0 && limit.rlim_max >= bytes) return;
  constexpr int flags = MAP_PRIVATE | MAP_ANONYMOUS | MAP_LOCKED;
  if (void* const trial = ::mmap(nullptr, bytes, PROT_NONE, flags, -1, 0); trial != MAP_FAILED) {
    ::munmap(trial, bytes);
    return;
  }
  throw Error(concat("could not start UCX on ", os::host_name(), ": `ulimit -l` is ",
                     limit.rlim_max / 1024, ", and RDMA needs ", kib_for_each,
                     " KiB of locked memory for each conveyor, so ", bytes / 1024,
                     " here. Set memlock to unlimited in /etc/security/limits.conf or the "
                     "scheduler's service, or set the option fabric (RELAY_FABRIC) to tcp"));
}

std::atomic<std::size_t>& open_contexts() {
  static std::atomic<std::size_t> count = 0;
  return count;
}

void close_context(ucp_context_h context) {
  Library::get().ucp_cleanup(context);
  --open_contexts();
}

void configure_tcp(Configuration& configuration, const Adapter::Settings& settings) {
  configuration.set("TLS", "tcp");
  // UCX would listen on every interface.
  if (!os::text_from_environment("UCX_NET_DEVICES")) {
    configuration.set("NET_DEVICES", interface_with(settings.own_address));
  }
  configuration.set_for_tcp("CONN_NB", "y");
  configuration.set_for_tcp("KEEPIDLE", "inf");
  configuration.set_for_tcp("TX_SEG_SIZE", concat(ucx_segment_bytes));
  configuration.set_for_tcp("RX_SEG_SIZE", concat(ucx_segment_bytes));
  // The kernel doubles what it is asked for.
  const std::string half = concat(ucx_socket_bytes(settings.buffers) / 2);
  configuration.set_for_tcp("SNDBUF", half);
  configuration.set_for_tcp("RCVBUF", half);
}

}  // namespace

Context make_context(const Adapter::Settings& settings, bool may_lack_device) {
  if (settings.fabric != Fabric::ucx && !has_tcp_transport()) {
    throw MisuseError(
        "can't use UCX's TCP transport: whoever reached its port could take this process over, so "
        "only Relay's own tests may use it. Set the option fabric (RELAY_FABRIC) to tcp or "
        "ucx");
  }
  Configuration configuration;
  configure_messages(configuration);
  if (settings.fabric == Fabric::ucx) {
    configure_rdma(configuration, settings);
  } else {
    configure_tcp(configuration, settings);
  }

  const Library& ucx = Library::get();
  const ucp_params_t wishes{.field_mask = UCP_PARAM_FIELD_FEATURES,
                            .features = UCP_FEATURE_AM | UCP_FEATURE_WAKEUP};
  ucp_context_h context = nullptr;
  const ucs_status_t status =
      ucx.ucp_init_version(UCP_API_MAJOR, UCP_API_MINOR, &wishes, configuration.values(), &context);
  if (status == UCS_ERR_NO_DEVICE && may_lack_device) return {nullptr, ucx.ucp_cleanup};
  if (status == UCS_ERR_NO_DEVICE && settings.fabric == Fabric::ucx) {
    throw Error(
        "could not start UCX: it finds no InfiniBand or RoCE device. See what `ucx_info -d` lists "
        "and UCX_NET_DEVICES allows, or set the option fabric (RELAY_FABRIC) to tcp");
  }
  ucx.check(status, "start UCX");
  Context opened{context, close_context};
  const std::size_t conveyors = ++open_contexts();
  if (settings.fabric == Fabric::ucx) require_room_to_pin(conveyors);
  return opened;
}

}  // namespace relay::ucx
