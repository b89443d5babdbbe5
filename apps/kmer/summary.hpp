// What the program tells its user. All of it goes to standard error.
#pragma once

#include <string>
#include <string_view>
#include <utility>

namespace kmer {

/// One line, with the program's name in front.
void print_notice(std::string_view message);

/// A few labelled lines, printed once the run has succeeded.
class Summary {
 public:
  explicit Summary(std::string lines = {}) : lines_(std::move(lines)) {}

  const std::string& lines() const { return lines_; }
  void add(std::string_view label, std::string_view text);
  void print() const;

 private:
  std::string lines_;
};

}  // namespace kmer
