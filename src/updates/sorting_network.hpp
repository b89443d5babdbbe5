// Sorts up to 256 words of 32 bits without a branch or a scattered store: a bitonic network, in
// vectors of any width. A function with a target's instructions must inline all of it.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <cstring>
#include <utility>

namespace relay::detail {

/// Word i lies in lane i / Rows of row i % Rows, so most comparisons are between whole rows.
template <typename Row, std::size_t Rows>
class SortingNetwork {
 public:
  static constexpr std::size_t lanes = sizeof(Row) / sizeof(std::uint32_t);

  /// Of Rows * lanes words, all of which should fit the registers.
  [[gnu::always_inline]] static void sort(std::uint32_t* words) {
    on_rows(words, in_order_from(0), [](SortingNetwork& network) {
      network.merge_up_to<Rows * lanes>();
      for_each_halving<Rows / 2>([&](auto /*round*/) { network.interleave(); });
    });
  }

  /// Of Blocks times as many, which end up in the order of their lanes: word i in lane i / all
  /// rows. Loops keep the code small enough for the processor's cache of decoded instructions.
  template <std::size_t Blocks>
  [[gnu::always_inline]] static void sort_in_blocks(std::uint32_t* words) {
#pragma GCC unroll 1
    for (std::size_t first = 0; first < Blocks * Rows; first += Rows) {
      on_rows(words, in_order_from(first), [](auto& block) { block.template merge_up_to<Rows>(); });
    }
    merge_blocks_up_to<Blocks, Blocks * lanes>(words);
  }

 private:
  template <typename, std::size_t>
  friend class SortingNetwork;

  template <std::size_t Number>
  using Constant = std::integral_constant<std::size_t, Number>;

  template <std::size_t Count>
  [[gnu::always_inline]] static void each(auto visit) {
    [&]<std::size_t... Index>(std::index_sequence<Index...>) {
      (visit(Constant<Index>{}), ...);
    }
    (std::make_index_sequence<Count>{});
  }

  template <std::size_t From>
  [[gnu::always_inline]] static void for_each_halving(auto visit) {
    if constexpr (From > 0) {
      visit(Constant<From>{});
      for_each_halving<From / 2>(visit);
    }
  }

  static auto in_order_from(std::size_t first) {
    return [first](std::size_t row) { return first + row; };
  }

  /// Has work(network) change the rows that lie at place_of(0) and so on.
  [[gnu::always_inline]] static void on_rows(std::uint32_t* words, auto place_of, auto work) {
    SortingNetwork network;
    each<Rows>([&](auto row) {
      std::memcpy(&network.rows_[row], words + place_of(row) * lanes, sizeof(Row));
    });
    work(network);
    each<Rows>([&](auto row) {
      std::memcpy(words + place_of(row) * lanes, &network.rows_[row], sizeof(Row));
    });
  }

  /// Until stretches of Size * Rows words are sorted. The steps between blocks take the same row of
  /// each, and its mirror image.
  template <std::size_t Blocks, std::size_t Size>
  [[gnu::always_inline]] static void merge_blocks_up_to(std::uint32_t* words) {
    if constexpr (Size > 2) merge_blocks_up_to<Blocks, Size / 2>(words);
#pragma GCC unroll 1
    for (std::size_t own = 0; own < Rows / 2; ++own) {
      const auto place_of = [own](std::size_t row) {
        return row / 2 * Rows + (row % 2 == 0 ? own : Rows - 1 - own);
      };
      SortingNetwork<Row, 2 * Blocks>::on_rows(words, place_of, [](auto& across) {
        across.template compare<2 * Size - 1, Size>();
        for_each_halving<Size / 4>(
            [&](auto blocks) { across.template compare<2 * blocks, 2 * blocks>(); });
      });
    }
#pragma GCC unroll 1
    for (std::size_t first = 0; first < Blocks * Rows; first += Rows) {
      on_rows(words, in_order_from(first), [](auto& block) {
        for_each_halving<Rows / 2>(
            [&](auto distance) { block.template compare<distance, distance>(); });
      });
    }
  }

  /// Lane i of `result` becomes lane source(i) of the two rows laid end to end.
  template <typename Source>
  [[gnu::always_inline]] static void pick(Row& result, const Row& one, const Row& other,
                                          Source /*source*/) {
    [&]<std::size_t... Lane>(std::index_sequence<Lane...>) {
      result = __builtin_shufflevector(one, other, Source::of(Lane)...);
    }
    (std::make_index_sequence<lanes>{});
  }

  template <std::size_t Bits>
  struct Flipped {
    static constexpr std::size_t of(std::size_t lane) { return lane ^ Bits; }
  };
  template <std::size_t Bit>
  struct OtherWhere {
    static constexpr std::size_t of(std::size_t lane) {
      return (lane & Bit) != 0 ? lane + lanes : lane;
    }
  };
  template <std::size_t First>
  struct InTurn {
    static constexpr std::size_t of(std::size_t lane) {
      return First + lane / 2 + lane % 2 * lanes;
    }
  };

  [[gnu::always_inline]] static void order(Row& low, Row& high) {
    const Row least = low < high ? low : high;
    high = low < high ? high : low;
    low = least;
  }

  /// Compares word i with word i ^ Bits. The lesser goes to the one without `Top`, the highest bit.
  template <std::size_t Bits, std::size_t Top>
  [[gnu::always_inline]] void compare() {
    each<Rows>([&](auto row) {
      constexpr std::size_t partner = row ^ Bits % Rows;
      if constexpr (row < partner && Top < Rows) {
        order(rows_[row], rows_[partner]);
      } else if constexpr (row <= partner && Top >= Rows) {
        Row low = rows_[row];
        Row high;
        pick(high, rows_[partner], rows_[partner], Flipped<Bits / Rows>{});
        order(low, high);
        pick(rows_[row], low, high, OtherWhere<Top / Rows>{});
        if constexpr (row == partner) return;
        pick(high, high, low, OtherWhere<Top / Rows>{});
        pick(rows_[partner], high, high, Flipped<Bits / Rows>{});
      }
    });
  }

  template <std::size_t Size>
  [[gnu::always_inline]] void merge_up_to() {
    if constexpr (Size > 2) merge_up_to<Size / 2>();
    compare<Size - 1, Size / 2>();
    for_each_halving<Size / 4>([&](auto distance) { compare<distance, distance>(); });
  }

  /// One of the rounds that lay the words out row by row.
  [[gnu::always_inline]] void interleave() {
    const std::array<Row, Rows> old = rows_;
    each<Rows>([&](auto row) {
      pick(rows_[row], old[row / 2], old[row / 2 + Rows / 2], InTurn<row % 2 * lanes / 2>{});
    });
  }

  std::array<Row, Rows> rows_;
};

}  // namespace relay::detail
