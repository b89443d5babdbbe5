#include "updates/pending_sums.hpp"

#include <bit>
#include <cstring>
#include <vector>

namespace relay::detail {

// So the first bytes of a wide sum are the sum of narrower integers, with a sign or without.
static_assert(std::endian::native == std::endian::little);

void PendingSums::add(std::span<const std::byte> item) {
  Key key{};
  std::uint64_t amount = 0;
  std::memcpy(key.data(), item.data(), layout_.key_bytes);
  std::memcpy(&amount, &item[layout_.amount_offset], layout_.amount_bytes);
  sums_.find_or_insert(key) += amount;
}

void PendingSums::for_each(const std::function<void(std::span<const std::byte>)>& visit) const {
  std::vector<std::byte> item(layout_.item_bytes);
  sums_.for_each([&](const Key& key, std::uint64_t sum) {
    std::memcpy(item.data(), key.data(), layout_.key_bytes);
    std::memcpy(&item[layout_.amount_offset], &sum, layout_.amount_bytes);
    visit(item);
  });
}

}  // namespace relay::detail
