#include "job/checkpoint_numbers.hpp"

#include <atomic>

namespace relay::state {
namespace {

std::atomic<std::int64_t> made = 0;
std::atomic<std::int64_t> last_used = 0;

}  // namespace

std::int64_t number_new_checkpoints() {
  return ++made;
}

std::int64_t checkpoints_made() {
  return made;
}

void note_checkpoints_used(std::int64_t number) {
  std::int64_t known = last_used;
  while (known < number && !last_used.compare_exchange_weak(known, number)) {
  }
}

std::int64_t last_checkpoints_used() {
  return last_used;
}

}  // namespace relay::state
