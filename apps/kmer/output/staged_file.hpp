// A file that appears under its name whole, or not at all.
//
// A writer may be paused just before its rename, be named lost, and wake much later. No check can
// be one step with a rename, so later writers fence it: they remove the name that it renames from.
#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "libraries.hpp"
#include "output/output_file.hpp"
#include "output/protection.hpp"
#include "output/writer_notes.hpp"
#include "reads/file.hpp"

namespace kmer {

/// What becomes of a link that has the file's name.
enum class Link : std::uint8_t { followed, replaced };

class StagedFile final : public OutputFile {
 public:
  /// Throws at once if the file could not be published there.
  StagedFile(const std::string& path, Protection protection, Link link = Link::followed);
  StagedFile(const StagedFile&) = delete;
  StagedFile& operator=(const StagedFile&) = delete;
  ~StagedFile() override;

  void expect(std::uint64_t offset, std::uint64_t bytes) override;
  void write_at(std::uint64_t offset, std::string_view bytes) override;
  std::uint64_t size() const override { return size_; }
  const File& file() const { return file_; }

  /// Takes on the mode and owner of an older file of that name, and waits until the disk has it
  /// all. Some file systems only now notice that they are full.
  void sync() const override;
  /// Throws if what has that name by now may not be replaced.
  void require_replaceable() const override;
  /// After sync(), for a name that others may write too. Notes who else is about to publish under
  /// it, and then gives this file a hidden name by which later writers find it.
  void announce() override;
  /// After sync(). Replaces an older file of that name in one step, unless it is protected. Fences
  /// the writers that announce() has noted, and throws if a later one has fenced this one.
  /// Without announce(), no file may have that name yet.
  void publish() override;

  /// From now on, Ctrl-C and the like remove the announced files before they end this process.
  static void clean_up_when_interrupted();

 private:
  File open_staging_file(const std::string& name);
  void link_as(const std::filesystem::path& name) const;
  void take_announced_name();
  void remove_hidden_names() const noexcept;
  void fence_earlier_writers() const;

  std::filesystem::path path_;
  std::filesystem::path staging_path_;
  Protection protection_;
  bool has_staging_name_ = false;
  File file_;
  std::uint64_t size_ = 0;
  std::uint64_t unflushed_bytes_ = 0;
  /// Of the hidden name. Empty until announce().
  std::string tag_;
  /// Their tags.
  std::vector<std::string> earlier_writers_;
  std::optional<WriterNotes> notes_;
};

}  // namespace kmer
