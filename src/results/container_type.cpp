#include "results/container_type.hpp"

#include <algorithm>
#include <climits>
#include <utility>

#include "os/numbers.hpp"

namespace relay::results {
namespace {

/// No container has larger keys or values, so no product of sizes overflows.
constexpr std::size_t most_bytes = std::size_t{1} << 30;

bool take_prefix(std::string_view& text, std::string_view prefix) {
  if (!text.starts_with(prefix)) return false;
  text.remove_prefix(prefix.size());
  return true;
}

bool take_suffix(std::string_view& text, std::string_view suffix) {
  if (!text.ends_with(suffix)) return false;
  text.remove_suffix(suffix.size());
  return true;
}

/// 0 if the text does not end with a sound one.
std::size_t take_last_number(std::string_view& text) {
  const std::size_t start = text.find_last_not_of("0123456789") + 1;
  const std::size_t number = os::parse_number<std::size_t>(text.substr(start)).value_or(0);
  text = text.substr(0, start);
  return number <= most_bytes ? number : 0;
}

/// Takes up to the first semicolon outside all braces, and that too. Empty if there is none.
std::string_view take_field(std::string_view& fields) {
  int depth = 0;
  for (std::size_t end = 0; end < fields.size(); ++end) {
    depth += (fields[end] == '{' ? 1 : 0) - (fields[end] == '}' ? 1 : 0);
    if (fields[end] == ';' && depth == 0)
      return std::exchange(fields, fields.substr(end + 1)).substr(0, end);
  }
  return {};
}

/// Of a type that lies from `first` up to at most `end`.
void find_bools(std::string_view type, std::size_t first, std::size_t end,
                std::vector<std::size_t>& offsets) {
  const std::size_t bytes = bytes_of(type);
  if (bytes == 0 || first + bytes > end) return;
  if (type == "bool") return offsets.push_back(first);
  if (type.ends_with(']')) {
    const std::string_view element = type.substr(0, type.rfind('['));
    for (std::size_t next = first; next < first + bytes; next += bytes_of(element))
      find_bools(element, next, end, offsets);
  } else if (take_prefix(type, "{")) {
    // Each reads "name: type @first bit+bits".
    for (std::string_view field; !(field = take_field(type)).empty();) {
      const std::size_t bits = take_last_number(field);
      take_suffix(field, "+");
      const std::size_t first_bit = take_last_number(field);
      take_suffix(field, " @");
      const std::string_view inner = field.substr(std::min(field.find(": ") + 2, field.size()));
      if (bits == CHAR_BIT * bytes_of(inner))
        find_bools(inner, first + first_bit / CHAR_BIT, end, offsets);
    }
  }
}

}  // namespace

std::size_t bytes_of(std::string_view type) {
  std::size_t count = 1;
  while (take_suffix(type, "]")) {
    count *= take_last_number(type);
    if (!take_suffix(type, "[") || count > most_bytes) return 0;
  }
  if (take_suffix(type, " bits}")) return count * (take_last_number(type) / CHAR_BIT);
  // An enum has its integer there.
  if (take_suffix(type, "}")) type.remove_prefix(type.rfind('{') + 1);
  if (type == "bool" || type == "char") return count;
  const std::size_t bits = take_last_number(type);
  return type == "int" || type == "uint" || type == "float" ? count * (bits / CHAR_BIT) : 0;
}

std::optional<ContainerType> ContainerType::parse(std::string_view description) {
  const bool is_array = take_prefix(description, "an array of ");
  if (!is_array && !take_prefix(description, "a map from ")) return std::nullopt;
  // A field of that name has a colon after it.
  const std::string_view separator = is_array ? " " : " to ";
  const std::size_t place = description.find(separator);
  if (place == std::string_view::npos) return std::nullopt;
  ContainerType type{std::nullopt, std::string{description.substr(0, place)},
                     std::string{description.substr(place + separator.size())}};
  if (!is_array) return type;
  type.array_size = os::parse_number<std::uint64_t>(type.key);
  type.key = detail::description_of<std::uint64_t>();
  return type.array_size ? std::optional{type} : std::nullopt;
}

std::optional<detail::RecordLayout> ContainerType::layout() const {
  detail::RecordLayout layout{array_size.has_value(), bytes_of(key)};
  std::string_view element = value;
  while (take_prefix(element, "list<") && take_suffix(element, ">")) ++layout.list_depth;
  layout.element_bytes = bytes_of(element);
  if (layout.key_bytes == 0 || layout.element_bytes == 0) return std::nullopt;
  return layout;
}

std::vector<std::size_t> ContainerType::offsets_of_bools() const {
  constexpr std::size_t most_record_bytes = 64;
  std::vector<std::size_t> offsets;
  find_bools(value, 0, std::min(bytes_of(value), most_record_bytes), offsets);
  return offsets;
}

}  // namespace relay::results
