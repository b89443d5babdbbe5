// Collectives for Python. Values cross as bytes, which python/relay/collectives.py makes and reads.
#include <cstdint>
#include <memory>
#include <string>
#include <utility>
#include <vector>

#include "bindings.hpp"
#include "relay/collectives/collectives.hpp"
#include "session.hpp"

namespace relay::python {
namespace {

namespace py = pybind11;

class CollectivesHandle {
 public:
  CollectivesHandle(const JobHandle& job, const ConveyorOptions& options)
      : session_(job.session), all_(session_->wait_for([job, options] {
          return job.session->make<Collectives>(job.job, options);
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

  template <typename Number>
  py::bytes reduce(const std::string& bytes, const std::string& operation) const {
    auto numbers = detail::value_of_bytes<std::vector<Number>>(detail::bytes_of_value(bytes));
    const auto result = run([own = std::move(numbers), operation](Collectives& all) {
      if (operation == "min") return all.all_reduce(own, Min{});
      if (operation == "max") return all.all_reduce(own, Max{});
      return operation == "add" ? all.all_reduce(own, Add{}) : all.prefix_sum(own);
    });
    return detail::value_of_bytes<std::string>(detail::bytes_of_value(result));
  }

 private:
  template <typename Call>
  typename std::invoke_result_t<Call, Collectives&>::value_type run(Call call) const {
    return session_->wait_for([all = all_, call = std::move(call)] {
      auto result = call(*all);
      if (!result) throw JobFailed{all->failure().value()};
      return std::move(*result);
    });
  }

  Session* session_;
  std::shared_ptr<Collectives> all_;
};

}  // namespace

void bind_collectives(py::module_& module) {
  py::class_<CollectivesHandle>(module, "Collectives")
      .def(py::init<const JobHandle&, const ConveyorOptions&>())
      .def("barrier", &CollectivesHandle::barrier)
      .def("broadcast", &CollectivesHandle::broadcast)
      .def("all_gather", &CollectivesHandle::all_gather)
      .def("reduce_int64", &CollectivesHandle::reduce<std::int64_t>)
      .def("reduce_uint64", &CollectivesHandle::reduce<std::uint64_t>)
      .def("reduce_float64", &CollectivesHandle::reduce<double>);
}

}  // namespace relay::python
