// The rows of keyed lists that a restore has brought, until they are packed into runs. They wait by
// lane, so that each run is built once and in the cache, and no list is ever a std::vector. See
// journal/2083-lists-come-back-packed.md.
#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <span>
#include <string_view>
#include <vector>

#include "relay/updates/detail/encoding.hpp"
#include "relay/updates/detail/hash_table.hpp"
#include "relay/updates/detail/huge_pages.hpp"
#include "relay/updates/detail/key_log.hpp"
#include "relay/updates/detail/packed_lists.hpp"

namespace relay::detail {

/// What a row does to its key's list.
enum class RowEffect : char { appends, replaces, erases };

template <KeyType Key, typename Element>
class LoadedRows {
 public:
  /// `row` is as in a ListRun, or only the key if it erases. Its end may be given apart.
  void add(std::size_t lane_number, RowEffect effect, std::string_view row,
           std::string_view end = {}) {
    const std::size_t bytes = 1 + row.size() + end.size();
    Lane& lane = lanes_[lane_number];
    std::vector<Bytes>& blocks = lane.blocks;
    if (blocks.empty() || blocks.back().size() + bytes > blocks.back().capacity()) {
      Bytes block;
      const std::size_t usual = std::clamp(lane.bytes / 2, least_block_bytes, most_block_bytes);
      block.reserve(std::max(lane.bytes < step_bytes ? usual : step_bytes, bytes));
      blocks.push_back(std::move(block));
    }
    blocks.back().append(1, static_cast<char>(effect)).append(row).append(end);
    lane.bytes += bytes;
  }

  /// If there is no memory, the rows that are left stay here.
  void move_into(PackedLists<Key, Element>& runs) {
    std::vector<Piece> pieces;
    for (std::size_t lane = 0; lane < lanes_.size(); ++lane) {
      std::vector<Bytes>& blocks = lanes_[lane].blocks;
      if (blocks.empty()) continue;
      parse(blocks, pieces);
      drop_overridden(pieces);
      std::size_t freed = 0;
      for (std::span<const Piece> rest = pieces; !rest.empty();) {
        rest = rest.subspan(append_a_step(runs, lane, rest));
        const std::size_t next = rest.empty() ? blocks.size() : rest.front().block;
        for (; freed < next; ++freed) {
          discard_pages(blocks[freed].data(), blocks[freed].size());
          Bytes{}.swap(blocks[freed]);
        }
      }
      lanes_[lane] = {};
    }
    trim_heap();
  }

 private:
  /// The lanes' blocks lie mixed in the heap, so only the whole pages of each go back at once.
  static constexpr std::size_t least_block_bytes = 8 << 10;
  static constexpr std::size_t most_block_bytes = 64 << 10;
  /// A lane with more moves in steps, so that a long list is not there twice. Its further blocks
  /// have this size, and so go back to the system at once.
  static constexpr std::size_t step_bytes = 4 * huge_page_bytes;

  struct Lane {
    std::vector<Bytes> blocks;
    std::size_t bytes = 0;
  };

  struct Piece {
    Key key;
    RowEffect effect;
    std::uint32_t block;
    std::span<const std::byte> elements;
  };

  /// Takes those of whole blocks, and returns how many.
  static std::size_t append_a_step(PackedLists<Key, Element>& runs, std::size_t lane,
                                   std::span<const Piece> pieces) {
    std::size_t count = 0;
    std::size_t bytes = 0;
    while (count < pieces.size() &&
           (bytes < step_bytes || pieces[count].block == pieces[count - 1].block)) {
      bytes += pieces[count++].elements.size();
    }
    runs.append(lane, count, bytes, [&](auto visit) {
      for (const Piece& piece : pieces.first(count)) visit(piece.key, piece.elements);
    });
    return count;
  }

  static void parse(const std::vector<Bytes>& blocks, std::vector<Piece>& pieces) {
    pieces.clear();
    for (std::uint32_t block = 0; block < blocks.size(); ++block) {
      for (auto rest = std::as_bytes(std::span{blocks[block]}); !rest.empty();) {
        const auto effect = static_cast<RowEffect>(rest.front());
        const auto key = read_unaligned<Key>(&rest[1]);
        rest = rest.subspan(1 + sizeof key);
        std::uint64_t count = 0;
        if (effect != RowEffect::erases) {
          count = read_unaligned<std::uint64_t>(rest.data());
          rest = rest.subspan(sizeof count);
        }
        pieces.push_back({key, effect, block, rest.first(count * sizeof(Element))});
        rest = rest.subspan(count * sizeof(Element));
      }
    }
  }

  /// Leaves those that make up the lists: none from before a replacement or an erasure of its key.
  static void drop_overridden(std::vector<Piece>& pieces) {
    HashTable<Key, bool> is_settled;
    is_settled.reserve(pieces.size());
    auto kept = pieces.end();
    for (auto piece = pieces.end(); piece != pieces.begin();) {
      bool& was_settled = is_settled.find_or_insert((--piece)->key);
      if (was_settled) continue;
      was_settled = piece->effect != RowEffect::appends;
      if (piece->effect != RowEffect::erases) *--kept = *piece;
    }
    pieces.erase(pieces.begin(), kept);
  }

  std::vector<Lane> lanes_ = std::vector<Lane>(KeyLog::lanes);
};

}  // namespace relay::detail
