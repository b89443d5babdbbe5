#include "route/lineup.hpp"

#include <numeric>

namespace relay {
namespace {

/// Extends `borders` to `end` by groups whose widths differ by at most one.
void cut_up_to(int end, int parts, Borders& borders) {
  const int width = end - borders.back();
  for (int part = 0; part < parts; ++part) {
    borders.push_back(borders.back() + width / parts + (part < width % parts ? 1 : 0));
  }
}

void pool_up_to(int end, int min_width, Borders& borders) {
  const int width = end - borders.back();
  if (width > 0) cut_up_to(end, std::max(1, width / min_width), borders);
}

/// Puts each node where it stood at the launch, if the row is still that long. The rest fill the
/// gaps. A node's position decides which gateways it is linked by, so if all moved up after a loss,
/// few pairs of processes would have a use for the connections that they have kept.
void restore_positions(const Shape& shape, std::span<int> nodes) {
  if (nodes.size() < 2) return;
  std::vector<Rank> steps;
  for (std::size_t index = 1; index < nodes.size(); ++index) {
    steps.push_back(shape.launch_rank_of(nodes[index]) - shape.launch_rank_of(nodes[index - 1]));
  }
  const auto usual_step = steps.begin() + (std::ssize(steps) - 1) / 2;
  std::ranges::nth_element(steps, usual_step);

  constexpr int gap = -1;
  std::vector<int> row(nodes.size(), gap);
  std::vector<int> rest;
  for (const int node : nodes) {
    const std::size_t position = shape.launch_rank_of(node) / std::max(*usual_step, 1);
    if (position < row.size() && row[position] == gap) {
      row[position] = node;
    } else {
      rest.push_back(node);
    }
  }
  auto next = rest.begin();
  std::ranges::transform(row, nodes.begin(),
                         [&](int node) { return node != gap ? node : *next++; });
}

}  // namespace

Lineup::Lineup(const Shape& shape) : place_of_(shape.size()) {
  std::vector<int> nodes(shape.node_count());
  std::iota(nodes.begin(), nodes.end(), 0);
  const auto is_wider = [&](int one, int other) {
    return shape.ranks_on(one).size() > shape.ranks_on(other).size();
  };
  std::stable_sort(nodes.begin(), nodes.end(), is_wider);
  const auto narrower =
      std::ranges::find_if(nodes, [&](int node) { return is_wider(nodes[0], node); });
  restore_positions(shape, {nodes.begin(), narrower});

  rank_at_.reserve(shape.size());
  node_at_.reserve(shape.size());
  for (const int node : nodes) {
    const auto ranks = shape.ranks_on(node);
    const Stretch stretch{size(), size() + static_cast<int>(ranks.size())};
    for (const Rank rank : ranks) {
      place_of_[rank] = size();
      rank_at_.push_back(rank);
      node_at_.push_back(stretch);
    }
  }
}

Borders Lineup::cut_by_node(int min_width, int max_width) const {
  Borders borders{0};
  while (borders.back() < size()) {
    const Stretch node = node_at(borders.back());
    const int rest = size() - node.end;
    if (node.width() < min_width || (rest > 0 && rest < min_width)) break;
    cut_up_to(node.end, (node.width() + max_width - 1) / max_width, borders);
  }
  pool_up_to(size(), min_width, borders);
  return borders;
}

Borders Lineup::cut_evenly(int min_width) const {
  Borders borders{0};
  pool_up_to(size(), min_width, borders);
  return borders;
}

}  // namespace relay
