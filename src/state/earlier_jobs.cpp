#include "state/earlier_jobs.hpp"

#include <algorithm>
#include <string>
#include <vector>

#include "os/file.hpp"
#include "os/text.hpp"
#include "state/directory.hpp"
#include "state/launch_settings.hpp"

namespace relay::state {
namespace {

namespace fs = std::filesystem;

struct Work {
  void add(const std::optional<WrittenCommit>& written) {
    if (!written) return;
    phases += written->manifest.phases;
    has_any |= !written->manifest.is_untouched();
  }

  /// Part of a resumable phase is enough to go on from.
  bool meets(std::uint64_t demand) const { return has_any && (demand == 1 || phases >= demand); }

  std::uint64_t phases = 0;
  bool has_any = false;
};

/// Its damage is for the job that needs it to report.
std::optional<WrittenCommit> newest_if_readable(const fs::path& folder) {
  try {
    return Directory{folder}.newest();
  } catch (const Error&) {
    return std::nullopt;
  }
}

std::vector<fs::path> folders_of_named(const fs::path& directory) {
  std::vector<fs::path> folders;
  for (const std::string& name : os::list_folder(directory)) {
    if (name.starts_with(Directory::prefix_of_named)) folders.push_back(directory / name);
  }
  return folders;
}

std::vector<fs::path> folders_of_unnamed(const fs::path& directory) {
  std::vector<fs::path> folders{directory};
  for (const std::string& name : os::list_folder(directory)) {
    if (is_subfolder_of_unnamed(name)) folders.push_back(directory / name);
  }
  return folders;
}

/// Those that the program's other Checkpoints may have. Without a name it has no others.
std::vector<fs::path> folders_of_other_stages(const Store& store) {
  if (store.options.name.empty()) return {};
  std::vector<fs::path> folders = folders_of_named(store.whole_directory);
  if (!store.options.subfolder.empty())
    std::ranges::copy(folders_of_unnamed(store.whole_directory), std::back_inserter(folders));
  std::erase(folders, store.options.directory);
  return folders;
}

const char* advice_on_other_folders(const Store& store) {
  const auto has_any = [](const std::vector<fs::path>& folders) {
    return std::ranges::any_of(
        folders, [](const fs::path& folder) { return newest_if_readable(folder).has_value(); });
  };
  if (store.options.name.empty()) {
    if (!has_any(folders_of_named(store.whole_directory))) return "";
    return ". Its folders commit-of-NAME count only for a Checkpoints with a name";
  }
  if (!store.options.subfolder.empty() || !has_any(folders_of_unnamed(store.whole_directory)))
    return "";
  return ". It also has commits that were made without a name. To go on from those, give the "
         "Checkpoints the option subfolder: \".\" for the first, \"checkpoints-2\" for the second";
}

}  // namespace

void require_told_to_resume(const Store& store, const WrittenCommit& written) {
  if (written.manifest.is_untouched()) return;
  if (store.options.resume.value_or(Resume::never()).goes_on()) {
    if (written.name.empty() || written.name == store.options.name) return;
    throw MisuseError(concat(store.options.directory.string(), " has a commit of the name ",
                             written.name,
                             ". Give the Checkpoints that name if this is the same work. Otherwise "
                             "give it another name, and leave out its option subfolder"));
  }
  throw MisuseError(concat(
      store.options.directory.string(), " has a commit of another job, with ",
      written.manifest.phases,
      " phase(s). If that was this same work, go on from it with relay run --resume, "
      "RELAY_RESUME=1 or the option resume of the Checkpoints. Otherwise give another directory or "
      "name, or remove that folder"));
}

void require_told_to_resume(const Store& store) {
  if (store.options.resume.value_or(Resume::never()).goes_on()) return;
  throw MisuseError(
      "this Checkpoints has the state of another job, which this process was in before. Make one "
      "for each job. If this is the same work, set its option resume to Resume::any(), or to "
      "\"any\" in Python");
}

void require_demanded_phases(const Store& store) {
  const std::uint64_t demand = store.options.resume.value_or(Resume::never()).least_phases();
  if (demand == 0) return;
  Work work;
  work.add(Directory{store.options.directory}.newest());
  if (work.meets(demand)) return;
  for (const fs::path& folder : folders_of_other_stages(store)) {
    work.add(newest_if_readable(folder));
    if (work.meets(demand)) return;
  }
  throw MisuseError(concat("the job is to resume from at least ", demand, " phase(s), but ",
                           store.whole_directory.string(), " has ", work.phases,
                           ". Check that it is the right directory, and was not emptied or put "
                           "back. To start afresh, leave out --resume. If stages have directories "
                           "of their own, or may have no commit yet, give --resume=any",
                           advice_on_other_folders(store)));
}

}  // namespace relay::state
