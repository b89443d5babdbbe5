// Finds the paths of a graph whose nodes lie in many processes, such as the contigs of a de Bruijn
// graph. The number of epochs grows only with the logarithm of the longest. Link Relay::paths.
//
//   relay::Paths paths;
//   for (const Node& node : own_nodes) paths.add(node.id, node.at_front, node.at_back);
//   const relay::Status status = paths.contract(job, [&](const relay::Path& path) { ... });
//
// docs/pipeline.md has the rest.
#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <span>

#include "relay/job.hpp"

namespace relay {

/// A node has a front and a back, and a path may pass through it either way.
struct PathStep {
  std::uint64_t node = 0;
  /// Whether the path enters it by its back.
  bool is_reversed = false;

  bool operator==(const PathStep&) const = default;
};

/// It is the same in a job of any size. It begins with the lower of its two outer nodes. A cycle,
/// or a node by itself, begins with its lowest node, which is not reversed.
struct Path {
  /// Valid during the call that gets it.
  std::span<const PathStep> steps;
  bool is_cycle = false;
};

class Paths {
 public:
  Paths();
  Paths(Paths&& other) noexcept;
  Paths& operator=(Paths&& other) noexcept;
  ~Paths();

  /// One process adds each node, and any may. `via_front` is the next step of a path that leaves
  /// the node by its front, and `via_back` by its back. Two ends are joined if each names the
  /// other.
  void add(std::uint64_t node, std::optional<PathStep> via_front, std::optional<PathStep> via_back);

  /// Every process calls it, between phases. Each node is then in one path, and one process calls
  /// visit(path) for each path, which may update containers. It leaves this object empty.
  [[nodiscard]] Status contract(const Job& job, const std::function<void(const Path&)>& visit);

 private:
  struct Nodes;

  std::unique_ptr<Nodes> nodes_;
};

}  // namespace relay
