// Figures that the kernel shows in files, by which a decoder's memory is measured.
#pragma once

#include <cstdint>
#include <filesystem>
#include <fstream>
#include <limits>
#include <optional>
#include <string>
#include <string_view>

namespace relay::reads {

/// From a file with lines of "KEY NUMBER".
inline std::optional<std::uint64_t> read_figure(const std::filesystem::path& path,
                                                std::string_view key) {
  std::ifstream file{path};
  std::string word;
  while (file >> word) {
    std::uint64_t figure = 0;
    if (word == key && file >> figure) return figure;
    file.ignore(std::numeric_limits<std::streamsize>::max(), '\n');
  }
  return std::nullopt;
}

/// What RLIMIT_DATA counts, touched or not.
inline std::optional<std::uint64_t> mapped_private_bytes() {
  const auto data_kib = read_figure("/proc/self/status", "VmData:");
  return data_kib ? std::optional{*data_kib * 1024} : std::nullopt;
}

}  // namespace relay::reads
