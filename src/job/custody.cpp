#include "job/custody.hpp"

#include <algorithm>

namespace relay::state {

void UsedNumbers::extend_to(std::int64_t number) {
  for (; made < number; ++made) unused.push_back(made + 1);
}

void UsedNumbers::note_used(std::int64_t number) {
  extend_to(number);
  std::erase(unused, number);
}

bool UsedNumbers::is_used(std::int64_t number) const {
  return number <= made && !std::ranges::binary_search(unused, number);
}

}  // namespace relay::state
