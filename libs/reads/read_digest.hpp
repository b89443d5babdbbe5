// What shows that two files have the same reads, however those are written down.
#pragma once

#include <compare>
#include <cstdint>
#include <map>
#include <vector>

#include "crew/attendant.hpp"
#include "reads/input_file.hpp"

namespace relay::reads {

/// These depend neither on the order of the reads, nor on how they are written down or shared out.
struct ReadTotals {
  std::uint64_t records = 0;
  std::uint64_t bases = 0;
  /// Of all letters. It tells apart most inputs of one size, such as the two of a pair.
  std::uint64_t sum_of_codes = 0;

  void operator+=(const ReadTotals& other) {
    records += other.records;
    bases += other.bases;
    sum_of_codes += other.sum_of_codes;
  }
  auto operator<=>(const ReadTotals&) const = default;
};

/// By the input's number.
using TotalsByInput = std::map<std::uint64_t, ReadTotals>;

/// The inputs that have the same totals as another. Only those need digest_reads().
std::vector<std::size_t> inputs_with_equal_totals(const TotalsByInput& all);

/// Of the reads' names up to a blank, and of their bases in upper case with T for U, in any order.
/// Throws Malformed.
std::uint64_t digest_reads(crew::Attendant& attendant, const InputFile& input);

}  // namespace relay::reads
