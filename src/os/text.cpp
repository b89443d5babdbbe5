#include "os/text.hpp"

namespace relay {

std::string list_numbers(std::span<const int> numbers) {
  constexpr int max_runs = 32;
  std::string text;
  std::size_t first = 0;
  for (int run = 0; first < numbers.size(); ++run) {
    if (run == max_runs) return concat(text, " and ", numbers.size() - first, " more");
    std::size_t last = first;
    while (last + 1 < numbers.size() && numbers[last + 1] == numbers[last] + 1) ++last;
    if (run > 0) text += ", ";
    text += last == first ? concat(numbers[first]) : concat(numbers[first], '-', numbers[last]);
    first = last + 1;
  }
  return text;
}

std::string list_named(const std::string& noun, std::span<const int> numbers) {
  return concat(noun, numbers.size() == 1 ? " " : "s ", list_numbers(numbers));
}

}  // namespace relay
