#include "os/listen_queue.hpp"

#include <arpa/inet.h>
#include <linux/inet_diag.h>
#include <linux/netlink.h>
#include <linux/sock_diag.h>
#include <netinet/tcp.h>

#include "os/descriptor.hpp"

namespace relay::os {

/// Asks for the socket that a call would reach. A dump would walk all the machine's listeners.
bool is_listen_queue_full(const Address& address) {
  const Descriptor kernel{::socket(AF_NETLINK, SOCK_DGRAM | SOCK_CLOEXEC, NETLINK_SOCK_DIAG)};
  struct {
    nlmsghdr header;
    inet_diag_req_v2 body;
  } request{};
  request.header.nlmsg_len = sizeof request;
  request.header.nlmsg_type = SOCK_DIAG_BY_FAMILY;
  request.header.nlmsg_flags = NLM_F_REQUEST;
  request.body.sdiag_family = static_cast<std::uint8_t>(address.family());
  request.body.sdiag_protocol = IPPROTO_TCP;
  request.body.id.idiag_sport = htons(address.port());
  ::inet_pton(address.family(), address.ip().c_str(), request.body.id.idiag_src);
  request.body.id.idiag_cookie[0] = request.body.id.idiag_cookie[1] = INET_DIAG_NOCOOKIE;
  if (!kernel || ::send(kernel.number(), &request, sizeof request, 0) < 0) return false;

  struct {
    nlmsghdr header;
    inet_diag_msg listener;
  } reply{};
  // The kernel has answered during the call before, so there is nothing to wait for.
  if (::recv(kernel.number(), &reply, sizeof reply, MSG_DONTWAIT) != sizeof reply) return false;
  // For a listener, these are the queue's length and its limit, which it may pass by one.
  return reply.header.nlmsg_type == SOCK_DIAG_BY_FAMILY &&
         reply.listener.idiag_state == TCP_LISTEN &&
         reply.listener.idiag_rqueue > reply.listener.idiag_wqueue;
}

}  // namespace relay::os
