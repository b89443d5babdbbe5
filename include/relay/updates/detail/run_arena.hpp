// Memory for runs of lists. Runs that are made one after the other are also replaced in that order,
// so they share huge pages, which are freed with the last of them. A run that outlasts most of its
// neighbours keeps only its own bytes.
#pragma once

#include <cstddef>
#include <memory>

namespace relay::detail {

class RunArena {
 public:
  RunArena() = default;
  /// A copy starts pages of its own.
  RunArena(const RunArena& /*other*/) {}
  RunArena& operator=(const RunArena&) = delete;
  ~RunArena() = default;

  /// Unset, and aligned as by malloc(). Throws std::bad_alloc.
  std::shared_ptr<std::byte> allocate(std::size_t bytes);

 private:
  class Pages;
  struct Ledger;

  std::weak_ptr<Pages> pages_;
  std::shared_ptr<Ledger> ledger_;
};

}  // namespace relay::detail
