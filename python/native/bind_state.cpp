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
      : checkpoints(std::move(held_in)), state(kept_values(), *checkpoints, phases.updates) {}

  /// Equal dicts may differ in their order. Rank 0's is the one that is kept.
  detail::KeptValues kept_values() {
    auto kept = detail::KeptValues::of(values);
    kept.align = [this](const detail::KeptValues::Broadcast& broadcast) {
      const detail::Bytes first = broadcast(detail::Bytes{digest}.append(values));
      if (first.starts_with(digest)) values = std::string_view{first}.substr(digest.size());
    };
    return kept;
  }

  std::shared_ptr<Checkpoints> checkpoints;
  std::string values;
  /// Of the values, whatever their order.
  std::string digest;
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
  std::string run(const std::string& values, const std::string& digest) {
    return session_.wait_for([phases = phases_, keeping = keeping_, values, digest] {
      keeping->values = values;
      keeping->digest = digest;
      const Status status = (keeping->state.*call)();
      if (status == Status::failed) throw JobFailed{phases->updates.job().failure().value()};
      return keeping->values;
    });
  }

  /// Python has run the phases itself, so this run has none left.
  void note_the_end() {
    session_.call([&] { static_cast<void>(keeping_->state.run(0, {})); });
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
      .def("note_the_end", &StateHandle::note_the_end)
      .def("phase", &StateHandle::phase);
}

}  // namespace relay::python
