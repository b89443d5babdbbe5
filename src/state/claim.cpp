#include "state/claim.hpp"

#include <fcntl.h>

#include <charconv>
#include <random>
#include <string>

#include "os/file.hpp"

namespace relay::state {

namespace fs = std::filesystem;

constexpr Claim run_bits = ~Claim{0} << 40;

namespace {

/// The file outlasts its names, so each claim has a byte of its own.
struct flock lock_of(Claim claim, short type) {
  return {
      .l_type = type, .l_whence = SEEK_SET, .l_start = static_cast<off_t>(claim >> 2), .l_len = 1};
}

os::Descriptor open_if_possible(const fs::path& path) {
  return os::Descriptor{::open(path.c_str(), O_RDONLY | O_CLOEXEC | O_NOFOLLOW | O_NONBLOCK)};
}

}  // namespace

Claim draw_claim(std::uint64_t run_key) {
  std::random_device device;
  const Claim upper = device();
  const Claim drawn = upper << 32 | device() | 1;
  return run_key == 0 ? drawn : (run_key & run_bits) | (drawn & ~run_bits);
}

bool is_of_run(Claim claim, std::uint64_t run_key) {
  return claim != no_claim && run_key != 0 && ((claim ^ run_key) & run_bits) == 0;
}

Claim ClaimFolder::current() const {
  // A copy of a directory onto an older one has both claims. Everyone then goes by the lowest.
  Claim lowest = no_claim;
  for (const std::string& name : os::list_folder(path_)) {
    Claim claim = 0;
    std::from_chars(name.data(), name.data() + name.size(), claim);
    if (name == std::to_string(claim) && (lowest == no_claim || claim < lowest)) lowest = claim;
  }
  return lowest;
}

bool ClaimFolder::has(Claim claim) const {
  return os::size_of_file(path_ / std::to_string(claim)).has_value();
}

os::Descriptor ClaimFolder::hold(Claim claim) const {
  os::Descriptor file = open_if_possible(path_ / std::to_string(claim));
  struct flock lock = lock_of(claim, F_RDLCK);
  ::fcntl(file.number(), F_OFD_SETLK, &lock);
  return file;
}

bool ClaimFolder::is_abandoned(Claim claim) const {
  const os::Descriptor file = open_if_possible(path_ / std::to_string(claim));
  struct flock lock = lock_of(claim, F_WRLCK);
  return ::fcntl(file.number(), F_OFD_GETLK, &lock) == 0 && lock.l_type == F_UNLCK;
}

bool ClaimFolder::replace(Claim old, Claim claim) const {
  // The others go first, or a job that came next could take one of them and leave this one.
  for (const std::string& name : os::list_folder(path_)) {
    if (name == std::to_string(old)) continue;
    // The name was there together with `old`, so it is no later claim.
    if (has(old)) fs::remove(path_ / name);
  }
  // A network file system may report as failed a rename that it had to send twice.
  return os::try_rename(path_ / std::to_string(old), path_ / std::to_string(claim)) || has(claim);
}

bool ClaimFolder::make_first(Claim claim, const fs::path& draft) const {
  os::make_folder(draft);
  os::write_synced_file(draft / std::to_string(claim), {});
  if (os::try_rename(draft, path_) || has(claim)) return true;
  // A stray file keeps the folder from being replaced. What is not a number is nobody's claim.
  bool had_strays = false;
  for (const std::string& name : os::list_folder(path_)) {
    if (name.find_first_not_of("0123456789") == std::string::npos) continue;
    fs::remove(path_ / name);
    had_strays = true;
  }
  if (had_strays && (os::try_rename(draft, path_) || has(claim))) return true;
  fs::remove_all(draft);
  return false;
}

}  // namespace relay::state
