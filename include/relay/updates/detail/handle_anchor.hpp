// Ties a container to its thread handles, which may outlive it, as a thread-local one does.
#pragma once

#include <atomic>
#include <memory>

#include "relay/updates/updates.hpp"

namespace relay::detail {

/// Make it the container's last member, so that the handles are cut loose before anything goes.
class HandleAnchor {
 public:
  struct Shared {
    std::atomic<bool> is_gone = false;
    /// The handles that are using the container now. Each counts itself before it reads `is_gone`.
    std::atomic<int> visitors = 0;
    std::atomic<int> handles_with_updates = 0;
  };

  explicit HandleAnchor(Updates& updates) : updates_(updates) {}
  HandleAnchor(const HandleAnchor&) = delete;
  HandleAnchor& operator=(const HandleAnchor&) = delete;
  /// Fails the job if a handle still holds updates.
  ~HandleAnchor();

  Updates& updates() const { return updates_; }
  const std::shared_ptr<Shared>& shared() const { return shared_; }

 private:
  Updates& updates_;
  std::shared_ptr<Shared> shared_ = std::make_shared<Shared>();
};

}  // namespace relay::detail
