// Python fills its keys and values up to a few widths, and its records have no names. So the type
// that reads one of its containers may have another text, and fewer bytes. See
// python/relay/_layout.py.
#pragma once

#include <string_view>

#include "relay/results.hpp"

namespace relay::results {

/// Both are texts of description_of().
bool can_read_as(std::string_view stored, std::string_view wanted);

/// In place. Throws MisuseError unless the two differ only in that `stored` is wider.
void drop_padding(const detail::RecordLayout& stored, const detail::RecordLayout& wanted,
                  detail::Columns& columns);

}  // namespace relay::results
