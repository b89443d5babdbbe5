// Writes the counts themselves: as the lines of `jellyfish dump -c`, sorted or not, or as KFF.
#pragma once

#include <charconv>
#include <memory>
#include <span>
#include <string>

#include "dna/kmer.hpp"
#include "output/joint_output.hpp"
#include "settings.hpp"

namespace kmer {

template <KmerWord Word>
class Dump {
 public:
  using Counts = std::span<const CountedKmer<Word>>;

  virtual ~Dump() = default;

  /// No other epoch may begin between this and end_pass().
  virtual void add(Counts counts) = 0;
  /// Collective.
  virtual void end_pass() = 0;
  /// Collective, after the last pass, and before the output's own finish().
  virtual void finish() = 0;
};

template <KmerWord Word>
void append_lines(std::span<const CountedKmer<Word>> counts, int k, std::string& text) {
  constexpr std::size_t max_digits = 20;
  const std::size_t old_size = text.size();
  text.resize(old_size + counts.size() * (k + max_digits + 2));
  char* end = &text[old_size];
  for (const auto& [kmer, count] : counts) {
    end = decode(kmer, k, end);
    *end++ = ' ';
    end = std::to_chars(end, end + max_digits, count).ptr;
    *end++ = '\n';
  }
  text.resize(end - text.data());
}

/// In whatever order the counts come.
template <KmerWord Word>
class TextDump : public Dump<Word> {
 public:
  TextDump(JointOutput& output, int k) : output_(output), k_(k) {}

  void add(typename Dump<Word>::Counts counts) override {
    text_.clear();
    append_lines(counts, k_, text_);
    output_.append_lines(text_);
  }

  void end_pass() override { output_.settle(); }
  void finish() override {}

 private:
  JointOutput& output_;
  int k_;
  std::string text_;
};

/// These two take about `most_bytes` of memory at most, which must be the same in all processes.
template <KmerWord Word>
std::unique_ptr<Dump<Word>> sorted_dump(Team& team, JointOutput& output, int length,
                                        std::uint64_t most_bytes);
/// Only the lead has a `file`.
template <KmerWord Word>
std::unique_ptr<Dump<Word>> kff_dump(Team& team, OutputFile* file, const Settings& settings,
                                     std::uint64_t most_bytes);

}  // namespace kmer
