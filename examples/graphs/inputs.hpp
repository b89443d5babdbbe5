// Made-up inputs for the examples in this folder. Any process can make any piece of them, as it
// could read any piece of a file.
#pragma once

#include <algorithm>
#include <chrono>
#include <cstdint>
#include <cstdlib>
#include <iostream>

/// Numbers that look random. The examples also sum them up, as a checksum of their answers.
inline std::uint64_t mix(std::uint64_t first, std::uint64_t second) {
  std::uint64_t bits = (first + 1) * 0x9e3779b97f4a7c15 + second;
  bits = (bits ^ bits >> 30) * 0xbf58476d1ce4e5b9;
  bits = (bits ^ bits >> 27) * 0x94d049bb133111eb;
  return bits ^ bits >> 31;
}

/// The program's only argument.
inline std::uint64_t size_of_input(int argc, char** argv) {
  if (argc == 1) return 1'000'000;
  char* end = nullptr;
  const std::uint64_t size = std::strtoull(argv[1], &end, 10);
  if (argc == 2 && *end == '\0' && size > 0 && size < std::uint64_t{1} << 48) return size;
  std::cerr << "usage: " << argv[0] << " [SIZE], which counts vertices or bases\n";
  std::_Exit(2);
}

using Vertex = std::uint64_t;

struct Edge {
  Vertex from;
  Vertex to;
};

inline Edge downwards(Edge edge) {
  return {std::max(edge.from, edge.to), std::min(edge.from, edge.to)};
}

/// Of a random graph with hubs. A thousandth of the vertices have a tenth of the edges, and vertex
/// 0 has the most.
inline Edge random_edge(std::uint64_t number, std::uint64_t vertices) {
  const auto times = [](std::uint64_t fraction, std::uint64_t whole) {
    return static_cast<std::uint64_t>(__uint128_t{fraction} * whole >> 64);
  };
  const std::uint64_t draw = mix(number, 0);
  const std::uint64_t place = times(times(draw, times(draw, draw)), vertices);
  return {times(place * 0x9e3779b97f4a7c15, vertices), times(mix(number, 1), vertices)};
}

class Stopwatch {
 public:
  double seconds() const { return std::chrono::duration<double>{Clock::now() - start_}.count(); }

 private:
  using Clock = std::chrono::steady_clock;
  Clock::time_point start_ = Clock::now();
};

inline void report(std::uint64_t checksum, const Stopwatch& stopwatch) {
  std::cout << "checksum " << checksum << " after " << stopwatch.seconds() << " s\n";
}
