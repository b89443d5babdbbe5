#include "state/stripe.hpp"

#include <isa-l/erasure_code.h>

#include <algorithm>

#include "relay/base/error.hpp"

namespace relay::state {
namespace {

/// Rows and columns are numbered below this, so the two never meet in the field.
constexpr std::uint64_t first_column = 128;
/// What ISA-L expands a factor to.
constexpr std::size_t table_bytes = 32;

unsigned char factor_at(std::uint64_t row, std::uint64_t column) {
  return gf_inv(static_cast<unsigned char>(row ^ (first_column + column)));
}

/// How much of each member is in the block.
Factors makeup_of(const Stripe& stripe, const BlockId& block) {
  Factors factors;
  for (const Stripe::Member& member : stripe.members) {
    if (!block.is_parity()) {
      factors.push_back(member.shard == block.shard ? 1 : 0);
    } else {
      factors.push_back(factor_at(block.row, member.column));
    }
  }
  return factors;
}

}  // namespace

std::string_view chunk_of(std::string_view bytes, std::size_t chunk) {
  return bytes.substr(std::min(chunk * chunk_bytes, bytes.size()), chunk_bytes);
}

std::size_t Stripe::parity_bytes() const {
  std::size_t bytes = 0;
  for (const Member& member : members) bytes = std::max(bytes, member.bytes);
  return bytes;
}

Factors factors_of_column(std::uint64_t column, std::size_t rows) {
  Factors factors(rows);
  for (std::size_t row = 0; row < rows; ++row) factors[row] = factor_at(row, column);
  return factors;
}

std::vector<Factors> solve(const Stripe& stripe, std::span<const BlockId> inputs,
                           std::span<const BlockId> outputs) {
  const std::size_t count = stripe.members.size();
  Factors matrix;
  for (const BlockId& input : inputs) {
    std::ranges::copy(makeup_of(stripe, input), std::back_inserter(matrix));
  }
  Factors inverse(count * count);
  if (inputs.size() != count ||
      gf_invert_matrix(matrix.data(), inverse.data(), static_cast<int>(count)) != 0) {
    throw Error("a part of a commit can't be rebuilt from the parity that was chosen for it");
  }

  std::vector<Factors> by_input(count, Factors(outputs.size()));
  for (std::size_t output = 0; output < outputs.size(); ++output) {
    const Factors wanted = makeup_of(stripe, outputs[output]);
    for (std::size_t input = 0; input < count; ++input) {
      for (std::size_t member = 0; member < count; ++member) {
        by_input[input][output] ^= gf_mul(wanted[member], inverse[member * count + input]);
      }
    }
  }
  return by_input;
}

void add_multiples(std::string_view source, Factors factors, std::span<char*> targets) {
  if (source.empty()) return;
  const auto rows = static_cast<int>(factors.size());
  Factors tables(factors.size() * table_bytes);
  ec_init_tables(1, rows, factors.data(), tables.data());
  // ISA-L only reads the source.
  auto* const bytes = reinterpret_cast<unsigned char*>(const_cast<char*>(source.data()));
  ec_encode_data_update(static_cast<int>(source.size()), 1, rows, 0, tables.data(), bytes,
                        reinterpret_cast<unsigned char**>(targets.data()));
}

}  // namespace relay::state
