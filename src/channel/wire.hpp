// The encoding of control messages. A message is a struct that lists its members:
//
//   struct Ping { int number; std::string text;
//                 static auto fields(auto& self) { return std::tie(self.number, self.text); } };
//
// Members may be integers, enums, strings, vectors, optionals, variants and other such structs.
// Decoding is safe on any bytes, but says nothing of whether the values make sense.
#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <tuple>
#include <type_traits>
#include <variant>
#include <vector>

namespace relay::wire {

using Bytes = std::vector<std::byte>;

template <typename T>
concept Scalar = std::is_integral_v<T> || std::is_enum_v<T>;

template <typename T>
concept Record = requires(T& record) {
  T::fields(record);
};

class Writer {
 public:
  Bytes finish() && { return std::move(bytes_); }

  /// Seven bits a byte, the lowest first.
  template <Scalar T>
  void write(T value) {
    auto rest = static_cast<std::uint64_t>(value);
    for (; rest >= 0x80; rest >>= 7) bytes_.push_back(static_cast<std::byte>(rest | 0x80));
    bytes_.push_back(static_cast<std::byte>(rest));
  }

  void write(const std::string& text) {
    write(text.size());
    const auto letters = std::as_bytes(std::span{text});
    bytes_.insert(bytes_.end(), letters.begin(), letters.end());
  }

  template <typename T>
  void write(const std::vector<T>& values) {
    write(values.size());
    for (const T& value : values) write(value);
  }

  template <typename T>
  void write(const std::optional<T>& value) {
    write(value.has_value());
    if (value) write(*value);
  }

  template <typename... Kinds>
  void write(const std::variant<Kinds...>& value) {
    write(value.index());
    std::visit([this](const auto& kind) { this->write(kind); }, value);
  }

  template <Record T>
  void write(const T& record) {
    std::apply([&](const auto&... field) { (this->write(field), ...); }, T::fields(record));
  }

 private:
  Bytes bytes_;
};

/// Every read returns false once the bytes have run out or are malformed.
class Reader {
 public:
  explicit Reader(std::span<const std::byte> bytes) : rest_(bytes) {}

  bool at_end() const { return rest_.empty(); }

  /// An enum must have a fixed underlying type, and may come out with a value that has no name.
  template <Scalar T>
  bool read(T& value) {
    std::uint64_t number = 0;
    for (int shift = 0; shift < 64 && !rest_.empty(); shift += 7) {
      const auto byte = static_cast<std::uint64_t>(rest_.front());
      rest_ = rest_.subspan(1);
      if (shift == 63 && byte > 1) return false;
      number |= (byte & 0x7f) << shift;
      if (byte >= 0x80) continue;
      value = static_cast<T>(number);
      return static_cast<std::uint64_t>(value) == number;
    }
    return false;
  }

  bool read(std::string& text) {
    std::size_t length = 0;
    if (!read(length) || length > rest_.size()) return false;
    text.assign(reinterpret_cast<const char*>(rest_.data()), length);
    rest_ = rest_.subspan(length);
    return true;
  }

  template <typename T>
  bool read(std::vector<T>& values) {
    std::size_t count = 0;
    if (!read(count) || count > rest_.size()) return false;
    values.clear();
    while (values.size() < count) {
      if (!read(values.emplace_back())) return false;
    }
    return true;
  }

  template <typename T>
  bool read(std::optional<T>& value) {
    bool is_present = false;
    value.reset();
    return read(is_present) && (!is_present || read(value.emplace()));
  }

  template <typename... Kinds>
  bool read(std::variant<Kinds...>& value) {
    std::size_t wanted = 0;
    std::size_t index = 0;
    return read(wanted) && ((index++ == wanted && read(value.template emplace<Kinds>())) || ...);
  }

  template <Record T>
  bool read(T& record) {
    return std::apply([&](auto&... field) { return (this->read(field) && ...); },
                      T::fields(record));
  }

 private:
  std::span<const std::byte> rest_;
};

template <typename T>
Bytes encode(const T& message) {
  Writer writer;
  writer.write(message);
  return std::move(writer).finish();
}

/// Nothing unless the bytes are exactly one T.
template <typename T>
std::optional<T> decode(std::span<const std::byte> bytes) {
  Reader reader{bytes};
  T message{};
  if (!reader.read(message) || !reader.at_end()) return std::nullopt;
  return message;
}

}  // namespace relay::wire
