#include "phases.hpp"

#include <cstdint>
#include <utility>

namespace relay::python {

void Phases::add_gather(std::shared_ptr<void> gather, std::weak_ptr<void> user) {
  // To agree takes a conveyor, which a script that makes only a few is spared.
  constexpr std::size_t few_gathers = 4;
  gathers.push_back({std::move(gather), std::move(user)});
  if (!collectives && gathers.size() <= few_gathers) return;
  if (!collectives) collectives.emplace(updates.job());

  std::vector<std::uint8_t> is_used(gathers.size());
  for (std::size_t index = 0; index < gathers.size(); ++index) {
    is_used[index] = gathers[index].user.expired() ? 0 : 1;
  }
  const auto is_used_anywhere = collectives->all_reduce(is_used, Max{});
  if (!is_used_anywhere) return;
  for (std::size_t index = 0; index < gathers.size(); ++index) {
    if ((*is_used_anywhere)[index] == 0) gathers[index].gather.reset();
  }
  std::erase_if(gathers, [](const UsedGather& each) { return each.gather == nullptr; });
}

}  // namespace relay::python
