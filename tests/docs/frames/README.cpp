// A program around the README's loop, for four processes.
#include <cstdlib>
#include <relay/relay.hpp>
#include <vector>

struct Update {
  relay::Rank target;
};

int main() {
  std::vector<Update> updates;
  for (int index = 0; index < 1'000'000; ++index) updates.push_back({index % 4});
  std::vector<int> applied(4);
  const auto owner = [](Update update) { return update.target; };
  const auto apply = [&](Update /*update*/, relay::Rank from) { ++applied.at(from); };
  const auto report = [](const std::vector<relay::Rank>& /*lost*/) { std::abort(); };

#include "loop.inc"

  return applied == std::vector(4, 250'000) ? EXIT_SUCCESS : EXIT_FAILURE;
}
