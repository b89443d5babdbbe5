// Commits and restores, for relay/state.py.
#include <memory>
#include <string>

#include "bindings.hpp"
#include "phases.hpp"
#include "relay/state/state.hpp"

namespace relay::python {
namespace {

namespace py = pybind11;

/// A State, and all that must outlive it but the counters.
struct Keeping {
  Keeping(std::shared_ptr<Checkpoints> held_in, Phases& phases)
      : checkpoints(std::move(held_in)), state(*checkpoints, phases.updates, values) {}

  std::shared_ptr<Checkpoints> checkpoints;
  std::string values;
  State state;
};

class StateHandle {
 public:
  StateHandle(const std::shared_ptr<Checkpoints>& checkpoints, const UpdatesHandle& updates)
      : session_(*updates.session), phases_(updates.phases) {
    keeping_ = session_.wait_for([phases = phases_, checkpoints] {
      const auto keeping = std::make_shared<Keeping>(checkpoints, *phases);
      phases->containers.push_back(keeping);
      return keeping.get();
    });
  }

  /// Takes the program's values, and returns them as they are afterwards.
  template <Status (State::*call)()>
  std::string run(const std::string& values) {
    return session_.wait_for([phases = phases_, keeping = keeping_, values] {
      keeping->values = values;
      const Status status = (keeping->state.*call)();
      if (status == Status::failed) throw JobFailed{phases->updates.job().failure().value()};
      return keeping->values;
    });
  }

  std::uint64_t phase() const {
    return session_.call([&] { return keeping_->state.phase(); });
  }

 private:
  Session& session_;
  std::shared_ptr<Phases> phases_;
  Keeping* keeping_ = nullptr;
};

}  // namespace

void bind_state(py::module_& module) {
  py::class_<Checkpoints, std::shared_ptr<Checkpoints>>(module, "Checkpoints")
      .def(py::init([](int copies, const std::string& directory, bool may_start_afresh,
                       const ConveyorOptions& options) {
        return std::make_shared<Checkpoints>(
            CheckpointOptions{copies, directory, may_start_afresh, options});
      }));
  py::class_<StateHandle>(module, "State")
      .def(py::init<const std::shared_ptr<Checkpoints>&, const UpdatesHandle&>())
      .def("restore", &StateHandle::run<&State::restore>)
      .def("commit", &StateHandle::run<&State::commit>)
      .def("phase", &StateHandle::phase);
}

}  // namespace relay::python
