// One list of a KeyedLists, to be read without a std::vector.
#pragma once

#include <memory>
#include <span>
#include <utility>

namespace relay {

/// A span of the list's elements, which is valid until the next update. A plain span that is taken
/// from it must not outlive it, since it may hold the only copy of them that is in one piece.
template <typename Element>
class ListView : public std::span<const Element> {
 public:
  /// For a key that the part lacks.
  ListView() = default;
  explicit ListView(std::span<const Element> elements, std::shared_ptr<const void> owner = nullptr)
      : std::span<const Element>(elements), owner_(std::move(owner)), is_found_(true) {}

  /// Whether the part has the key. Its list may still be empty.
  bool is_found() const { return is_found_; }

 private:
  std::shared_ptr<const void> owner_;
  bool is_found_ = false;
};

}  // namespace relay
