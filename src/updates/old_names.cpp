#include "relay/updates/detail/old_names.hpp"

#include <cmath>
#include <map>
#include <string>

#include "relay/updates/detail/stored_hash.hpp"

namespace relay::detail {
namespace {

constexpr std::string_view mark = "$_";

/// While it exists, it says what each `$_N` that this thread has met stands for.
struct Numbering {
  Numbering() { current = this; }
  Numbering(const Numbering&) = delete;
  Numbering& operator=(const Numbering&) = delete;
  ~Numbering() { current = nullptr; }

  static inline thread_local Numbering* current = nullptr;
  std::map<std::string_view, std::string> words;
};

void mix_in_letters(std::uint64_t& label, std::string_view letters) {
  for (const char letter : letters) mix_into_label(label, static_cast<unsigned char>(letter));
}

}  // namespace

void mix_in_old_name(std::uint64_t& label, std::string_view name) {
  for (std::size_t start = name.find(mark);
       Numbering::current != nullptr && start != std::string_view::npos; start = name.find(mark)) {
    // Its length comes before it, and has one digit.
    const auto length = static_cast<std::size_t>(start > 0 ? name[start - 1] - '0' : 0);
    if (length <= mark.size() || length > 9) break;
    const std::string_view own = name.substr(start, length);
    const std::string& word = Numbering::current->words.try_emplace(own, own).first->second;
    mix_in_letters(label, name.substr(0, start - 1));
    mix_in_letters(label, std::to_string(word.size()) + word);
    name.remove_prefix(start + own.size());
  }
  mix_in_letters(label, name);
}

bool holds_for_any_numbering(const std::function<bool()>& test) {
  // That takes about a second, and a label of 64 bits is still not met by chance.
  constexpr double most_tries = 1 << 18;
  Numbering numbering;
  if (test()) return true;
  if (numbering.words.empty()) return false;
  const auto count = static_cast<double>(numbering.words.size());
  const auto numbers = static_cast<std::uint64_t>(std::pow(most_tries + 1, 1 / count));
  const auto tries = static_cast<std::uint64_t>(std::pow(numbers, count));
  for (std::uint64_t next = 0; next < tries; ++next) {
    std::uint64_t digits = next;
    for (auto& [own, word] : numbering.words) {
      word = std::string{mark} + std::to_string(digits % numbers);
      digits /= numbers;
    }
    if (test()) return true;
  }
  return false;
}

}  // namespace relay::detail
