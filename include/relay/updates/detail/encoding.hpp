// Values as bytes, for commits. Numbers keep the machine's byte order, as items do.
#pragma once

#include <algorithm>
#include <concepts>
#include <cstdint>
#include <cstring>
#include <functional>
#include <span>
#include <string>
#include <string_view>
#include <tuple>
#include <vector>

#include "relay/conveyor.hpp"
#include "relay/updates/detail/huge_pages.hpp"

namespace relay::detail {

using Bytes = std::basic_string<char, std::char_traits<char>, HugePageAllocator<char>>;

template <typename T>
concept Sequence = std::same_as<T, std::string> || std::same_as<T, Bytes> ||
    std::same_as<T, std::vector<typename T::value_type>>;

template <typename T>
constexpr bool is_savable() {
  if constexpr (Sequence<T>) {
    return !std::same_as<T, std::vector<bool>> && is_savable<typename T::value_type>();
  } else {
    return Item<T> && std::movable<T>;
  }
}

template <typename T>
void put(Bytes& bytes, const T& value);

template <typename T>
void put_each(Bytes& bytes, std::span<const T> values) {
  if constexpr (Item<T>) {
    bytes.append(reinterpret_cast<const char*>(values.data()), values.size_bytes());
  } else {
    for (const T& value : values) put(bytes, value);
  }
}

/// Appends an Item, a Sequence, or a struct whose static fields(self) ties its members.
template <typename T>
void put(Bytes& bytes, const T& value) {
  if constexpr (Item<T>) {
    put_each(bytes, std::span{&value, 1});
  } else if constexpr (Sequence<T>) {
    put(bytes, std::uint64_t{value.size()});
    put_each(bytes, std::span{value});
  } else {
    std::apply([&](const auto&... field) { (put(bytes, field), ...); }, T::fields(value));
  }
}

void put_all(Bytes& bytes, const auto&... values) {
  (put(bytes, values), ...);
}

/// How many bytes put() appends for an Item or a Sequence.
template <typename T>
std::size_t encoded_size(const T& value);

template <typename T>
std::size_t encoded_size_of_each(std::span<const T> values) {
  if constexpr (Item<T>) return values.size_bytes();
  std::size_t bytes = 0;
  for (const T& value : values) bytes += encoded_size(value);
  return bytes;
}

template <typename T>
std::size_t encoded_size(const T& value) {
  if constexpr (Item<T>) {
    return sizeof value;
  } else {
    return sizeof(std::uint64_t) + encoded_size_of_each(std::span{value});
  }
}

/// Takes values from the front of what put() wrote.
class Reader {
 public:
  explicit Reader(std::string_view bytes) : rest_(bytes) {}

  bool empty() const { return rest_.empty(); }
  std::string_view rest() const { return rest_; }

  template <typename T>
  T take() {
    T value{};
    take_into(value);
    return value;
  }

  template <typename T>
  void take_into(T& value) {
    if constexpr (Item<T>) {
      const std::string_view bytes = take_bytes(sizeof value);
      // An empty one may share its address with a neighbour.
      if constexpr (!std::is_empty_v<T>) std::memcpy(&value, bytes.data(), sizeof value);
    } else if constexpr (Sequence<T>) {
      const auto count = take<std::uint64_t>();
      require(count);
      value.resize(count);
      take_each(std::span{value});
    } else {
      std::apply([this](auto&... field) { (this->take_into(field), ...); }, T::fields(value));
    }
  }

  template <typename T>
  void take_each(std::span<T> values) {
    if constexpr (Item<T>) {
      take_bytes(values.size_bytes())
          .copy(reinterpret_cast<char*>(values.data()), values.size_bytes());
    } else {
      for (T& value : values) take_into(value);
    }
  }

  std::string_view take_bytes(std::uint64_t count) {
    require(count);
    const std::string_view bytes{rest_.data(), count};
    rest_.remove_prefix(count);
    return bytes;
  }

  /// Passes over an Item or a Sequence, and returns how many bytes it took.
  template <typename T>
  std::size_t skip() {
    if constexpr (Item<T>) {
      return take_bytes(sizeof(T)).size();
    } else {
      const auto count = take<std::uint64_t>();
      std::uint64_t found = count;
      const std::size_t bytes = take_encoded<typename T::value_type>(found).size();
      if (found < count) report_end();
      return sizeof count + bytes;
    }
  }

  /// The bytes of the next `count` values. If fewer are left, `count` is lowered.
  template <typename T>
  std::string_view take_encoded(std::uint64_t& count) {
    if constexpr (Item<T>) {
      count = std::min<std::uint64_t>(count, (rest_.size() + sizeof(T) - 1) / sizeof(T));
      return take_bytes(count * sizeof(T));
    } else {
      const std::string_view all = rest_;
      const std::uint64_t most = count;
      for (count = 0; count < most && !empty(); ++count) skip<T>();
      return all.substr(0, all.size() - rest_.size());
    }
  }

 private:
  void require(std::uint64_t bytes) const {
    if (bytes > rest_.size()) report_end();
  }
  [[noreturn, gnu::noinline]] static void report_end() {
    throw Error("a record of a commit ends too soon");
  }

  std::string_view rest_;
};

template <typename T>
Bytes encode(const T& value) {
  Bytes bytes;
  put(bytes, value);
  return bytes;
}

template <typename T>
T decode(std::string_view bytes) {
  return Reader{bytes}.take<T>();
}

}  // namespace relay::detail
