// Steps that all processes take together. Each is an epoch, and fails as one does.
//
//   relay::Collectives all{job};
//   const std::optional<long> total = all.all_reduce(count);
//   if (!total) report(all.failure()->lost);
#pragma once

#include <concepts>
#include <cstddef>
#include <memory>
#include <optional>
#include <typeinfo>
#include <vector>

#include "relay/collectives/detail/call.hpp"

namespace relay {

namespace collectives {
class TreeExchange;
}

/// An item, a std::vector of items, or a std::string.
template <typename Value>
concept CollectiveValue = Item<typename detail::ElementsOf<Value>::Element>;

/// Every process makes the same calls in the same order, or all fail with Reason::misuse. A call
/// returns once every process has made it. It returns nothing if the job has failed, and the
/// survivors agree on that.
class Collectives {
 public:
  /// This makes a conveyor, so make it once, and in the same order among the others everywhere.
  explicit Collectives(const Job& job, const ConveyorOptions& options = {});
  Collectives(Collectives&& other) noexcept;
  Collectives& operator=(Collectives&& other) noexcept;
  ~Collectives();

  [[nodiscard]] Status barrier();

  /// The root's value. The others' are ignored, and so are their lengths.
  template <CollectiveValue Value>
  [[nodiscard]] std::optional<Value> broadcast(const Value& value, Rank root = 0) {
    detail::CollectiveCall call = call_for(Kind::broadcast, value);
    call.root = root;
    return run_for<Value>(call);
  }

  /// Combines all values in the order of the ranks: vectors element by element, and strings whole.
  /// The operation is Add, Min, Max or an associative `void(T&, const T&)`, and must be the same
  /// function, class or lambda in every process. All get the same bits.
  template <CollectiveValue Value, typename Operation = Add>
  [[nodiscard]] std::optional<Value> all_reduce(const Value& value, Operation operation = {}) {
    return reduce(Kind::all_reduce, value, operation);
  }

  /// The sum over the lower ranks, which is zero in rank 0.
  template <CollectiveValue Value>
  [[nodiscard]] std::optional<Value> prefix_sum(const Value& value) {
    Add add;
    return reduce(Kind::prefix_sum, value, add);
  }

  /// Every process's value, by rank. Their lengths may differ.
  template <CollectiveValue Value>
  [[nodiscard]] std::optional<std::vector<Value>> all_gather(const Value& value) {
    return collect(Kind::all_gather, value);
  }

  /// The same in rank 0. The others get an empty vector.
  template <CollectiveValue Value>
  [[nodiscard]] std::optional<std::vector<Value>> gather(const Value& value) {
    return collect(Kind::gather, value);
  }

  /// Set once a call has failed.
  std::optional<Failure> failure() const;
  /// Of the conveyor underneath.
  Statistics statistics() const;
  const Job& job() const;

 protected:
  /// For a binding, whose types are known only at run time.
  std::optional<std::vector<std::byte>> run(const detail::CollectiveCall& call);

 private:
  using Kind = detail::CollectiveKind;

  template <typename Value>
  static detail::CollectiveCall call_for(Kind kind, const Value& value) {
    return {.kind = kind,
            .type_name = typeid(typename detail::ElementsOf<Value>::Element).name(),
            .sizes_may_differ = detail::ElementsOf<Value>::is_sequence,
            .own = detail::bytes_of_value(value)};
  }

  template <typename Value>
  std::optional<Value> run_for(const detail::CollectiveCall& call) {
    static_assert(!std::same_as<Value, bool>,
                  "a std::optional<bool> is true even if it holds false. Give an int");
    const auto bytes = run(call);
    if (!bytes) return std::nullopt;
    return detail::value_of_bytes<Value>(*bytes);
  }

  template <typename Value, typename Operation>
  std::optional<Value> reduce(Kind kind, const Value& value, Operation& operation) {
    using Operand = detail::OperandOf<Value>;
    static_assert(OperationOn<Operation, Operand, Operand>,
                  "an operation changes its first argument and returns nothing, like relay::Add");
    detail::CollectiveCall call = call_for(kind, value);
    call.operation_name = detail::name_of_operation<Operation>();
    call.operation_address = detail::address_of_operation<Operand>(operation);
    call.sizes_may_differ = std::same_as<Operand, std::string>;
    call.combine = [&operation](std::vector<std::byte>& sum, std::span<const std::byte> next) {
      if constexpr (std::same_as<Operand, std::string>) {
        detail::combine_strings(operation, sum, next);
      } else {
        detail::combine_elements<Operand>(operation, sum, next);
      }
    };
    return run_for<Value>(call);
  }

  template <typename Value>
  std::optional<std::vector<Value>> collect(Kind kind, const Value& value) {
    const detail::CollectiveCall call = call_for(kind, value);
    const auto gathered = run(call);
    if (!gathered) return std::nullopt;
    std::vector<Value> values;
    for (const auto bytes : detail::split_by_rank(*gathered, job().size(), call.sizes_may_differ)) {
      values.push_back(detail::value_of_bytes<Value>(bytes));
    }
    return values;
  }

  collectives::TreeExchange& exchange() const;

  std::unique_ptr<collectives::TreeExchange> exchange_;
};

}  // namespace relay
