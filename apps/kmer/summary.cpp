#include "summary.hpp"

#include <fmt/format.h>

#include <cstdio>

namespace kmer {

void print_notice(std::string_view message) {
  std::fputs(fmt::format("relay-kmer: {}\n", message).c_str(), stderr);
}

void Summary::add(std::string_view label, std::string_view text) {
  lines_ += fmt::format("{:<9}{}\n", label, text);
}

void Summary::print() const {
  std::fputs(lines_.c_str(), stderr);
}

}  // namespace kmer
