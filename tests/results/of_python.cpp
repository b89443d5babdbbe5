// Reads the directory that tests/python/results_test.py has written, and prints its entries.
// Without one, it prints the texts by which a commit records the longest numbers.
#include <fmt/format.h>
#include <fmt/ranges.h>

#include <array>
#include <complex>
#include <cstdint>
#include <vector>

#include "relay/results.hpp"

namespace saved {

using Word = std::uint64_t;
using Name = std::array<char, 20>;
__extension__ using Wide = unsigned __int128;

struct Hit {
  std::uint32_t place;
  std::uint16_t length;
  RELAY_FIELDS(place, length)
};

struct Gap {
  std::uint32_t place;
  std::uint16_t width;
  RELAY_FIELDS(place, width)
};

namespace {

void print_refusal_of(auto open) {
  try {
    open();
  } catch (const relay::MisuseError&) {
    fmt::print("refused\n");
  }
}

void read(const relay::Results& results) {
  results.hash_map<Name, std::uint16_t>("named").for_each(
      [](const Name& name, auto count) { fmt::print("named {} {}\n", name.data(), count); });
  results.hash_map<Word, std::vector<std::uint8_t>>("bytes").for_each(
      [](Word key, const auto& list) { fmt::print("bytes {} {}\n", key, list); });
  results.hash_map<std::array<Word, 4>, std::int32_t>("wide").for_each(
      [](const auto& key, int count) { fmt::print("wide {} {}\n", key, count); });
  results.array<Hit>("hits").for_each(
      [](Word index, Hit hit) { fmt::print("hits {} {} {}\n", index, hit.place, hit.length); });
  results.hash_map<std::array<std::uint8_t, 3>, std::complex<float>>("raw").for_each(
      [](const auto& key, auto value) { fmt::print("raw {} {}\n", key, value.imag()); });
  print_refusal_of([&] { results.hash_map<Name, std::int16_t>("named"); });
  print_refusal_of([&] { results.hash_map<std::array<char, 19>, std::uint16_t>("named"); });
  print_refusal_of([&] { results.hash_map<Word, std::uint8_t>("bytes"); });
  print_refusal_of([&] { results.array<Gap>("hits"); });
}

}  // namespace
}  // namespace saved

int main(int argc, char** argv) try {
  using relay::detail::description_of;
  if (argc > 1) {
    saved::read(relay::Results{argv[1]});
  } else {
    fmt::print("{}\n{}\n", description_of<long double>(), description_of<saved::Wide>());
  }
  return 0;
} catch (const std::exception& error) {
  std::printf("threw: %s\n", error.what());
  return 1;
}
