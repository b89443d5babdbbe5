// The negative results of convey.h. Their numbers are bale's, since programs print them.
#pragma once

#include "convey.h"

namespace relay::convey {

enum Error : int {
  wrong_state = -1,
  bad_argument = -2,
  null_conveyor = -3,
  bad_rank = -4,
  epoch_failed = convey_error_FAILED,
  not_elastic = -8,
  wrong_size = -9,
  too_large = -10,
  zero_size = -11,
};

const char* describe(int result);

}  // namespace relay::convey
