#include "state/unique_names.hpp"

#include <map>
#include <string>
#include <system_error>

#include "job/recovery_tracker.hpp"
#include "os/text.hpp"

namespace relay::state {
namespace {

namespace fs = std::filesystem;

/// The same for all paths that lead there.
std::string key_of(const fs::path& folder) {
  std::error_code error;
  const fs::path real = fs::weakly_canonical(folder, error);
  return ((error ? folder : real) / "").lexically_normal();
}

void require_distinct(const std::string& name, const std::string& other) {
  if (name.empty() || other.empty()) {
    throw MisuseError(
        "the job has more than one Checkpoints, so each needs a name: Checkpoints{{.name = "
        "sample}}, or Checkpoints(name=sample) in Python. One that has commits from before it had "
        "a name also needs the option subfolder. If all stand for the same work, make only one, "
        "outside the function that is retried");
  }
  if (name != other) return;
  throw MisuseError(concat("two Checkpoints of the job have the name ", name,
                           ", so one could get the other's commit. Give each a name of its own. If "
                           "both stand for the same work, make only one, outside the function "
                           "that is retried"));
}

}  // namespace

void take_name(Custody& custody, const Store& store) {
  if (custody.names.contains(store.number)) return;
  // Those that the job has yet to come to count too, so that it is refused before any work.
  std::map<std::int64_t, std::string> unused = names_of_unused_checkpoints();
  // They may be for another job.
  if (RecoveryTracker::count_jobs() > 1) unused.clear();
  for (const auto& names : {custody.names, unused}) {
    for (const auto& [number, other] : names) {
      if (number != store.number) require_distinct(store.options.name, other);
    }
  }
  if (const fs::path& folder = store.options.directory; !folder.empty()) {
    if (custody.folders.try_emplace(key_of(folder), store.number).first->second != store.number) {
      throw MisuseError(concat("two Checkpoints of the job have the folder ", folder.string(),
                               ". Give each its own subfolder"));
    }
  }
  custody.names.emplace(store.number, store.options.name);
}

}  // namespace relay::state
