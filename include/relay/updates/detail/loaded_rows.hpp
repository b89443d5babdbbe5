// The rows of keyed lists that a restore has brought, until they are packed into runs. They wait by
// lane, so that each run is built once and in the cache, and no list is ever a std::vector. See
// journal/2083-lists-come-back-packed.md.
#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "relay/updates/detail/hash_table.hpp"
#include "relay/updates/detail/key_log.hpp"
#include "relay/updates/detail/packed_lists.hpp"
#include "relay/updates/detail/work_flag.hpp"

namespace relay::detail {

/// What a row does to its key's list.
enum class RowEffect : char { appends, replaces, erases };

template <KeyType Key, typename Element>
class LoadedRows {
 public:
  /// `row` is as in a ListRun, or only the key if it erases.
  void add(std::size_t lane, RowEffect effect, std::string_view row) {
    std::vector<std::string>& blocks = lanes_[lane];
    if (blocks.empty() || blocks.back().size() + row.size() >= blocks.back().capacity()) {
      std::string block;
      block.reserve(std::max(block_bytes, row.size() + 1));
      blocks.push_back(std::move(block));
    }
    blocks.back().append(1, static_cast<char>(effect)).append(row);
  }

  /// If there is no memory, the lanes that are left stay here.
  void move_into(PackedLists<Key, Element>& runs, WorkFlag flag) {
    std::vector<Piece> pieces;
    for (std::size_t lane = 0; lane < lanes_.size(); ++lane) {
      if (lanes_[lane].empty()) continue;
      parse(lanes_[lane], pieces);
      drop_overridden(pieces);
      std::size_t bytes = 0;
      for (const Piece& piece : pieces) bytes += piece.elements.size();
      if (!pieces.empty()) {
        runs.append(lane, pieces.size(), bytes, [&](auto visit) {
          for (const Piece& piece : pieces) visit(piece.key, piece.elements);
        });
      }
      lanes_[lane] = std::vector<std::string>{};
      flag.raise();
    }
  }

 private:
  /// With one that is part-filled in each lane, these take 8 MiB more than the rows.
  static constexpr std::size_t block_bytes = 8 << 10;

  struct Piece {
    Key key;
    RowEffect effect;
    std::span<const std::byte> elements;
  };

  static void parse(const std::vector<std::string>& blocks, std::vector<Piece>& pieces) {
    pieces.clear();
    for (const std::string& block : blocks) {
      for (auto rest = std::as_bytes(std::span{block}); !rest.empty();) {
        const auto effect = static_cast<RowEffect>(rest.front());
        const auto key = read_unaligned<Key>(&rest[1]);
        rest = rest.subspan(1 + sizeof key);
        std::uint64_t count = 0;
        if (effect != RowEffect::erases) {
          count = read_unaligned<std::uint64_t>(rest.data());
          rest = rest.subspan(sizeof count);
        }
        pieces.push_back({key, effect, rest.first(count * sizeof(Element))});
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

  std::vector<std::vector<std::string>> lanes_{KeyLog::lanes};
};

}  // namespace relay::detail
