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
#include "os/socket.hpp"
#include "os/text.hpp"

namespace relay::os {
namespace {

constexpr const char* descriptor_variable = "RELAY_LIFELINE";
/// Shell scripts take the numbers below this for themselves.
constexpr int lowest_number = 10;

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
  own.tie_own_process();
}

bool Lifeline::is_inherited() {
  return inherited_end().has_value();
}

void Lifeline::tie_own_process() const {
  tie(::fcntl(far_end_.number(), F_DUPFD_CLOEXEC, lowest_number), ::getpid());
}

void Lifeline::untie() const {
  ::fcntl(far_end_.number(), F_SETFL, O_NONBLOCK);
}

}  // namespace relay::os
