// NumPy's arrays as the native code sees them: through the buffer protocol, which keeps this module
// independent of NumPy's version. The Python half has checked their types.
#pragma once

#include <pybind11/pybind11.h>

#include <cstddef>
#include <cstring>
#include <span>

namespace relay::python {

/// Values with any distance between them: zero for a repeated one, more for a field of records.
template <typename T>
struct Column {
  const std::byte* first = nullptr;
  std::ptrdiff_t stride_bytes = 0;

  T operator[](std::size_t index) const {
    T value;
    std::memcpy(&value, first + static_cast<std::ptrdiff_t>(index) * stride_bytes, sizeof value);
    return value;
  }

  Column from(std::size_t index) const {
    return {first + static_cast<std::ptrdiff_t>(index) * stride_bytes, stride_bytes};
  }
};

/// Keeps an array of one dimension alive and in place. Make and destroy it with the GIL.
class Buffer {
 public:
  enum class Access { read, write };

  explicit Buffer(const pybind11::buffer& array, Access access = Access::read)
      : view_(array.request(access == Access::write)) {
    if (view_.ndim != 1) throw pybind11::value_error("give an array of one dimension");
  }

  std::size_t size() const { return view_.size; }
  std::size_t item_bytes() const { return view_.itemsize; }

  template <typename T>
  Column<T> column() const {
    require(item_bytes() == sizeof(T));
    return {static_cast<const std::byte*>(view_.ptr), view_.strides[0]};
  }

  /// The first byte of each item.
  Column<std::byte> first_bytes() const {
    return {static_cast<const std::byte*>(view_.ptr), view_.strides[0]};
  }

  template <typename T>
  std::span<T> span() const {
    require(item_bytes() == sizeof(T) && (size() <= 1 || view_.strides[0] == view_.itemsize));
    return {static_cast<T*>(view_.ptr), size()};
  }

 private:
  static void require(bool is_as_expected) {
    if (!is_as_expected) throw pybind11::value_error("this array has the wrong type or layout");
  }

  pybind11::buffer_info view_;
};

}  // namespace relay::python
