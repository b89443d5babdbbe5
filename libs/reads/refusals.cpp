#include "reads/refusals.hpp"

#include <fcntl.h>
#include <fmt/format.h>

#include <array>
#include <cerrno>
#include <new>

#include "os/descriptor.hpp"
#include "reads/byte_source.hpp"

namespace relay::reads {

void throw_if_refused(std::string_view file_name) {
  if (errno == ENOMEM) throw std::bad_alloc{};
  if (errno == EMFILE || errno == ENFILE) throw_file_error("read", file_name);
}

void confirm_fault(std::string_view file_name, const std::function<void()>& look) {
  // More than CRAM takes at once, with its references and their indexes.
  for (std::array<os::Descriptor, 16> spares; os::Descriptor & spare : spares) {
    spare = os::Descriptor{::open("/", O_PATH | O_CLOEXEC)};
    if (!spare) throw_if_refused(file_name);
  }
  try {
    look();
  } catch (const Malformed&) {
    return;
  }
  throw os::OutOfMemory(fmt::format(
      "{} on {} could be read only at a second try, so the system has refused this process "
      "something, or a host has misread it",
      file_name, host_name()));
}

}  // namespace relay::reads
