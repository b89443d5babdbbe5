#include "bootstrap/directory_record.hpp"

#include <unistd.h>

#include <cerrno>
#include <utility>

#include "channel/secret.hpp"
#include "os/file.hpp"
#include "os/output.hpp"
#include "relay/base/error.hpp"

namespace relay::bootstrap {
namespace {

namespace fs = std::filesystem;

bool could_be_made(const fs::path& path) {
  for (fs::path folder = path.parent_path();; folder = folder.parent_path()) {
    if (::access(folder.c_str(), W_OK | X_OK) == 0) return true;
    if (errno != ENOENT || folder == folder.parent_path()) return false;
  }
}

}  // namespace

DirectoryRecord::DirectoryRecord(fs::path directory, const std::string& key)
    : directory_(std::move(directory)),
      path_(directory_ / "relay-jobs" / Secret{key}.fingerprint()) {}

DirectoryRecord::Finding DirectoryRecord::look() const {
  os::forget_missing_name(path_);
  if (::access(path_.c_str(), F_OK) == 0) return Finding::has_had_a_job;
  return errno == ENOENT && could_be_made(path_) ? Finding::no_job_yet : Finding::unknown;
}

void DirectoryRecord::write() const {
  if (look() == Finding::has_had_a_job) return;
  os::follow_output_links(directory_);
  try {
    os::make_synced_folders(directory_);
  } catch (const fs::filesystem_error& error) {
    throw Error(error.what());
  }
  os::make_folder(path_.parent_path());
  os::write_synced_file(path_, {});
  os::sync_folder(directory_);
}

}  // namespace relay::bootstrap
