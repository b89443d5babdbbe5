// Where the lead puts one output until all are whole: a StagedFile or a Spool.
#pragma once

#include <cstdint>
#include <string_view>

namespace kmer {

/// StagedFile says what each step means.
class OutputFile {
 public:
  virtual ~OutputFile() = default;

  /// A hint that all of these bytes will be written.
  virtual void expect(std::uint64_t /*offset*/, std::uint64_t /*bytes*/) {}
  virtual void write_at(std::uint64_t offset, std::string_view bytes) = 0;
  virtual std::uint64_t size() const = 0;
  void append(std::string_view bytes) { write_at(size(), bytes); }

  virtual void sync() const = 0;
  virtual void require_replaceable() const = 0;
  virtual void announce() = 0;
  virtual void publish() = 0;
};

}  // namespace kmer
