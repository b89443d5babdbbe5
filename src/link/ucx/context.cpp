#include "link/ucx/context.hpp"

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
// stranger can write to any address through it. Only tests need it. See journal/bug-44-ucx-tcp.md.
#ifdef RELAY_BUILD_TESTS
constexpr bool has_tcp_transport = true;
#else
constexpr bool has_tcp_transport = false;
#endif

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
  if (settings.fabric != Fabric::ucx && !has_tcp_transport) {
    throw MisuseError(
        "can't use UCX's TCP transport: whoever reached its port could take this process over, so "
        "only a build for Relay's own tests has it. Set the option fabric (RELAY_FABRIC) to tcp or "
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
  return {context, ucx.ucp_cleanup};
}

}  // namespace relay::ucx
