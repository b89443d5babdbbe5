// What the ranks have left running. The launcher adopts every orphan below it, so once the ranks
// have been reaped, something is left exactly if it still has a child. No process can hide from
// that, and none is judged by what it does. See journal/91-what-exit-code-0-means.md.
#pragma once

#include <sys/types.h>

#include <set>
#include <vector>

namespace relay::tool {

class Leftovers {
 public:
  /// Makes this process adopt orphans. Call it before the first rank starts.
  Leftovers();

  void note_reaped(pid_t child) { inherited_.erase(child); }

  // These are for when every rank has been reaped. An orphan counts until it has been reaped too.

  bool exist() const;
  /// The orphans and their descendants, as far as /proc shows them.
  std::vector<pid_t> list() const;
  /// Kills the orphans and their process groups. That may make new orphans.
  void kill_orphans() const;

 private:
  bool is_stranger(pid_t child) const;
  std::vector<pid_t> orphans() const;

  /// From a shell that became the launcher by exec, such as the `tee` of `> >(tee log)`.
  std::set<pid_t> inherited_;
};

std::vector<pid_t> living_members_of(pid_t group);

}  // namespace relay::tool
