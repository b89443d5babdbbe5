// Records in the bits that they need. It is part of format 5.
//
// Records are sorted by their key's first word, or by its hash, which can be undone, and only the
// gaps are kept. A process owns a narrow range of hashes, so that also drops the bits that name the
// owner. The rest of a record is cut into words. Each such column is coded in groups of 32 words,
// without the bits that are zero in all of them. Lists keep their order, and have columns for
// their keys and counts, and for all their elements. See journal/1881-fewer-bytes-for-a-table.md.
#pragma once

#include <cstddef>
#include <span>
#include <string_view>

#include "relay/updates/detail/sections.hpp"

namespace relay::detail {

/// There is at least one record. A shape without a key, or of lists, keeps their order.
void append_columns(Bytes& coded, std::string_view records, const RecordShape& shape);

/// Fills `records`. Returns false if `coded` does not fit.
bool expand_columns(std::string_view coded, const RecordShape& shape, std::span<char> records);

}  // namespace relay::detail
