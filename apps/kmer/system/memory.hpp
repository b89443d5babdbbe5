// How much memory this process uses and how much is left.
#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>
#include <string>
#include <vector>

namespace kmer {

/// "1.5 GiB"
std::string describe_bytes(std::uint64_t bytes);

/// The message for a process that has run out, with `cause` as the middle of the sentence.
std::string out_of_memory(const std::string& cause);

/// The same without its beginning, which names the host.
std::string with_advice(const std::string& cause);

/// The cause for a process that passes --max-memory.
std::string need_beyond(std::uint64_t limit_bytes);

/// Once a failed attempt has freed large tables, glibc would grow the next ones in its heap, where
/// each size that they outgrow stays resident. This has it unmap large blocks from now on.
void return_freed_memory();

struct GroupLayout;

/// Linux grants memory that it does not have, and then kills a process. The survivors would redo
/// the work with less memory still, so it is better to stop while there is some left.
class MemoryGuard {
 public:
  /// `limit_bytes` is for this process alone. Without one, the host and the control groups set it.
  explicit MemoryGuard(std::optional<std::uint64_t> limit_bytes);

  /// Throws if memory is short.
  void check() const;
  /// The cause, if the host or a control group would be short with that much more in use.
  std::optional<std::string> find_shortage(std::uint64_t more_bytes) const;
  /// How much more this process may take, if the others on its host take as much.
  std::uint64_t room_bytes(int processes_on_host) const;
  std::optional<std::uint64_t> limit_bytes() const { return limit_bytes_; }
  /// What this process has now, with its share of what it shares.
  std::uint64_t resident_bytes() const;
  /// The most that this process was seen to have.
  std::uint64_t peak_bytes() const;

 private:
  struct LimitedGroup {
    std::filesystem::path figures;
    std::uint64_t limit_bytes = 0;
    const GroupLayout* layout = nullptr;
  };

  struct Use {
    const char* holder = nullptr;
    std::uint64_t used_bytes = 0;
    std::uint64_t total_bytes = 0;
  };

  void find_limited_groups(const GroupLayout& layout);
  std::uint64_t usable_limit_bytes() const;
  /// Of the host and the limited groups.
  std::vector<Use> shared_uses() const;

  std::optional<std::uint64_t> limit_bytes_;
  std::uint64_t host_bytes_;
  std::vector<LimitedGroup> groups_;

  // What has been seen.
  mutable std::uint64_t shared_bytes_ = 0;
  mutable std::uint64_t others_bytes_ = 0;
  mutable std::uint64_t peak_bytes_ = 0;
};

}  // namespace kmer
