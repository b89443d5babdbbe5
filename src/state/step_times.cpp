#include "state/step_times.hpp"

#include <chrono>
#include <string>

#include "os/log.hpp"

namespace relay::state {

void StepTimes::note(const char* name) {
  if (count_ < steps_.size()) steps_[count_++] = {name, Clock::now() - since_};
  resume();
}

void StepTimes::report(const Job& job, const char* what) const {
  if (job.rank() != 0 || !os::is_logged(os::LogLevel::info)) return;
  std::string list;
  for (std::size_t index = 0; index < count_; ++index) {
    const auto time = std::chrono::round<std::chrono::milliseconds>(steps_[index].time);
    list += concat(index > 0 ? ", " : "", time.count(), " ms ", steps_[index].name);
  }
  os::log(os::LogLevel::info, what, " in generation ", job.generation(), " spent ", list);
}

}  // namespace relay::state
