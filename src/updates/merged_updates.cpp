#include "updates/merged_updates.hpp"

#include <cstring>
#include <vector>

namespace relay::detail {

bool MergedUpdates::add(std::span<const std::byte> item) {
  Key key{};
  MergeRule::Field field = 0;
  std::memcpy(key.data(), item.data(), rule_.key_bytes);
  std::memcpy(&field, &item[rule_.field_offset], rule_.field_bytes);
  bool is_first = false;
  auto& merged = merged_.find_or_insert(key, [&](MergeRule::Field /*fresh*/) { is_first = true; });
  merged = is_first ? field : rule_.merge(merged, field);
  return is_first;
}

void MergedUpdates::for_each(const std::function<void(std::span<const std::byte>)>& visit) const {
  std::vector<std::byte> item(rule_.item_bytes);
  merged_.for_each([&](const Key& key, MergeRule::Field field) {
    std::memcpy(item.data(), key.data(), rule_.key_bytes);
    std::memcpy(&item[rule_.field_offset], &field, rule_.field_bytes);
    visit(item);
  });
}

}  // namespace relay::detail
