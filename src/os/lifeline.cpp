#include "os/lifeline.hpp"

#include <fcntl.h>
#include <poll.h>
#include <unistd.h>

#include <array>
#include <csignal>
#include <cstdlib>

#include "os/environment.hpp"
#include "os/text.hpp"

namespace relay::os {
namespace {

constexpr const char* descriptor_variable = "RELAY_LIFELINE";
/// Shell scripts take the numbers below this for themselves.
constexpr int lowest_number = 10;

/// A new reading end that kills `owner`, a process or a negated group, or -1. The owner belongs to
/// the open file, so a duplicate would not do.
int open_tied_end(int any_end, pid_t owner) {
  const int end =
      ::open(concat("/proc/self/fd/", any_end).c_str(), O_RDONLY | O_CLOEXEC | O_NONBLOCK);
  ::fcntl(end, F_SETOWN, owner);
  ::fcntl(end, F_SETSIG, SIGKILL);
  ::fcntl(end, F_SETFL, O_ASYNC | O_NONBLOCK);
  return end;
}

}  // namespace

Lifeline::Lifeline() {
  std::array<int, 2> numbers{};
  if (::pipe2(numbers.data(), O_CLOEXEC) != 0) throw_system_error("create a pipe");
  const Descriptor reading_end{numbers[0]};
  const Descriptor writing_end{numbers[1]};
  writing_end_ = Descriptor::checked(::fcntl(writing_end.number(), F_DUPFD_CLOEXEC, lowest_number),
                                     "create a pipe");
}

void Lifeline::tie_own_group() const {
  const Descriptor reading_end{open_tied_end(writing_end_.number(), -::getpid())};
  if (!reading_end) return;
  ::dup2(reading_end.number(), writing_end_.number());
  ::setenv(descriptor_variable, concat(writing_end_.number()).c_str(), 1);
}

bool Lifeline::is_held() const {
  // The writing end of a pipe without readers polls as an error.
  pollfd end{.fd = writing_end_.number()};
  return ::poll(&end, 1, 0) == 0;
}

void Lifeline::tie_if_strayed() {
  const auto inherited = count_from_environment(descriptor_variable);
  // A wrapper may have closed it, and the number may since have gone to something else.
  if (!inherited || ::fcntl(*inherited, F_GETSIG) != SIGKILL) return;
  if (::fcntl(*inherited, F_GETOWN) != -::getpgrp()) open_tied_end(*inherited, ::getpid());
}

}  // namespace relay::os
