// A name starts one job, once. This is the file that remembers it, since the processes of a job
// that was killed can hand nothing on. It is empty while a job gathers, and not once it is spent.
#pragma once

#include <chrono>
#include <filesystem>
#include <string>

namespace relay::bootstrap {

/// RELAY_JOIN_DIR, or ~/.relay. Throws StartupError if there is no home.
std::filesystem::path join_folder();

class NameRecord {
 public:
  /// Later jobs may delete a record of this age.
  static constexpr std::chrono::days lifetime{30};

  explicit NameRecord(const std::string& name);

  const std::filesystem::path& path() const { return path_; }
  bool is_spent() const;

  /// These throw Error if the folder takes no record. Only one caller's claim ever succeeds.
  bool claim() const;
  void spend() const;
  void withdraw() const;

 private:
  void prepare() const;
  void delete_old_neighbours() const;

  std::filesystem::path path_;
};

}  // namespace relay::bootstrap
