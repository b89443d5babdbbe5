// The elements of the lists that a gather has brought, in one piece of memory. A vector for each
// would cost more than all the rest of the gather.
#pragma once

#include <algorithm>
#include <concepts>
#include <cstddef>
#include <cstdint>
#include <iterator>
#include <utility>
#include <vector>

#include "relay/updates/detail/huge_pages.hpp"

namespace relay::detail {

/// Most of what an answer costs is the first touch of its memory. Room that is never touched costs
/// nothing, so it grows in large steps.
template <typename T>
void make_room_for(std::size_t count, std::vector<T>& values) {
  if constexpr (!std::same_as<T, bool>) {
    if (count <= values.capacity()) return;
    std::vector<T> larger;
    larger.reserve(std::max(count, 4 * values.capacity()));
    ask_for_huge_pages(larger.data(), larger.capacity() * sizeof(T));
    larger.insert(larger.end(), std::make_move_iterator(values.begin()),
                  std::make_move_iterator(values.end()));
    values = std::move(larger);
  }
}

/// Where one list lies. Zero is an empty list.
struct ListExtent {
  /// A list of this length or more has a vector of its own, since its replies don't tell its
  /// length.
  static constexpr std::uint64_t long_size = 1 << 14;

  std::uint64_t first : 48 = 0;
  std::uint64_t size : 16 = 0;
};

template <typename Element>
class ListAnswers {
 public:
  /// `left` counts the elements that follow this one, up to long_size - 1.
  [[gnu::always_inline]] void add(ListExtent& list, const Element& element, std::uint64_t left) {
    if (list.size == 0) list = start(left + 1);
    if (list.size == ListExtent::long_size) [[unlikely]] {
      return long_lists_[list.first].push_back(element);
    }
    elements_[list.first + list.size - 1 - left] = element;
  }

  /// Of all lists together.
  std::size_t size() const {
    std::size_t count = used_;
    for (const std::vector<Element>& list : long_lists_) count += list.size();
    return count;
  }

  /// Once for each list.
  void move_to_end_of(std::vector<Element>& destination, ListExtent list) {
    if (list.size < ListExtent::long_size) {
      const auto first = elements_.begin() + list.first;
      destination.insert(destination.end(), first, first + list.size);
    } else if (destination.capacity() == 0) {
      destination = std::move(long_lists_[list.first]);
    } else {
      const std::vector<Element> elements = std::move(long_lists_[list.first]);
      destination.insert(destination.end(), elements.begin(), elements.end());
    }
  }

 private:
  [[gnu::always_inline]] ListExtent start(std::uint64_t size) {
    if (size == ListExtent::long_size) [[unlikely]] {
      long_lists_.emplace_back();
      return {long_lists_.size() - 1, size};
    }
    if (used_ + size > elements_.size()) [[unlikely]] {
      const std::size_t count = used_ + size + 4096 / sizeof(Element);
      make_room_for(count, elements_);
      elements_.resize(count);
    }
    return {std::exchange(used_, used_ + size), size};
  }

  /// In the order in which their lists began to arrive.
  std::vector<Element> elements_;
  std::size_t used_ = 0;
  std::vector<std::vector<Element>> long_lists_;
};

}  // namespace relay::detail
