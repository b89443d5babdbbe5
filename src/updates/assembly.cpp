#include "updates/assembly.hpp"

#include <algorithm>
#include <cstring>
#include <numeric>
#include <string>

#include "relay/base/error.hpp"

namespace relay {
namespace {

constexpr std::size_t header_bytes = sizeof(std::uint32_t) + sizeof(Hall);
constexpr std::size_t first_payload_bytes = sizeof(Cell) - header_bytes;

std::size_t choose_room_bytes(std::size_t senders, std::size_t max_item_bytes,
                              std::size_t budget_bytes) {
  if (max_item_bytes <= budget_bytes / senders) return max_item_bytes;
  return std::min(max_item_bytes, std::max(budget_bytes / 2 / senders, first_payload_bytes));
}

std::size_t choose_hall_count(std::size_t max_item_bytes, std::size_t budget_bytes) {
  return std::clamp<std::size_t>(budget_bytes / 2 / max_item_bytes, 1, no_hall);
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

}  // namespace

Cell Cutter::front(std::span<const std::byte> item, Hall hall) const {
  Cell cell{};
  if (is_at_start_) {
    const auto item_bytes = static_cast<std::uint32_t>(item.size());
    std::memcpy(cell.data(), &item_bytes, sizeof item_bytes);
    std::memcpy(cell.data() + sizeof item_bytes, &hall, sizeof hall);
    std::ranges::copy(at_most(item, first_payload_bytes), cell.data() + header_bytes);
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
    : hall_bytes_(max_item_bytes),
      room_bytes_(choose_room_bytes(senders, max_item_bytes, budget_bytes)),
      hall_count_(room_bytes_ < hall_bytes_ ? choose_hall_count(hall_bytes_, budget_bytes) : 0),
      by_sender_(senders),
      rooms_(std::make_unique_for_overwrite<std::byte[]>(senders * room_bytes_)),
      halls_(std::make_unique_for_overwrite<std::byte[]>(hall_count_ * hall_bytes_)),
      free_halls_(hall_count_) {
  std::iota(free_halls_.begin(), free_halls_.end(), Hall{0});
}

std::size_t Assembly::memory_bytes() const {
  return by_sender_.size() * (sizeof(Progress) + room_bytes_) +
         hall_count_ * (sizeof(Hall) + hall_bytes_);
}

std::optional<Hall> Assembly::free_hall() const {
  if (free_halls_.empty()) return std::nullopt;
  return free_halls_.back();
}

std::optional<std::span<const std::byte>> Assembly::add(Rank sender, const Cell& cell) {
  Progress& progress = by_sender_[sender];
  std::span<const std::byte> payload = cell;
  if (progress.filled_bytes == progress.item_bytes) {
    progress = read_header(sender, cell);
    payload = payload.subspan(header_bytes);
  }
  payload = at_most(payload, progress.item_bytes - progress.filled_bytes);

  std::byte* const place = place_of(sender, progress.hall);
  copy_piece(payload, place + progress.filled_bytes);
  progress.filled_bytes += payload.size();
  if (progress.filled_bytes < progress.item_bytes) return std::nullopt;

  if (progress.hall != no_hall) free_halls_.push_back(progress.hall);
  return std::span{place, progress.item_bytes};
}

Assembly::Progress Assembly::read_header(Rank sender, const Cell& cell) const {
  Progress progress;
  std::memcpy(&progress.item_bytes, cell.data(), sizeof progress.item_bytes);
  std::memcpy(&progress.hall, cell.data() + sizeof progress.item_bytes, sizeof progress.hall);
  const bool fits = progress.hall == no_hall
                        ? progress.item_bytes <= room_bytes_
                        : progress.hall < hall_count_ && progress.item_bytes <= hall_bytes_;
  if (fits) return progress;
  throw MisuseError("rank " + std::to_string(sender) + " sent an item of " +
                    std::to_string(progress.item_bytes) +
                    " bytes that has no room. Make the ByteMailbox alike in every process");
}

std::byte* Assembly::place_of(Rank sender, Hall hall) const {
  return hall == no_hall ? rooms_.get() + sender * room_bytes_ : halls_.get() + hall * hall_bytes_;
}

}  // namespace relay
