// Shapes for the tests of routes and plans, the same on every run.
#pragma once

#include <algorithm>
#include <random>
#include <string>
#include <vector>

#include "os/text.hpp"
#include "route/shape.hpp"

namespace relay::samples {

inline Shape uniform(int nodes, int width) {
  return Shape::even(nodes * width, nodes);
}

/// `nodes` of one width, and then `more_nodes` of another.
inline Shape two_widths(int nodes, int width, int more_nodes, int other_width) {
  std::vector<int> widths(nodes, width);
  widths.insert(widths.end(), more_nodes, other_width);
  return Shape::of_widths(widths);
}

/// The same nodes, with their ranks dealt at random.
inline Shape shuffled(const Shape& shape, std::mt19937& random) {
  std::vector<int> node_of_rank;
  for (Rank rank = 0; rank < shape.size(); ++rank) node_of_rank.push_back(shape.node_of(rank));
  std::shuffle(node_of_rank.begin(), node_of_rank.end(), random);
  return Shape{node_of_rank};
}

/// Nodes of a usual width, among which any share has a random one, up to eight times as wide.
inline Shape ragged(int size, std::mt19937& random) {
  const auto up_to = [&](int most) { return 1 + static_cast<int>(random() % most); };
  const int usual_width = up_to(1 << up_to(7));
  const int odd_width_limit = up_to(8 * usual_width);
  const int one_odd_in = up_to(1 << up_to(7));
  std::vector<int> widths;
  for (int left = size; left > 0; left -= widths.back()) {
    widths.push_back(std::min(left, up_to(one_odd_in) == 1 ? up_to(odd_width_limit) : usual_width));
  }
  return Shape::of_widths(widths);
}

/// Several hundred shapes that are small enough to walk every route of.
inline std::vector<Shape> small_shapes() {
  std::vector<Shape> shapes;
  for (int size = 1; size <= 16; ++size) {
    for (int nodes = 1; nodes <= size; ++nodes) shapes.push_back(Shape::even(size, nodes));
  }
  for (const int prime : {17, 31, 67, 97, 131}) {
    for (const int nodes : {1, 2, 7, prime}) shapes.push_back(Shape::even(prime, nodes));
  }
  shapes.push_back(uniform(1, 128));
  shapes.push_back(two_widths(1, 150, 70, 1));
  std::mt19937 random{1};
  for (int count = 0; count < 100; ++count) {
    shapes.push_back(ragged(2 + static_cast<int>(random() % 160), random));
    shapes.push_back(shuffled(shapes.back(), random));
  }
  return shapes;
}

/// "255x16 1x1".
inline std::string describe(const Shape& shape) {
  std::string text;
  int run = 0;
  for (int node = 0; node < shape.node_count(); ++node) {
    const auto width = shape.ranks_on(node).size();
    ++run;
    if (node + 1 < shape.node_count() && shape.ranks_on(node + 1).size() == width) continue;
    text += concat(text.empty() ? "" : " ", run, "x", width);
    run = 0;
  }
  return text;
}

}  // namespace relay::samples
