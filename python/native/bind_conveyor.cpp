// Pushing, pulling and advancing, for relay/conveyor.py.
#include <memory>

#include "batch_conveyor.hpp"
#include "bindings.hpp"
#include "session.hpp"

namespace relay::python {
namespace {

namespace py = pybind11;
using detail::CallerKind;

/// What drive() did.
struct Progress {
  std::size_t next = 0;  ///< The first item that has not been accepted.
  std::size_t pulled = 0;
  bool is_working = true;
};

struct ScriptConveyor : BatchConveyor {
  using BatchConveyor::BatchConveyor;

  /// See Session::make().
  bool is_open = false;
};

class ConveyorHandle {
 public:
  ConveyorHandle(const JobHandle& job, std::size_t item_bytes, const ConveyorOptions& options)
      : session_(*job.session), conveyor_(session_.wait_for([=] {
          return job.session->make<ScriptConveyor>(job.job, item_bytes, options);
        })) {}

  void begin(bool until_quiet) {
    const Ending ending = until_quiet ? Ending::when_quiet : Ending::when_closed;
    session_.call([&] {
      conveyor_->begin(ending);
      conveyor_->is_open = true;
      session_.note_epoch_begun();
    });
  }

  std::size_t push(const py::buffer& target_array, const py::buffer& item_array) {
    const Buffer targets{target_array};
    const Buffer items{item_array};
    const Outgoing batch = outgoing(targets, items);
    return session_.call([&] { return conveyor_->push(batch, 0); });
  }

  std::size_t pull(const py::buffer& item_array, const py::buffer& sender_array) {
    const Buffer items{item_array, Buffer::Access::write};
    const Buffer senders{sender_array, Buffer::Access::write};
    const Incoming batch = incoming(items, senders);
    return session_.call([&] { return conveyor_->pull(batch, 0); });
  }

  bool advance(bool no_more_pushes) {
    return session_.call([&] { return advance_or_throw(no_more_pushes); });
  }

  /// Runs the usual loop until Python has something to do: fetch a batch, take the arrivals, look
  /// at its signals or give another thread a turn. An empty batch closes the conveyor.
  Progress drive(const py::buffer& target_array, const py::buffer& item_array, std::size_t next,
                 const py::buffer& arrival_array, const py::buffer& sender_array,
                 CallerKind caller) {
    const Buffer targets{target_array};
    const Buffer items{item_array};
    const Buffer arrivals{arrival_array, Buffer::Access::write};
    const Buffer senders{sender_array, Buffer::Access::write};
    const Outgoing to_push = outgoing(targets, items);
    const Incoming to_pull = incoming(arrivals, senders);
    return session_.call([&] { return loop(to_push, next, to_pull, caller); });
  }

  Statistics statistics() {
    return session_.look([&] { return conveyor_->statistics(); });
  }

 private:
  Progress loop(const Outgoing& to_push, std::size_t next, const Incoming& to_pull,
                CallerKind caller) {
    const Stint stint{session_};
    const bool is_closed = to_push.count == 0;
    Progress progress{.next = next};
    while ((progress.is_working = advance_or_throw(is_closed))) {
      conveyor_->note_caller(caller);
      progress.next = conveyor_->push(to_push, progress.next);
      progress.pulled = conveyor_->pull(to_pull, progress.pulled);
      // After the close, the next advance could end the epoch, so Python must have seen every item.
      const bool is_python_due = is_closed ? progress.pulled > 0 : progress.next == to_push.count;
      if (is_python_due || progress.pulled == to_pull.room || stint.is_over()) break;
    }
    return progress;
  }

  bool advance_or_throw(bool no_more_pushes) {
    const Status status = conveyor_->advance(no_more_pushes);
    conveyor_->is_open = status == Status::working;
    if (status == Status::failed) throw JobFailed{conveyor_->failure().value()};
    return status == Status::working;
  }

  Outgoing outgoing(const Buffer& targets, const Buffer& items) const {
    const Targets column = targets.item_bytes() == sizeof(std::int32_t)
                               ? Targets{targets.column<std::int32_t>()}
                               : Targets{targets.column<std::int64_t>()};
    return {column, bytes_of(items, targets.size()), targets.size()};
  }

  Incoming incoming(const Buffer& items, const Buffer& senders) const {
    return {bytes_of(items, senders.size()), senders.span<Rank>().data(), senders.size()};
  }

  std::byte* bytes_of(const Buffer& items, std::size_t count) const {
    if (items.size() != count * conveyor_->item_bytes()) {
      throw py::value_error("give one rank for each item");
    }
    return items.span<std::byte>().data();
  }

  Session& session_;
  std::shared_ptr<ScriptConveyor> conveyor_;
};

void bind_values(py::module_& module) {
  py::enum_<Fabric>(module, "Fabric")
      .value("tcp", Fabric::tcp)
      .value("ucx", Fabric::ucx)
      .value("ucx-tcp", Fabric::ucx_tcp);
  py::enum_<CallerKind>(module, "CallerKind")
      .value("awaits_the_end", CallerKind::awaits_the_end)
      .value("awaits_items", CallerKind::awaits_items)
      .value("has_other_threads", CallerKind::has_other_threads);
  py::class_<ConveyorOptions>(module, "ConveyorOptions")
      .def(py::init())
      .def_readwrite("memory_bytes", &ConveyorOptions::memory_bytes)
      .def_readwrite("hops", &ConveyorOptions::hops)
      .def_readwrite("max_nap", &ConveyorOptions::max_nap)
      .def_readwrite("packing", &ConveyorOptions::packing)
      .def_readwrite("fabric", &ConveyorOptions::fabric)
      .def_readwrite("label", &ConveyorOptions::label);
  py::class_<Statistics>(module, "Statistics")
      .def_readonly("epochs_done", &Statistics::epochs_done)
      .def_readonly("pushed", &Statistics::pushed)
      .def_readonly("refused", &Statistics::refused)
      .def_readonly("pulled", &Statistics::pulled)
      .def_readonly("forwarded", &Statistics::forwarded)
      .def_readonly("frames_sent", &Statistics::frames_sent)
      .def_readonly("wire_bytes", &Statistics::wire_bytes)
      .def_readonly("naps", &Statistics::naps)
      .def_readonly("hops", &Statistics::hops)
      .def_readonly("neighbours", &Statistics::neighbours)
      .def_readonly("memory_bound_bytes", &Statistics::memory_bound_bytes);
  py::class_<Progress>(module, "Progress")
      .def_readonly("next", &Progress::next)
      .def_readonly("pulled", &Progress::pulled)
      .def_readonly("is_working", &Progress::is_working);
}

}  // namespace

void bind_conveyor(py::module_& module) {
  bind_values(module);
  py::class_<ConveyorHandle>(module, "Conveyor")
      .def(py::init<const JobHandle&, std::size_t, const ConveyorOptions&>())
      .def("begin", &ConveyorHandle::begin)
      .def("push", &ConveyorHandle::push)
      .def("pull", &ConveyorHandle::pull)
      .def("advance", &ConveyorHandle::advance)
      .def("drive", &ConveyorHandle::drive)
      .def("statistics", &ConveyorHandle::statistics);
}

}  // namespace relay::python
