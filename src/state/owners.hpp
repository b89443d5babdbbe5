// A PartitionMap as a manifest has it.
#pragma once

#include <string_view>

#include "relay/updates/detail/encoding.hpp"
#include "relay/updates/detail/partition_map.hpp"

namespace relay::state {

/// A fresh map has no bytes.
detail::Bytes encode_owners(const detail::PartitionMap& map);

/// Throws Error unless the bytes are of a map for that many ranks.
detail::SharedPartitionMap decode_owners(std::string_view bytes, Rank ranks);

}  // namespace relay::state
