// Where a restore puts the entries of a shard that belong to other processes.
#pragma once

#include <span>

#include "relay/base/rank.hpp"
#include "relay/updates/detail/sections.hpp"

namespace relay::detail {

struct Dealing {
  /// Of what is dealt. Its owners are told the same.
  Section kind = Section::entries;
  Rank self = 0;
  std::span<Bytes> by_owner;
};

/// Takes the value of a record of that kind.
template <typename Value>
[[gnu::always_inline]] inline void take_saved(Reader& saved, Section kind, Value& value) {
  if constexpr (Sequence<Value>) {
    if (kind == Section::appended) {
      Reader whole = saved;
      saved.skip<Value>();
      const auto count = whole.take<std::uint64_t>();
      value.resize(value.size() + count);
      return whole.take_each(std::span{value}.last(count));
    }
  }
  saved.take_into(value);
}

}  // namespace relay::detail
