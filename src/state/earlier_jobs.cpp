#include "state/earlier_jobs.hpp"

#include <algorithm>
#include <string>
#include <system_error>
#include <vector>

#include "job/checkpoint_numbers.hpp"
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

std::vector<fs::path> subfolders_of(const fs::path& directory, auto is_wanted) {
  std::vector<fs::path> folders;
  for (const std::string& name : os::list_folder(directory)) {
    if (std::error_code unknown; is_wanted(name) && fs::is_directory(directory / name, unknown))
      folders.push_back(directory / name);
  }
  return folders;
}

std::vector<fs::path> folders_of_named(const fs::path& directory) {
  return subfolders_of(directory, [](const std::string& name) {
    return name.starts_with(Directory::prefix_of_named);
  });
}

std::vector<fs::path> folders_of_unnamed(const fs::path& directory) {
  std::vector<fs::path> folders = subfolders_of(directory, is_subfolder_of_unnamed);
  folders.push_back(directory);
  return folders;
}

bool has_work(const fs::path& folder) {
  const std::optional<WrittenCommit> written = newest_if_readable(folder);
  return written && !written->manifest.is_untouched();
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

constexpr const char* advice_on_subfolder =
    "To go on from those, give the Checkpoints the option subfolder: \".\" for the first, "
    "\"checkpoints-2\" for the second";

std::string advice_on_other_folders(const Store& store) {
  if (store.options.name.empty()) {
    if (std::ranges::none_of(folders_of_named(store.whole_directory), has_work)) return "";
    return ". Its folders commit-of-NAME count only for a Checkpoints with a name";
  }
  if (!store.options.subfolder.empty() ||
      std::ranges::none_of(folders_of_unnamed(store.whole_directory), has_work))
    return "";
  return concat(". It also has commits that were made without a name. ", advice_on_subfolder);
}

/// Once the directory has commits with names, its user has moved on from those without.
void require_no_overlooked_commit(const Store& store) {
  const auto has_work_of_nobody = [](const fs::path& folder) {
    return has_work(folder) && Directory{folder}.newest().value_or(WrittenCommit{}).name.empty();
  };
  if (has_any_subfolder() || Directory{store.options.directory}.newest() ||
      std::ranges::none_of(folders_of_unnamed(store.whole_directory), has_work_of_nobody) ||
      std::ranges::any_of(folders_of_named(store.whole_directory), has_work))
    return;
  throw MisuseError(concat(store.whole_directory.string(), " has no commit of the name ",
                           store.options.name, ", but commits that were made without a name. ",
                           advice_on_subfolder,
                           ". To start afresh, remove them or give another directory"));
}

/// The other folders may be those of stages that the program has yet to make, or of other work.
void require_a_known_name(const Store& store) {
  // A stage may have been restored, and have committed nothing.
  const auto is_known = [](const fs::path& folder) {
    return has_work(folder) || Directory{folder}.current_claim() != no_claim;
  };
  if (!store.options.subfolder.empty() || is_known(store.options.directory)) return;
  for (const auto& [number, name] : names_of_unused_checkpoints()) {
    if (is_known(store.whole_directory / folder_of_named(name))) return;
  }
  std::string names;
  for (const fs::path& folder : folders_of_named(store.whole_directory))
    names += concat(names.empty() ? "" : ", ", folder.filename().string());
  throw MisuseError(concat("the job is to resume, but ", store.whole_directory.string(),
                           " has no commit of the name ", store.options.name, ", only ", names,
                           ". Check the name. If it may have no commit yet, give --resume=any"));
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
  const Resume resume = store.options.resume.value_or(Resume::never());
  if (!resume.goes_on()) return;
  const std::uint64_t demand = resume.least_phases();
  if (demand == 0) return require_no_overlooked_commit(store);
  Work work;
  work.add(Directory{store.options.directory}.newest());
  if (work.meets(demand)) return;
  for (const fs::path& folder : folders_of_other_stages(store)) {
    work.add(newest_if_readable(folder));
    if (work.meets(demand)) return require_a_known_name(store);
  }
  throw MisuseError(concat("the job is to resume from at least ", demand, " phase(s), but ",
                           store.whole_directory.string(), " has ", work.phases,
                           ". Check that it is the right directory, and was not emptied or put "
                           "back. To start afresh, leave out --resume. If stages have directories "
                           "of their own, or may have no commit yet, give --resume=any",
                           advice_on_other_folders(store)));
}

}  // namespace relay::state
