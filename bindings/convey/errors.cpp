#include "errors.hpp"

namespace relay::convey {

const char* describe(int result) {
  if (result > 0) return "success";
  switch (result) {
    case 0:
      return "not now, which is no error";
    case wrong_state:
      return "the conveyor's state does not allow this call";
    case bad_argument:
      return "an argument is NULL or out of range";
    case null_conveyor:
      return "the conveyor is NULL";
    case bad_rank:
      return "the job has no such PE";
    case epoch_failed:
      return "the epoch failed";
    case not_elastic:
      return "this call needs an elastic conveyor";
    case wrong_size:
      return "the next item has another size, so use convey_epull";
    case too_large:
      return "the item is larger than this conveyor allows";
    case zero_size:
      return "the item size must be above zero";
    default:
      return "no such error";
  }
}

}  // namespace relay::convey
