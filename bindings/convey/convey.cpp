// The functions of convey.h. Nothing in this folder throws, since it reaches Relay through relay.h.
#include "convey.h"

#include <algorithm>
#include <bit>
#include <cstdio>
#include <new>

#include "conveyor.hpp"
#include "errors.hpp"
#include "shared_job.hpp"

using relay::convey::null_conveyor;

struct convey_codec {};

const convey_codec_t convey_standard_codec{};

/// The version of bale's interface that this one follows.
const char convey_version[] = "0.6.0";

namespace {

convey_t* make(const relay::convey::Settings& settings) {
  relay_job* const job = convey_job();
  return job != nullptr ? new (std::nothrow) conveyor{job, settings} : nullptr;
}

/// Whether the arguments of a specific constructor describe a conveyor at all.
bool is_sound(size_t capacity, int order, size_t n_buffers, uint64_t options) {
  if (capacity > 0 && order >= 1 && order <= 3 && std::has_single_bit(n_buffers)) return true;
  if ((options & convey_opt_QUIET) == 0) {
    std::fputs(
        "convey: a conveyor needs a capacity above zero, an order from 1 to 3, and a number of "
        "buffers that is a power of two\n",
        stderr);
  }
  return false;
}

}  // namespace

relay_job* convey_job() {
  return relay::convey::shared_job();
}

convey_t* convey_new(size_t max_bytes, size_t, const convey_alc8r_t*, uint64_t options) {
  return make({.max_bytes = max_bytes, .options = options});
}

convey_t* convey_new_elastic(size_t item_bound, size_t max_bytes, size_t, const convey_alc8r_t*,
                             uint64_t options) {
  return make({.item_bound = item_bound, .max_bytes = max_bytes, .options = options});
}

convey_t* convey_new_simple(size_t capacity, const convey_alc8r_t* alloc, const convey_mpp_a2a_t*,
                            uint64_t options) {
  return convey_new_tensor(capacity, 1, 0, 1, alloc, options);
}

convey_t* convey_new_twohop(size_t capacity, size_t row_procs, const convey_alc8r_t* alloc,
                            uint64_t options) {
  return convey_new_tensor(capacity, 2, row_procs, 1, alloc, options);
}

convey_t* convey_new_tensor(size_t capacity, int order, size_t, size_t n_buffers,
                            const convey_alc8r_t*, uint64_t options) {
  return is_sound(capacity, order, n_buffers, options) ? make({.options = options}) : nullptr;
}

convey_t* convey_new_etensor(size_t buffer_bytes, size_t monster_bytes, int order, size_t,
                             size_t n_buffers, const convey_alc8r_t*, uint64_t options) {
  if (!is_sound(buffer_bytes, order, n_buffers, options)) return nullptr;
  // In bale an item that fits a buffer is never too large.
  return make({.item_bound = std::max(buffer_bytes, monster_bytes), .options = options});
}

int convey_free(convey_t* conveyor) {
  if (conveyor == nullptr) return convey_OK;
  const int result = conveyor->check_free();
  if (result == convey_OK) delete conveyor;
  return result;
}

int convey_begin(convey_t* conveyor, size_t item_bytes, size_t) {
  return conveyor != nullptr ? conveyor->begin(item_bytes) : null_conveyor;
}

int convey_advance(convey_t* conveyor, bool done) {
  return conveyor != nullptr ? conveyor->advance(done) : null_conveyor;
}

int convey_reset(convey_t* conveyor) {
  return conveyor != nullptr ? conveyor->reset() : null_conveyor;
}

int convey_push(convey_t* conveyor, const void* item, int64_t pe) {
  return conveyor != nullptr ? conveyor->push(item, pe) : null_conveyor;
}

int convey_pull(convey_t* conveyor, void* item, int64_t* from) {
  return conveyor != nullptr ? conveyor->pull(item, from) : null_conveyor;
}

void* convey_apull(convey_t* conveyor, int64_t* from) {
  return conveyor != nullptr ? conveyor->apull(from) : nullptr;
}

int convey_unpull(convey_t* conveyor) {
  return conveyor != nullptr ? conveyor->unpull() : null_conveyor;
}

int convey_epush(convey_t* conveyor, size_t bytes, const void* item, int64_t pe) {
  return conveyor != nullptr ? conveyor->epush(bytes, item, pe) : null_conveyor;
}

int convey_epull(convey_t* conveyor, convey_item_t* result) {
  return conveyor != nullptr ? conveyor->epull(result) : null_conveyor;
}

size_t convey_item_size(convey_t* conveyor) {
  return conveyor != nullptr ? conveyor->item_bytes() : 0;
}

uint64_t convey_features(convey_t* conveyor) {
  if (conveyor == nullptr) return 0;
  return conveyor->is_elastic() ? convey_STEADY | convey_ELASTIC : convey_STEADY;
}

int64_t convey_statistic(convey_t* conveyor, int which) {
  return conveyor != nullptr ? conveyor->statistic(which) : 0;
}

const char* convey_error_string(convey_t*, int error) {
  return relay::convey::describe(error);
}

int convey_set_codec(convey_t* conveyor, const convey_codec_t*, void*) {
  if (conveyor == nullptr) return null_conveyor;
  if (!conveyor->is_dormant()) return relay::convey::wrong_state;
  return convey_FAIL;
}
