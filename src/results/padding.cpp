#include "results/padding.hpp"

#include <array>
#include <cctype>
#include <cstring>
#include <string>
#include <utility>

#include "os/text.hpp"
#include "results/container_type.hpp"

namespace relay::results {
namespace {

using detail::Bytes;

/// For the types that Python records by NumPy's names.
constexpr std::array<std::pair<std::string_view, std::string_view>, 5> names_in_numpy{
    {{"St7complexIfE", "%3Cc8"},
     {"St7complexIdE", "%3Cc16"},
     {"St7complexIeE", "%3Cc32"},
     {"PFvReE", "%3Cf16"},
     {"PFvRDF16_E", "%3Cf2"}}};

bool is_of_a_name(char letter) {
  return std::isalnum(static_cast<unsigned char>(letter)) != 0 || letter == '_';
}

/// As Python would describe the same type. A struct that lists no fields keeps its name, since
/// nothing else would tell it from another.
std::string in_python(std::string_view type) {
  std::string text;
  for (std::size_t place = 0; place < type.size(); ++place) {
    if (type[place] == '{') {
      std::size_t start = text.size();
      while (start > 0 && is_of_a_name(text[start - 1])) --start;
      const std::size_t next = type.find_first_of(":;{}", place + 1);
      if (next != std::string_view::npos && type[next] == ':') text.resize(start);
      for (const auto& [own, numpy] : names_in_numpy) {
        if (std::string_view{text}.substr(start) == own) text.replace(start, own.size(), numpy);
      }
    }
    text += type[place];
  }
  return text;
}

/// A record's text without its size.
std::string_view fields_of(std::string_view record) {
  return record.substr(0, record.rfind("; "));
}

bool is_list(std::string_view type) {
  return type.starts_with("list<") && type.ends_with('>');
}

std::string_view element_of(std::string_view list) {
  return list.substr(list.find('<') + 1, list.size() - list.find('<') - 2);
}

/// NumPy's plain bytes, such as "V20", are any array of bytes.
bool is_same_type(std::string_view stored, std::string_view wanted) {
  if (stored == wanted) return true;
  const std::size_t bytes = bytes_of(wanted);
  if (stored == "char[1]") return wanted == "char";
  if (stored != concat("%7CV", bytes, '{', 8 * bytes, " bits}")) return false;
  const std::string count = concat('[', bytes, ']');
  return wanted == "uint8" + count || wanted == "char" + count ||
         wanted == "St4byte{uint8}" + count;
}

/// Moves that many items up to `end`, and returns where they end then.
char* narrow(std::string_view items, std::size_t stored_bytes, std::size_t wanted_bytes,
             char* end) {
  for (std::size_t place = 0; place < items.size(); place += stored_bytes, end += wanted_bytes)
    std::memmove(end, &items[place], wanted_bytes);
  return end;
}

void narrow_column(Bytes& column, std::size_t stored_bytes, std::size_t wanted_bytes,
                   bool has_lists) {
  if (stored_bytes == wanted_bytes) return;
  char* end = column.data();
  if (!has_lists) end = narrow(column, stored_bytes, wanted_bytes, end);
  for (detail::Reader lists{column}; has_lists && !lists.empty();) {
    const auto count = lists.take<std::uint64_t>();
    std::memcpy(end, &count, sizeof count);
    end = narrow(lists.take_bytes(count * stored_bytes), stored_bytes, wanted_bytes,
                 end + sizeof count);
  }
  column.resize(end - column.data());
  column.shrink_to_fit();
}

}  // namespace

bool can_read_as(std::string_view stored, std::string_view wanted) {
  if (stored == wanted) return true;
  if (is_list(stored) && is_list(wanted)) {
    stored = element_of(stored);
    wanted = element_of(wanted);
  }
  const std::string same = in_python(wanted);
  if (is_same_type(stored, same)) return true;
  const std::size_t bytes = bytes_of(wanted);
  if (!stored.starts_with('{') || !stored.ends_with(" bits}") || bytes == 0 ||
      bytes > bytes_of(stored))
    return false;
  constexpr std::string_view wrapper = "{: ";
  if (!stored.starts_with(wrapper))
    return same.ends_with(" bits}") && fields_of(stored) == fields_of(same);
  stored.remove_prefix(wrapper.size());
  return is_same_type(stored.substr(0, stored.rfind(" @")), same);
}

void drop_padding(const detail::RecordLayout& stored, const detail::RecordLayout& wanted,
                  detail::Columns& columns) {
  if (stored == wanted) return;
  if (stored.is_array != wanted.is_array || stored.list_depth != wanted.list_depth ||
      stored.list_depth > 1 || stored.key_bytes < wanted.key_bytes ||
      stored.element_bytes < wanted.element_bytes)
    throw MisuseError("the container's keys or values have other sizes than were asked for");
  narrow_column(columns.keys, stored.key_bytes, wanted.key_bytes, /*has_lists=*/false);
  narrow_column(columns.values, stored.element_bytes, wanted.element_bytes, stored.list_depth > 0);
}

}  // namespace relay::results
