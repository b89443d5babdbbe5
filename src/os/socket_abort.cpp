#include "os/socket_abort.hpp"

#include <fcntl.h>
#include <sys/socket.h>

#include <tuple>

namespace relay::os {

void SocketAbort::trigger() const {
  if (!gauge_.is_open()) return;
  // Unlike the owner's number, this can't come to mean another socket once it has been checked.
  const Descriptor copy{::fcntl(number_, F_DUPFD_CLOEXEC, 0)};
  if (!copy || SocketGauge{copy}.cookie() != gauge_.cookie()) return;
  const sockaddr nowhere{.sa_family = AF_UNSPEC, .sa_data = {}};
  std::ignore = ::connect(copy.number(), &nowhere, sizeof nowhere);
}

}  // namespace relay::os
