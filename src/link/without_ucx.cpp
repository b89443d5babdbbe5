// Takes the place of ucx/ in a build without it.
#include "link/adapter.hpp"
#include "relay/base/error.hpp"

namespace relay {
namespace {

[[noreturn]] void refuse() {
  throw MisuseError(
      "can't use UCX: Relay was built without it. Build with -DRELAY_WITH_UCX=ON, or set the "
      "option fabric (RELAY_FABRIC) to tcp");
}

}  // namespace

void check_built(Fabric fabric) {
  if (fabric != Fabric::tcp) refuse();
}

std::unique_ptr<Adapter> open_adapter(os::Poller&, const Adapter::Settings&) {
  refuse();
}

}  // namespace relay
