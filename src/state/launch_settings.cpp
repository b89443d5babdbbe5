#include "state/launch_settings.hpp"

#include <linux/limits.h>

#include <atomic>
#include <string>
#include <string_view>
#include <system_error>
#include <utility>

#include "os/clock.hpp"
#include "os/environment.hpp"
#include "os/numbers.hpp"
#include "os/text.hpp"
#include "os/url.hpp"
#include "state/directory.hpp"

namespace relay::state {
namespace {

namespace fs = std::filesystem;

std::atomic<bool> was_subfolder_given = false;

fs::path own_folder(const fs::path& directory, const CheckpointOptions& options) {
  if (options.subfolder == ".") return directory;
  if (!options.subfolder.empty()) return directory / options.subfolder;
  return options.name.empty() ? directory : directory / folder_of_named(options.name);
}

std::optional<std::chrono::milliseconds> time_from_environment(const char* name) {
  const auto time = os::seconds_from_environment(name);
  if (!time) return std::nullopt;
  return std::chrono::ceil<std::chrono::milliseconds>(*time);
}

Resume resume_from_environment() {
  const auto text = os::text_from_environment("RELAY_RESUME");
  if (!text) return Resume::never();
  if (*text == "any") return Resume::any();
  if (const auto phases = os::parse_number<std::uint64_t>(*text); phases > 0U)
    return Resume::at_least(*phases);
  throw MisuseError(
      concat("RELAY_RESUME is \"", *text, "\", but must be a number of phases from 1 on, or any"));
}

void require_sense(const CheckpointOptions& options, const Resume& resume) {
  os::refuse_url_for_commits(options.directory.native());
  for (const auto& time : {options.commit_interval, options.notice_wait}) {
    if (time && time->count() < 0)
      throw MisuseError("the options commit_interval and notice_wait can't be negative");
  }
  const std::string& subfolder = options.subfolder;
  if (!subfolder.empty() && subfolder != "." && !is_subfolder_of_unnamed(subfolder)) {
    throw MisuseError(concat("the option subfolder is \"", subfolder,
                             R"(", but must be ".", or "checkpoints-2" and so on)"));
  }
  if (resume.least_phases() > 0 && options.directory.empty()) {
    throw MisuseError(
        "the job is to resume, but a Checkpoints has no directory. Give one, as by relay run "
        "--checkpoint-dir. If this Checkpoints is meant to be in memory only, set its option "
        "resume to Resume::never(), or to False in Python");
  }
  if (resume.goes_on() && resume.least_phases() == 0 && options.name.empty() &&
      !options.directory.empty()) {
    throw MisuseError(
        "--resume=any takes whatever is in the directory, so the Checkpoints needs a name that "
        "says what work it is for: Checkpoints{{.name = sample}}, or Checkpoints(name=sample) in "
        "Python. To keep the commits that it has made without a name, also set its option "
        "subfolder to \".\"");
  }
}

}  // namespace

std::string folder_of_named(std::string_view name) {
  std::string folder{Directory::prefix_of_named};
  for (const char letter : name) {
    if (letter == '\0') throw MisuseError("the name of a Checkpoints can't have a zero byte");
    folder += letter == '/' ? "%2F" : letter == '%' ? "%25" : std::string{letter};
  }
  if (folder.size() <= NAME_MAX) return folder;
  return concat(Directory::prefix_of_named, "%%", checksum_of(name));
}

bool is_subfolder_of_unnamed(std::string_view name) {
  constexpr std::string_view prefix = "checkpoints-";
  return name.starts_with(prefix) && os::parse_number<unsigned>(name.substr(prefix.size())) > 1U;
}

bool has_any_subfolder() {
  return was_subfolder_given;
}

void settle_options(const std::shared_ptr<Store>& store, CheckpointOptions options) {
  if (!options.copies) options.copies = os::count_from_environment("RELAY_COPIES");
  if (copies_in(options) < 0) throw MisuseError("the number of copies can't be negative");
  if (!options.commit_interval)
    options.commit_interval = time_from_environment("RELAY_COMMIT_INTERVAL_S");
  if (!options.notice_wait) options.notice_wait = time_from_environment("RELAY_NOTICE_WAIT_S");

  const auto of_launcher = os::text_from_environment("RELAY_CHECKPOINT_DIR");
  store->has_launch_directory = of_launcher && options.directory.empty();
  if (store->has_launch_directory) options.directory = *of_launcher;
  if (!options.resume) options.resume = resume_from_environment();
  require_sense(options, *options.resume);
  if (auto& interval = options.commit_interval)
    interval = std::chrono::floor<std::chrono::milliseconds>(bounded(*interval));
  if (!options.directory.empty()) {
    // The program may change its working directory.
    std::error_code error;
    store->whole_directory = fs::absolute(options.directory, error);
    if (error) throw Error(concat("could not find ", options.directory, ": ", error.message()));
    options.directory = own_folder(store->whole_directory, options);
  }
  if (!options.subfolder.empty()) was_subfolder_given = true;
  store->options = std::move(options);
}

}  // namespace relay::state
