// Collectives for Python. Values cross as bytes, which python/relay/collectives.py makes and reads.
#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <utility>
#include <vector>

#include "bindings.hpp"
#include "relay/collectives/collectives.hpp"
#include "session.hpp"

namespace relay::python {
namespace {

namespace py = pybind11;

/// How a process needs integers to be read. Those of all processes are joined bit by bit.
enum class Sign : std::uint8_t { either = 0, is_signed = 1, is_unsigned = 2, both = 3 };

/// Reduces arrays whose shapes, and whose integers' signs, are known only at run time.
class ArrayCollectives : public Collectives {
 public:
  using Collectives::Collectives;

  /// A Sign follows the numbers, in `bytes` and in the result.
  std::optional<std::vector<std::byte>> reduce_array(const std::string& bytes, bool is_float,
                                                     const std::string& shape,
                                                     const std::string& operation) {
    using enum detail::CollectiveKind;
    const std::string type_name = (is_float ? "floats " : "integers ") + shape;
    const auto combine = [&](std::span<std::byte> sum, std::span<const std::byte> next) {
      const auto sign = static_cast<Sign>(sum.back() |= next.back());
      sum = sum.first(sum.size() - 1);
      if (is_float) return combine_as<double>(operation, sum, next);
      // Sums have the same bits either way, and only unsigned ones may wrap around.
      const bool is_ordered = operation == "min" || operation == "max";
      if (is_ordered && sign == Sign::is_signed) {
        return combine_as<std::int64_t>(operation, sum, next);
      }
      combine_as<std::uint64_t>(operation, sum, next);
    };
    return run({.kind = operation == "prefix_sum" ? prefix_sum : all_reduce,
                .type_name = type_name,
                .operation_name = operation,
                .own = detail::bytes_of_value(bytes),
                .combine = combine});
  }

 private:
  template <typename Number>
  static void combine_as(const std::string& name, std::span<std::byte> sum,
                         std::span<const std::byte> next) {
    const auto by = [&](auto operation) { detail::combine_elements<Number>(operation, sum, next); };
    if (name == "min") return by(Min{});
    if (name == "max") return by(Max{});
    by(Add{});
  }
};

class CollectivesHandle {
 public:
  CollectivesHandle(const JobHandle& job, const ConveyorOptions& options)
      : session_(job.session), all_(session_->wait_for([job, options] {
          return job.session->make<ArrayCollectives>(job.job, options);
        })) {}

  void barrier() const {
    session_->wait_for([all = all_] {
      if (all->barrier() == Status::failed) throw JobFailed{all->failure().value()};
    });
  }

  py::bytes broadcast(std::string bytes, Rank root) const {
    return run(
        [own = std::move(bytes), root](Collectives& all) { return all.broadcast(own, root); });
  }

  std::vector<py::bytes> all_gather(std::string bytes) const {
    const auto by_rank =
        run([own = std::move(bytes)](Collectives& all) { return all.all_gather(own); });
    return {by_rank.begin(), by_rank.end()};
  }

  std::pair<py::bytes, Sign> reduce(std::string bytes, bool is_float, Sign sign,
                                    const std::string& shape, const std::string& operation) const {
    bytes.push_back(static_cast<char>(sign));
    const std::vector<std::byte> result = run([=, own = std::move(bytes)](ArrayCollectives& all) {
      return all.reduce_array(own, is_float, shape, operation);
    });
    return {py::bytes{reinterpret_cast<const char*>(result.data()), result.size() - 1},
            static_cast<Sign>(result.back())};
  }

 private:
  template <typename Call>
  typename std::invoke_result_t<Call, ArrayCollectives&>::value_type run(Call call) const {
    return session_->wait_for([all = all_, call = std::move(call)] {
      auto result = call(*all);
      if (!result) throw JobFailed{all->failure().value()};
      return std::move(*result);
    });
  }

  Session* session_;
  std::shared_ptr<ArrayCollectives> all_;
};

}  // namespace

void bind_collectives(py::module_& module) {
  py::enum_<Sign>(module, "Sign")
      .value("either", Sign::either)
      .value("is_signed", Sign::is_signed)
      .value("is_unsigned", Sign::is_unsigned)
      .value("both", Sign::both);
  py::class_<CollectivesHandle>(module, "Collectives")
      .def(py::init<const JobHandle&, const ConveyorOptions&>())
      .def("barrier", &CollectivesHandle::barrier)
      .def("broadcast", &CollectivesHandle::broadcast)
      .def("all_gather", &CollectivesHandle::all_gather)
      .def("reduce", &CollectivesHandle::reduce);
}

}  // namespace relay::python
