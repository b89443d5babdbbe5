#include "state/owners.hpp"

#include <utility>

namespace relay::state {

detail::Bytes encode_owners(const detail::PartitionMap& map) {
  return map.is_fresh() ? detail::Bytes{} : detail::encode(map.to_numbers());
}

detail::SharedPartitionMap decode_owners(std::string_view bytes, Rank ranks) {
  const auto numbers =
      bytes.empty() ? std::vector<Rank>{} : detail::decode<std::vector<Rank>>(bytes);
  std::optional<detail::PartitionMap> map = detail::PartitionMap::from_numbers(numbers, ranks);
  if (!map) throw Error("a commit's record of who owned the keys is damaged");
  return std::make_shared<const detail::PartitionMap>(std::move(*map));
}

}  // namespace relay::state
