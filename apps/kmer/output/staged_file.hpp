// A file that appears under its name whole, or not at all.
#pragma once

#include <cstdint>
#include <filesystem>
#include <string>
#include <string_view>

#include "output/protection.hpp"
#include "system/file.hpp"

namespace kmer {

class StagedFile {
 public:
  /// Throws at once if the file could not be published there.
  StagedFile(const std::string& path, Protection protection);
  StagedFile(const StagedFile&) = delete;
  StagedFile& operator=(const StagedFile&) = delete;
  ~StagedFile();

  void write_at(std::uint64_t offset, std::string_view bytes);
  void append(std::string_view bytes) { write_at(size_, bytes); }
  std::uint64_t size() const { return size_; }

  /// Waits until the disk has it all. Some file systems only now notice that they are full.
  void sync() const;
  /// After sync(). Replaces an older file of that name in one step, unless it is protected.
  void publish();

 private:
  File open_staging_file(const std::string& name);

  std::filesystem::path path_;
  std::filesystem::path staging_path_;
  Protection protection_;
  bool has_staging_name_ = false;
  File file_;
  std::uint64_t size_ = 0;
};

}  // namespace kmer
