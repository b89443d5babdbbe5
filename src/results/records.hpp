// Cuts the plain bytes of a section into records, by sizes that are known only at run time.
// sections.hpp and array_shards.hpp say what a section holds.
#pragma once

#include <cstdint>
#include <cstring>
#include <limits>
#include <string_view>

#include "relay/results.hpp"
#include "relay/updates/detail/sections.hpp"

namespace relay::results {

using detail::Reader;
using detail::RecordLayout;
using detail::Section;

/// The bytes of one value, as put() has written them. Throws Error if they end too soon.
inline std::string_view take_value(Reader& reader, std::size_t element_bytes, int list_depth) {
  if (list_depth == 0) return reader.take_bytes(element_bytes);
  const std::string_view all = reader.rest();
  const auto count = reader.take<std::uint64_t>();
  if (list_depth == 1) {
    // A count beyond the bytes that are left might overflow.
    reader.take_bytes(count > all.size() ? count : count * element_bytes);
  } else {
    for (std::uint64_t done = 0; done < count; ++done)
      take_value(reader, element_bytes, list_depth - 1);
  }
  return all.substr(0, all.size() - reader.rest().size());
}

/// Calls visit(key, value) with the bytes of each. An erased key has an empty value. The key's
/// bytes may be gone after the call.
void for_each_record(const RecordLayout& layout, Section kind, std::string_view plain, auto visit) {
  Reader reader{plain};
  const auto next_value = [&] {
    return take_value(reader, layout.element_bytes, layout.list_depth);
  };
  if (!layout.is_array || kind != Section::entries) {
    while (!reader.empty()) {
      const std::string_view key = reader.take_bytes(layout.key_bytes);
      visit(key, kind == Section::erased ? std::string_view{} : next_value());
    }
    return;
  }

  using Word = std::uint64_t;
  const auto take_run = [&](Word index, Word step, Word count) {
    for (; count > 0 && !reader.empty(); --count, index += step)
      visit(std::string_view{reinterpret_cast<const char*>(&index), sizeof index}, next_value());
  };
  if (reader.empty()) return;
  const auto first = reader.take<Word>();
  if (const auto step = reader.take<Word>(); step != 0)
    return take_run(first, step, std::numeric_limits<Word>::max());
  for (Word runs = first; runs > 0; --runs) {
    const auto index = reader.take<Word>();
    const auto step = reader.take<Word>();
    take_run(index, step, reader.take<Word>());
  }
}

}  // namespace relay::results
