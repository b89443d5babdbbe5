// Reads all of a commit, as a restore would have to, and counts its entries.
#pragma once

#include <cstddef>
#include <cstdint>
#include <map>
#include <set>
#include <string>

#include "results/commit_reader.hpp"

namespace relay::tool {

struct Verification {
  /// By the container's number, if its types tell its sizes and all of it could be read.
  std::map<std::size_t, std::uint64_t> entries;
  /// Messages, which name the files.
  std::set<std::string> faults;
};

/// Each of the threads holds one part of one container at a time.
Verification verify(const results::CommitReader& commit, std::size_t threads);

}  // namespace relay::tool
