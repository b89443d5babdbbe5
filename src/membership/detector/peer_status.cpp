#include "membership/detector/peer_status.hpp"

namespace relay {

std::string_view describe(Unreachable why) {
  switch (why) {
    case Unreachable::silent:
      return "nothing was acknowledged";
    case Unreachable::uncallable:
      return "neither writes nor calls got through";
    case Unreachable::shut_out:
      return "its agent runs, but can't get through";
    case Unreachable::broken_in_a_pause:
      return "a connection broke during a pause, and did not come back";
    case Unreachable::takes_no_data:
      return "calls were taken, but no data on them";
    case Unreachable::timed_out_there:
      return "its agent's own calls timed out";
    case Unreachable::reset_when_challenged:
      return "something else takes calls at its agent's port";
  }
  return "unknown";
}

}  // namespace relay
