#include "state/launch_directory.hpp"

#include <atomic>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "job/checkpoint_numbers.hpp"
#include "os/file.hpp"
#include "os/text.hpp"

namespace relay::state {
namespace {

constexpr std::string_view prefix = "relay-made-after-";
constexpr std::string_view outliving_note = "relay-outlives-a-phase";
constexpr std::string_view retry_suffix = "-and-a-retry";

std::atomic<std::uint64_t> all_phases = 0;
std::atomic<bool> may_have_made_again = false;

std::vector<std::string> list_notes(const Directory& directory) {
  std::vector<std::string> names = os::list_folder(directory.path());
  std::erase_if(names, [](const std::string& name) { return !name.starts_with(prefix); });
  return names;
}

}  // namespace

std::string point_in_program() {
  return concat(all_phases.load(), may_have_made_again ? retry_suffix : "");
}

void note_retry(const Store& store) {
  for (std::int64_t number = store.number + 1; number <= checkpoints_made(); ++number) {
    if (were_checkpoints_destroyed(number)) may_have_made_again = true;
  }
}

void count_phases(Store& store, std::uint64_t phases) {
  all_phases += phases - std::exchange(store.counted_phases, phases);
}

void require_made_after(const Directory& directory, const std::string& point,
                        const std::filesystem::path& next) {
  if (directory.highest_serial() == 0) return;
  const bool may_differ =
      std::filesystem::exists(directory.path() / outliving_note) && !std::filesystem::exists(next);
  for (const std::string& name : list_notes(directory)) {
    const bool is_shifted = name.ends_with(retry_suffix) || point.ends_with(retry_suffix);
    if (!is_shifted && (may_differ || name == concat(prefix, point))) continue;
    throw Error(concat(
        directory.path().string(),
        " may have the commit of another Checkpoints. The phases of the program's others were ",
        name.substr(prefix.size()), " when that one was made, and ", point,
        " for this one. Give this one its own CheckpointOptions::directory"));
  }
}

void note_made_after(const Directory& directory, const std::string& point) {
  if (directory.highest_serial() > 0) return;
  for (const std::string& name : list_notes(directory)) {
    std::filesystem::remove(directory.path() / name);
  }
  std::filesystem::remove(directory.path() / outliving_note);
  os::write_synced_file(directory.path() / concat(prefix, point), {});
}

void note_if_outliving(const Directory& directory, const Store& store) {
  if (!store.made_after || store.made_after == concat(all_phases - store.counted_phases)) return;
  const std::filesystem::path note = directory.path() / outliving_note;
  if (!std::filesystem::exists(note)) os::write_synced_file(note, {});
}

}  // namespace relay::state
