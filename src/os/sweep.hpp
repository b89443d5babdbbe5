// std::erase_if for a visitor that works on each element before it decides, which that forbids.
#pragma once

namespace relay {

/// Visits each element of a list or a map, and erases those for which `visit` returns true.
template <typename Container, typename Visit>
void sweep(Container& container, Visit visit) {
  for (auto element = container.begin(); element != container.end();) {
    element = visit(*element) ? container.erase(element) : ++element;
  }
}

}  // namespace relay
