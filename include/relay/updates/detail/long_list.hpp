// A list that is too long to be copied at each merge of runs. It grows where it lies, and its key
// has only empty rows in the runs. See journal/2260-a-long-list-grows-where-it-lies.md.
#pragma once

#include <cstddef>

#include "relay/updates/detail/growing_bytes.hpp"

namespace relay::detail {

template <typename Key>
struct LongList {
  /// A row that would have this many bytes makes its list a long one. Each is a mapping, of which a
  /// process may have 65,000.
  static constexpr std::size_t least_bytes = std::size_t{2} << 20;

  Key key;
  GrowingBytes elements = {};
  /// So many of their bytes are from before the last seal.
  std::size_t sealed_bytes = 0;
};

}  // namespace relay::detail
