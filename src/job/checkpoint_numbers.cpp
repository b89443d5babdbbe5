#include "job/checkpoint_numbers.hpp"

#include <algorithm>
#include <mutex>
#include <vector>

namespace relay::state {
namespace {

struct Made {
  std::mutex mutex;
  /// By number less one.
  std::vector<bool> is_destroyed;
  std::int64_t last_used = 0;
  std::map<std::int64_t, std::string> unused;
};

/// It is never destroyed, since a static Checkpoints may outlive any other static.
Made& made() {
  static auto* const instance = new Made;
  return *instance;
}

}  // namespace

std::int64_t number_new_checkpoints(const std::string& name) {
  const std::scoped_lock lock{made().mutex};
  made().is_destroyed.push_back(false);
  made().unused.emplace(std::ssize(made().is_destroyed), name);
  return std::ssize(made().is_destroyed);
}

std::int64_t checkpoints_made() {
  const std::scoped_lock lock{made().mutex};
  return std::ssize(made().is_destroyed);
}

void note_checkpoints_destroyed(std::int64_t number) {
  const std::scoped_lock lock{made().mutex};
  made().is_destroyed[number - 1] = true;
  made().unused.erase(number);
}

bool were_checkpoints_destroyed(std::int64_t number) {
  const std::scoped_lock lock{made().mutex};
  return number <= std::ssize(made().is_destroyed) && made().is_destroyed[number - 1];
}

std::map<std::int64_t, std::string> names_of_unused_checkpoints() {
  const std::scoped_lock lock{made().mutex};
  return made().unused;
}

void note_checkpoints_used(std::int64_t number) {
  const std::scoped_lock lock{made().mutex};
  made().unused.erase(number);
  made().last_used = std::max(made().last_used, number);
}

std::int64_t last_checkpoints_used() {
  const std::scoped_lock lock{made().mutex};
  return made().last_used;
}

}  // namespace relay::state
