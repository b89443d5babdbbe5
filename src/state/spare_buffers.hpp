// The buffers of a commit that is no longer needed, kept for the next. Fresh pages would cost a
// commit more than all its copying.
#pragma once

#include <cstddef>
#include <map>

#include "relay/updates/detail/encoding.hpp"

namespace relay::state {

class SpareBuffers {
 public:
  /// The kernel may take its pages back whenever memory is short.
  void give(detail::Bytes buffer);
  /// A buffer with room for that many bytes. It may hold anything: emptying it would make a
  /// resize() write it all.
  detail::Bytes take(std::size_t bytes);
  void clear() { *this = {}; }

 private:
  /// The state has changed its size, and the spares must not come on top of the fresh memory.
  void make_up_for(std::size_t fresh_bytes);

  std::ptrdiff_t owed_bytes_ = 0;
  std::multimap<std::size_t, detail::Bytes> by_capacity_;
};

}  // namespace relay::state
