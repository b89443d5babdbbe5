// Bytes that never change, so that a commit can share them with the one before it.
#pragma once

#include <memory>
#include <string_view>
#include <utility>

#include "state/spare_buffers.hpp"

namespace relay::state {

class FrozenBytes {
 public:
  explicit FrozenBytes(detail::Bytes bytes)
      : bytes_(std::make_shared<detail::Bytes>(std::move(bytes))) {}

  std::string_view view() const { return *bytes_; }
  std::size_t size() const { return bytes_->size(); }
  /// Over all that share the bytes, these add up to about size().
  std::size_t share_of_size() const {
    const auto sharers = bytes_.use_count();
    return sharers > 1 ? size() / sharers : size();
  }

  /// Nothing may be read afterwards.
  void give_if_last(SpareBuffers& spares) {
    if (bytes_.use_count() == 1) spares.give(std::move(*bytes_));
    bytes_.reset();
  }

 private:
  std::shared_ptr<detail::Bytes> bytes_;
};

}  // namespace relay::state
