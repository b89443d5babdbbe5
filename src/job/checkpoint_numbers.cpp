#include "job/checkpoint_numbers.hpp"

#include <atomic>
#include <mutex>
#include <vector>

namespace relay::state {
namespace {

std::atomic<std::int64_t> last_used = 0;

struct Made {
  std::mutex mutex;
  /// By number less one.
  std::vector<bool> is_destroyed;
};

/// It is never destroyed, since a static Checkpoints may outlive any other static.
Made& made() {
  static auto* const instance = new Made;
  return *instance;
}

}  // namespace

std::int64_t number_new_checkpoints() {
  const std::scoped_lock lock{made().mutex};
  made().is_destroyed.push_back(false);
  return std::ssize(made().is_destroyed);
}

std::int64_t checkpoints_made() {
  const std::scoped_lock lock{made().mutex};
  return std::ssize(made().is_destroyed);
}

void note_checkpoints_destroyed(std::int64_t number) {
  const std::scoped_lock lock{made().mutex};
  made().is_destroyed[number - 1] = true;
}

bool were_checkpoints_destroyed(std::int64_t number) {
  const std::scoped_lock lock{made().mutex};
  return number <= std::ssize(made().is_destroyed) && made().is_destroyed[number - 1];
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
