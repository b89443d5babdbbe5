// A shard, told as the words in which it differs from an earlier one of the same size.
#pragma once

#include <cstdint>
#include <optional>
#include <string_view>
#include <vector>

#include "relay/updates/detail/encoding.hpp"

namespace relay::state {

/// A bit for each word of 8 bytes that may differ. The bytes past the last 64 words always may.
using ChangedWords = std::vector<std::uint64_t>;

/// Nothing if the sizes differ, or if a sample shows too many changes for a delta to pay.
std::optional<ChangedWords> find_changes(std::string_view base, std::string_view shard);

/// Makes `later` cover both steps. They must be of shards of one size.
void add_changes(ChangedWords& later, const ChangedWords& earlier);

/// Whether the delta is enough smaller than the shard to be worth applying.
bool does_delta_pay(const ChangedWords& changes);

void append_delta(detail::Bytes& bytes, std::string_view shard, const ChangedWords& changes);

/// Overwrites `shard`. Throws Error unless that comes out as the sender had it.
void apply_delta(std::string_view base, std::string_view delta, detail::Bytes& shard);

/// A delta against zeros. Nothing if that does not pay.
std::optional<detail::Bytes> leave_out_zeros(std::string_view bytes);
void put_back_zeros(std::size_t size, std::string_view packed, detail::Bytes& bytes);

}  // namespace relay::state
