#include "updates/assembly.hpp"

#include <algorithm>
#include <cstring>
#include <string>

#include "relay/base/error.hpp"

namespace relay {
namespace {

constexpr std::size_t unit_count = 1024;

std::size_t choose_room_bytes(std::size_t senders, std::size_t max_item_bytes,
                              std::size_t budget_bytes) {
  if (max_item_bytes <= budget_bytes / senders) return max_item_bytes;
  return std::min(max_item_bytes, std::max(budget_bytes / 2 / senders, first_payload_bytes));
}

/// Nearly every piece is a whole cell, which is worth a copy of fixed size.
void copy_piece(std::span<const std::byte> piece, std::byte* destination) {
  if (piece.size() == sizeof(Cell)) {
    std::memcpy(destination, piece.data(), sizeof(Cell));
  } else {
    std::ranges::copy(piece, destination);
  }
}

std::span<const std::byte> at_most(std::span<const std::byte> bytes, std::size_t count) {
  return bytes.first(std::min(bytes.size(), count));
}

[[noreturn]] void reject_item(const std::string& sender, std::size_t item_bytes) {
  throw MisuseError(sender + " sent an item of " + std::to_string(item_bytes) +
                    " bytes that has no room. Give every process the same bound on items");
}

}  // namespace

Cell Cutter::front(std::span<const std::byte> item, Hall hall) const {
  Cell cell{};
  if (is_at_start_) {
    const auto item_bytes = static_cast<std::uint32_t>(item.size());
    std::memcpy(cell.data(), &item_bytes, sizeof item_bytes);
    std::memcpy(cell.data() + sizeof item_bytes, &hall, sizeof hall);
    std::ranges::copy(at_most(item, first_payload_bytes), cell.data() + cell_header_bytes);
  } else {
    copy_piece(at_most(item.subspan(offset_), sizeof cell), cell.data());
  }
  return cell;
}

bool Cutter::pop(std::size_t item_bytes) {
  offset_ = is_at_start_ ? first_payload_bytes : offset_ + sizeof(Cell);
  is_at_start_ = offset_ >= item_bytes;
  return is_at_start_;
}

Assembly::Assembly(int senders, std::size_t max_item_bytes, std::size_t budget_bytes)
    : max_item_bytes_(max_item_bytes),
      room_bytes_(choose_room_bytes(senders, max_item_bytes, budget_bytes)),
      unit_bytes_((std::max(budget_bytes / 2, max_item_bytes) + unit_count - 1) / unit_count),
      is_lent_(room_bytes_ < max_item_bytes ? unit_count : 0),
      by_sender_(senders),
      rooms_(std::make_unique_for_overwrite<std::byte[]>(senders * room_bytes_)),
      halls_(std::make_unique_for_overwrite<std::byte[]>(is_lent_.size() * unit_bytes_)) {}

std::size_t Assembly::memory_bytes() const {
  return by_sender_.size() * (sizeof(Progress) + room_bytes_) + is_lent_.size() * (1 + unit_bytes_);
}

std::optional<Hall> Assembly::find_hall(std::size_t item_bytes) const {
  const std::size_t units = units_for(item_bytes);
  if (!has_halls() || item_bytes > max_item_bytes_) reject_item("another process", item_bytes);
  const auto run = std::search_n(is_lent_.begin(), is_lent_.end(), units, false);
  if (run == is_lent_.end()) return std::nullopt;
  return static_cast<Hall>(run - is_lent_.begin());
}

std::optional<std::span<const std::byte>> Assembly::add(Rank sender, const Cell& cell) {
  Progress& progress = by_sender_[sender];
  std::span<const std::byte> payload = cell;
  if (progress.filled_bytes == progress.item_bytes) {
    progress = read_header(sender, cell);
    payload = payload.subspan(cell_header_bytes);
  }
  payload = at_most(payload, progress.item_bytes - progress.filled_bytes);

  std::byte* const place = place_of(sender, progress.hall);
  copy_piece(payload, place + progress.filled_bytes);
  progress.filled_bytes += payload.size();
  if (progress.filled_bytes < progress.item_bytes) return std::nullopt;

  if (progress.hall != no_hall) mark(progress.hall, progress.item_bytes, false);
  return std::span{place, progress.item_bytes};
}

Assembly::Progress Assembly::read_header(Rank sender, const Cell& cell) const {
  Progress progress;
  std::memcpy(&progress.item_bytes, cell.data(), sizeof progress.item_bytes);
  std::memcpy(&progress.hall, cell.data() + sizeof progress.item_bytes, sizeof progress.hall);
  const bool fits =
      progress.hall == no_hall
          ? progress.item_bytes <= room_bytes_
          : has_halls() && progress.hall + units_for(progress.item_bytes) <= unit_count;
  if (!fits || progress.item_bytes > max_item_bytes_) {
    reject_item("rank " + std::to_string(sender), progress.item_bytes);
  }
  return progress;
}

std::size_t Assembly::units_for(std::size_t item_bytes) const {
  return (item_bytes + unit_bytes_ - 1) / unit_bytes_;
}

void Assembly::mark(Hall hall, std::size_t item_bytes, bool is_lent) {
  std::fill_n(is_lent_.begin() + hall, units_for(item_bytes), is_lent);
}

std::byte* Assembly::place_of(Rank sender, Hall hall) const {
  return hall == no_hall ? rooms_.get() + sender * room_bytes_ : halls_.get() + hall * unit_bytes_;
}

}  // namespace relay
