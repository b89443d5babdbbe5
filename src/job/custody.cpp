#include "job/custody.hpp"

#include <algorithm>

namespace relay::state {

void UsedPlaces::extend_to(std::int64_t place) {
  for (; made < place; ++made) unused.push_back(made + 1);
}

void UsedPlaces::note_used(std::int64_t place) {
  extend_to(place);
  std::erase(unused, place);
}

bool UsedPlaces::is_used(std::int64_t place) const {
  return place <= made && !std::ranges::binary_search(unused, place);
}

}  // namespace relay::state
