#include "os/lifeline.hpp"

#include <fcntl.h>
#include <poll.h>
#include <sys/socket.h>
#include <unistd.h>

#include <array>
#include <csignal>
#include <cstdlib>
#include <optional>

#include "os/environment.hpp"
#include "os/process_status.hpp"
#include "os/socket.hpp"
#include "os/text.hpp"

namespace relay::os {
namespace {

constexpr const char* descriptor_variable = "RELAY_LIFELINE";
/// Shell scripts take the numbers below this for themselves.
constexpr int lowest_number = 10;
constexpr char tug_sign = 1;

std::optional<int> inherited_end() {
  const auto number = count_from_environment(descriptor_variable);
  // A wrapper may have closed it, and the number may since have gone to something else.
  if (!number || ::fcntl(*number, F_GETSIG) != SIGKILL) return std::nullopt;
  return *number;
}

/// Has `end` kill `owner`, a process or a negated group. The owner belongs to the open file, so an
/// end can have only one.
void tie(int end, pid_t owner) {
  ::fcntl(end, F_SETOWN, owner);
  ::fcntl(end, F_SETSIG, SIGKILL);
  ::fcntl(end, F_SETFL, O_ASYNC | O_NONBLOCK);
}

}  // namespace

Lifeline::Lifeline() {
  std::array<int, 2> numbers{};
  if (::socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, numbers.data()) != 0)
    throw_system_error("create a pair of sockets");
  near_end_ = Descriptor{numbers[0]};
  const Descriptor far_end{numbers[1]};
  far_end_ = Descriptor::checked(::fcntl(far_end.number(), F_DUPFD_CLOEXEC, lowest_number),
                                 "create a pair of sockets");
}

void Lifeline::tie_own_group() const {
  tie(far_end_.number(), -::getpid());
  ::fcntl(far_end_.number(), F_SETFD, 0);
  ::setenv(descriptor_variable, concat(far_end_.number()).c_str(), 1);
}

bool Lifeline::is_held() const {
  pollfd end{.fd = near_end_.number()};
  return ::poll(&end, 1, 0) <= 0;
}

bool Lifeline::was_tugged() const {
  char first = 0;
  return ::recv(near_end_.number(), &first, 1, MSG_PEEK | MSG_DONTWAIT) == 1 && first == tug_sign;
}

void Lifeline::tug() {
  if (const auto end = inherited_end()) ::send(*end, &tug_sign, 1, MSG_DONTWAIT | MSG_NOSIGNAL);
}

/// It makes a lifeline of its own, and sends the near end along the inherited one. The launcher
/// never reads, so that end stays open exactly as long as the launcher's.
void Lifeline::tie_if_strayed() {
  const auto inherited = inherited_end();
  if (!inherited) return;
  if (::fcntl(*inherited, F_GETOWN) == -::getpgrp()) return;

  Lifeline own;
  Socket way{Descriptor::checked(::fcntl(*inherited, F_DUPFD_CLOEXEC, 0), "copy a descriptor")};
  const std::array<std::byte, 1> anything{};
  const std::array near_end{own.near_end_.number()};
  if (way.send(anything, near_end).result != Transfer::Result::moved) return;
  const int kept = ::fcntl(own.far_end_.number(), F_DUPFD_CLOEXEC, lowest_number);
  tie(kept, ::getpid());
}

Anchor::Anchor(const std::string& name) : listener_(Socket::listen(Address::local(name))) {}

Anchor::~Anchor() {
  if (listener_) listener_->stop_listening();
}

bool Anchor::holds_any_of(const std::set<int>& process_ids) try {
  const auto is_tied = [&](const Socket& call) {
    pollfd end{.fd = call.descriptor().number()};
    // A fork may hold the call, and is not tied by it.
    return process_ids.contains(call.peer_process()) && ::poll(&end, 1, 0) <= 0 &&
           !has_ended(call.peer_process());
  };
  // A stranger who keeps calling must not keep the launcher.
  constexpr int most_calls = 1 << 16;
  for (int calls = 0; listener_ && calls < most_calls; ++calls) {
    if (call_ && is_tied(*call_)) return true;
    call_.reset();
    call_ = listener_->accept();
    if (!call_) break;
  }
  return false;
} catch (const Exhausted&) {
  // A launcher may have no descriptor to spare, and that must not fail a finished job.
  return false;
}

void Anchor::tie_unless_on_a_lifeline(const std::string& name) {
  if (inherited_end()) return;
  const Address address = Address::local(name);
  Socket call = Socket::open(address);
  if (call.connect(address) != Connecting::connected) return;
  // The launcher sends none. Otherwise an older kernel has `call` shut down as it is destroyed.
  call.allow_descriptors();
  tie(::fcntl(call.descriptor().number(), F_DUPFD_CLOEXEC, lowest_number), ::getpid());
}

}  // namespace relay::os
