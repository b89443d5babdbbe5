// Which targets a conveyor's items may have.
#pragma once

namespace relay {

enum class Reach {
  everyone,
  /// Only the neighbours in the RankTree. See journal/2001-collectives-need-no-mesh.md.
  along_the_tree,
};

/// While it lives, the conveyors that this thread makes reach only along the tree. It is no option,
/// since a program's pushes are not checked against it.
class ReachesAlongTheTree {
 public:
  ReachesAlongTheTree() { in_force = Reach::along_the_tree; }
  ~ReachesAlongTheTree() { in_force = Reach::everyone; }
  ReachesAlongTheTree(const ReachesAlongTheTree&) = delete;
  ReachesAlongTheTree& operator=(const ReachesAlongTheTree&) = delete;

  static Reach current() { return in_force; }

 private:
  static inline thread_local Reach in_force = Reach::everyone;
};

}  // namespace relay
