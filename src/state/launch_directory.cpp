#include "state/launch_directory.hpp"

#include <atomic>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "os/file.hpp"
#include "os/text.hpp"

namespace relay::state {
namespace {

constexpr std::string_view prefix = "relay-made-after-";

std::atomic<std::uint64_t> all_phases = 0;

std::vector<std::string> list_notes(const Directory& directory) {
  std::vector<std::string> names = os::list_folder(directory.path());
  std::erase_if(names, [](const std::string& name) { return !name.starts_with(prefix); });
  return names;
}

}  // namespace

std::uint64_t phases_of_all_checkpoints() {
  return all_phases;
}

void count_phases(Store& store, std::uint64_t phases) {
  all_phases += phases - std::exchange(store.counted_phases, phases);
}

void require_made_after(const Directory& directory, std::uint64_t phases) {
  if (directory.highest_serial() == 0) return;
  for (const std::string& name : list_notes(directory)) {
    if (name == concat(prefix, phases)) continue;
    throw Error(concat(
        directory.path().string(),
        " may have the commit of another Checkpoints. That one was made after ",
        name.substr(prefix.size()), " phase(s) of the program's others, and this one after ",
        phases, ". Give each that is made inside a phase its own CheckpointOptions::directory"));
  }
}

void note_made_after(const Directory& directory, std::uint64_t phases) {
  if (directory.highest_serial() > 0) return;
  for (const std::string& name : list_notes(directory)) {
    std::filesystem::remove(directory.path() / name);
  }
  os::write_synced_file(directory.path() / concat(prefix, phases), {});
}

}  // namespace relay::state
