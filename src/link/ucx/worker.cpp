#include "link/ucx/worker.hpp"

#include <fcntl.h>
#include <poll.h>
#include <sys/eventfd.h>

#include <array>
#include <atomic>
#include <cstring>

#include "link/ucx/ucx_stream.hpp"
#include "os/log.hpp"
#include "os/signals.hpp"
#include "relay/base/error.hpp"

namespace relay {

void check_built(Fabric) {}

std::unique_ptr<Adapter> open_adapter(os::Poller& poller, const Adapter::Settings& settings) {
  return std::make_unique<ucx::Worker>(poller, settings);
}

}  // namespace relay

namespace relay::ucx {
namespace {

/// UCX aborts the process if it runs out of them while it starts. It takes 12 for one port.
void require_spare_descriptors() {
  std::array<os::Descriptor, 64> spare;
  for (os::Descriptor& each : spare) {
    each = os::Descriptor::checked(::eventfd(0, EFD_CLOEXEC), "start UCX");
  }
}

}  // namespace

Worker::Worker(os::Poller& poller, const Settings& settings)
    : poller_(poller), settings_(settings) {
  static std::atomic<Fabric> last_used = Fabric::tcp;
  start(/*may_lack_device=*/settings.is_newcomer || last_used == settings.fabric);
  if (is_started()) {
    last_used = settings.fabric;
  } else {
    os::log(os::LogLevel::warn, "UCX finds no device with a port that is up. Waiting for one");
  }
}

void Worker::start(bool may_lack_device) {
  require_spare_descriptors();
  // UCX starts a thread.
  const os::BlockedSignals blocked;
  context_ = make_context(settings_, may_lack_device);
  next_try_ = Clock::now() + 500ms;
  if (!context_) return;
  handle_ = create_worker(may_lack_device);
  if (!handle_) return context_.reset();
  events_ = copy_event_descriptor();
  learn_attributes();
  ask_for_messages();
  readiness_.emplace(poller_, events_, os::Readiness::Interest::reading);
}

/// If no try succeeds, the links fail as they do on any fabric that carries nothing.
void Worker::try_to_start_again() {
  if (Clock::now() < next_try_) return;
  try {
    start(/*may_lack_device=*/true);
  } catch (const Error& error) {
    os::log(os::LogLevel::warn, error.what());
    next_try_ = Clock::now() + 1s;
    events_ = {};
    handle_.reset();
    context_.reset();
  }
  if (!is_started()) return;
  for (const auto& [token, link] : links_) link->introduce();
}

Worker::~Worker() {
  if (!ucx_.is_inherited()) return;
  static_cast<void>(handle_.release());
  static_cast<void>(context_.release());
}

std::unique_ptr<Stream> Worker::make_stream(std::unique_ptr<Channel> connection,
                                            std::function<void()> on_silence) {
  return std::make_unique<UcxStream>(*this, std::move(connection), std::move(on_silence), poller_,
                                     settings_.buffers);
}

bool Worker::poll() {
  if (!is_started()) try_to_start_again();
  // Credit limits what peers can send meanwhile, but not what strangers can.
  constexpr int most_rounds = 64;
  int rounds = 0;
  while (is_started() && rounds < most_rounds && ucx_.ucp_worker_progress(handle()) > 0) ++rounds;
  for (const auto& [token, link] : links_) link->tend();
  if (rounds > 0) refusals_to_arm_ = 0;
  return rounds > 0;
}

bool Worker::arm() {
  if (!is_started()) return true;
  if (ucx_.ucp_worker_arm(handle()) != UCS_OK) return false;
  // The poller reports only changes, and would sleep through an event that is already there. But
  // one that a few polls have not cleared is UCX waiting for a paused peer to answer its call.
  constexpr int most_refusals = 8;
  pollfd events{.fd = events_.number(), .events = POLLIN};
  if (::poll(&events, 1, 0) == 0) {
    refusals_to_arm_ = 0;
    return true;
  }
  if (refusals_to_arm_ == most_refusals) return true;
  ++refusals_to_arm_;
  return false;
}

Worker::Handle Worker::create_worker(bool may_lack_device) const {
  // A program may move from thread to thread, if it uses a conveyor from only one at a time.
  const ucp_worker_params_t wishes{.field_mask = UCP_WORKER_PARAM_FIELD_THREAD_MODE,
                                   .thread_mode = UCS_THREAD_MODE_SERIALIZED};
  ucp_worker_h worker = nullptr;
  const ucs_status_t status = ucx_.ucp_worker_create(context_.get(), &wishes, &worker);
  // The port may have gone down since the context listed it.
  if (status == UCS_ERR_NO_DEVICE && may_lack_device) return {nullptr, ucx_.ucp_worker_destroy};
  ucx_.check(status, "create a UCX worker");
  return {worker, ucx_.ucp_worker_destroy};
}

os::Descriptor Worker::copy_event_descriptor() const {
  constexpr const char* action = "watch a UCX worker";
  int number = -1;
  ucx_.check(ucx_.ucp_worker_get_efd(handle(), &number), action);
  return os::Descriptor::checked(::fcntl(number, F_DUPFD_CLOEXEC, 0), action);
}

void Worker::learn_attributes() {
  ucp_worker_attr_t attributes{.field_mask = UCP_WORKER_ATTR_FIELD_ADDRESS |
                                             UCP_WORKER_ATTR_FIELD_MAX_AM_HEADER};
  ucx_.check(ucx_.ucp_worker_query(handle(), &attributes), "get a UCX worker's address");
  address_.assign(reinterpret_cast<const char*>(attributes.address), attributes.address_length);
  ucx_.ucp_worker_release_address(handle(), attributes.address);
  // A header is limited to what fits one packet, which UCX tells in no other way.
  max_piece_bytes_ = attributes.max_am_header - sizeof(Envelope);
}

void Worker::ask_for_messages() {
  const auto on_message = [](void* self, const void* header, std::size_t header_bytes, void* piece,
                             std::size_t piece_bytes, const ucp_am_recv_param_t* details) {
    // No link sends by rendezvous, and such a message has no bytes to read.
    if ((details->recv_attr & UCP_AM_RECV_ATTR_FLAG_RNDV) == 0) {
      static_cast<Worker*>(self)->hand_over({static_cast<const std::byte*>(header), header_bytes},
                                            {static_cast<const std::byte*>(piece), piece_bytes});
    }
    return UCS_OK;
  };
  const ucp_am_handler_param_t handler{.field_mask = UCP_AM_HANDLER_PARAM_FIELD_ID |
                                                     UCP_AM_HANDLER_PARAM_FIELD_CB |
                                                     UCP_AM_HANDLER_PARAM_FIELD_ARG,
                                       .id = message_kind,
                                       .cb = on_message,
                                       .arg = this};
  ucx_.check(ucx_.ucp_worker_set_am_recv_handler(handle(), &handler), "receive UCX's messages");
}

/// What bears no link's token is a stranger's, or stale, and is dropped without a fault.
void Worker::hand_over(std::span<const std::byte> header, std::span<const std::byte> piece) {
  Envelope envelope;
  if (header.size() != sizeof envelope) return;
  std::memcpy(&envelope, header.data(), sizeof envelope);
  const auto addressee = links_.find(envelope.token);
  if (addressee != links_.end()) addressee->second->accept(envelope, piece);
}

}  // namespace relay::ucx
