// An open file, whose errors are exceptions that name it.
#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <stdexcept>
#include <string>
#include <string_view>
#include <vector>

#include "reads/host.hpp"
#include "reads/pinned_content.hpp"

namespace relay::reads {

class NoDescriptor : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

/// Throws "cannot ACTION NAME on HOST: the text of errno", with advice where there is some.
[[noreturn]] void throw_file_error(std::string_view action, std::string_view name);

[[noreturn]] void throw_changed(std::string_view name, std::string_view host = host_name());

class File {
 public:
  /// Refuses all but regular files.
  static File open_to_read(const std::string& path);
  /// TMPDIR. Such files are not encrypted, so this throws if the job is and that is on a disk.
  static std::string temporary_folder(const std::string& purpose);
  /// In TMPDIR, and without a name. `purpose` is for messages.
  static File temporary(const std::string& purpose);

  /// Takes over the descriptor. `name` is for messages.
  File(int descriptor, std::string name) : descriptor_(descriptor), name_(std::move(name)) {}
  File(File&& other) noexcept;
  File& operator=(File&&) = delete;
  ~File();

  int descriptor() const { return descriptor_; }
  const std::string& name() const { return name_; }
  std::uint64_t size() const;
  FileVersion version() const;
  /// Throws if it is another file than the pinned one, or of another size: now, and after every
  /// read. A read also throws rather than give a byte of a block that has not the pinned digest.
  void pin_to(std::shared_ptr<const PinnedContent> content);
  /// The same open file, not pinned.
  File duplicate() const;

  /// Returns fewer bytes than there is room for only at the end of the file.
  std::size_t read_at(std::uint64_t offset, std::span<char> room) const;
  void write_at(std::uint64_t offset, std::string_view bytes) const;

 private:
  void require_pinned_version() const;
  std::size_t read_unchecked(std::uint64_t offset, std::span<char> room) const;
  std::span<const char> checked_block(std::uint64_t number) const;

  int descriptor_;
  std::string name_;
  std::shared_ptr<const PinnedContent> pinned_;
  /// The last block that passed its check.
  mutable std::optional<std::uint64_t> block_number_;
  mutable std::vector<char> block_;
};

}  // namespace relay::reads
