#include "porter/stage.hpp"

#include <algorithm>
#include <cstdint>
#include <cstring>

#include "link/footprint.hpp"
#include "os/streaming_copy.hpp"

namespace relay {

static_assert(sizeof(Stage) <= stage_bytes);

bool Stage::suits(std::size_t room_bytes, std::size_t record_bytes) {
  return os::can_bypass_cache && room_bytes >= 3 * window_bytes && record_bytes <= window_bytes / 2;
}

std::span<std::byte> Stage::open(std::span<std::byte> room, std::size_t record_bytes) {
  room_ = room;
  copied_bytes_ = 0;
  waiting_ = buffer_.data() + reinterpret_cast<std::uintptr_t>(room.data()) % line_bytes;
  whole_window_bytes_ = window_bytes / record_bytes * record_bytes;
  return window_from(waiting_);
}

std::span<std::byte> Stage::refill(std::byte* next) {
  if (filled_bytes(next) >= room_.size()) return {next, next};

  // The rest of the room's first line belongs to earlier records, which may be in use.
  if (waiting_ != buffer_.data()) {
    const auto head_bytes = static_cast<std::size_t>(buffer_.data() + line_bytes - waiting_);
    std::memcpy(room_.data(), waiting_, head_bytes);
    copied_bytes_ = head_bytes;
    waiting_ += head_bytes;
  }
  const auto waiting_bytes = static_cast<std::size_t>(next - waiting_);
  const std::size_t whole_lines_bytes = waiting_bytes / line_bytes * line_bytes;
  os::copy_past_cache(room_.data() + copied_bytes_, waiting_, whole_lines_bytes);
  copied_bytes_ += whole_lines_bytes;
  std::memcpy(buffer_.data(), waiting_ + whole_lines_bytes, line_bytes);
  waiting_ = buffer_.data();
  return window_from(waiting_ + waiting_bytes - whole_lines_bytes);
}

void Stage::close(const std::byte* next) {
  // After a refill the rest begins on a line. Before one, the few records had better stay cached.
  const auto bytes = static_cast<std::size_t>(next - waiting_);
  const std::size_t whole_lines_bytes = copied_bytes_ > 0 ? bytes / line_bytes * line_bytes : 0;
  std::byte* const rest = room_.data() + copied_bytes_;
  os::copy_past_cache(rest, waiting_, whole_lines_bytes);
  std::memcpy(rest + whole_lines_bytes, waiting_ + whole_lines_bytes, bytes - whole_lines_bytes);
  if (copied_bytes_ > 0) os::order_copies();
}

std::span<std::byte> Stage::window_from(std::byte* next) const {
  return {next, std::min(whole_window_bytes_, room_.size() - filled_bytes(next))};
}

}  // namespace relay
