// The updates layer's containers, for relay/counters.py, lists.py and gather.py.
#include <cstdint>
#include <memory>
#include <optional>
#include <string>

#include "bindings.hpp"
#include "container_handle.hpp"
#include "phases.hpp"

namespace relay::python {
namespace {

namespace py = pybind11;

std::unique_ptr<ContainerHandle> make_container(const UpdatesHandle& updates,
                                                const ConveyorOptions& conveyor, bool is_scratch,
                                                std::optional<std::size_t> buffer_bytes, char kind,
                                                int value_bytes, std::optional<std::uint64_t> size,
                                                bool has_wide_keys, const std::string& operation,
                                                bool is_erasable) {
  UpdateOptions options{.conveyor = conveyor, .is_scratch = is_scratch};
  if (buffer_bytes) options.buffer_bytes = *buffer_bytes;
  Recipe recipe{updates, options, kind, value_bytes, size, has_wide_keys, operation, is_erasable};
  if (operation == "add" && !has_wide_keys && !is_erasable) return make_counters(recipe);

  // The others' types say neither the dtype nor the operation, and processes must agree on both.
  constexpr std::uint64_t multiplier = 0x100000001b3;
  for (const char letter : kind + operation) {
    recipe.options.conveyor.label = (recipe.options.conveyor.label ^ letter) * multiplier;
  }
  return operation == "append" ? make_lists(recipe) : make_reduction(recipe);
}

void bind_results(py::module_& module) {
  py::class_<Elements>(module, "Elements", py::buffer_protocol())
      .def_buffer([](const Elements& self) {
        return py::buffer_info{reinterpret_cast<std::uint8_t*>(self.bytes.data()),
                               std::ssize(self.bytes)};
      });
  // Copies, so that one column does not keep the others alive.
  py::class_<Table>(module, "Table")
      .def_property_readonly("keys", [](const Table& self) { return self.keys; })
      .def_property_readonly("values", [](const Table& self) { return self.values; })
      .def_property_readonly("offsets", [](const Table& self) { return self.offsets; })
      .def_property_readonly("found", [](const Table& self) { return self.found; });
}

}  // namespace

void bind_counters(py::module_& module) {
  bind_results(module);
  py::class_<UpdatesHandle>(module, "Updates")
      .def(py::init<const JobHandle&>())
      .def("finish", &UpdatesHandle::finish)
      .def("serve", &UpdatesHandle::serve)
      .def("begin_and_serve", &UpdatesHandle::begin_and_serve);
  py::class_<GatherHandle>(module, "Gather")
      .def("ask", &GatherHandle::ask)
      .def("take_answers", &GatherHandle::take_answers);
  py::class_<ContainerHandle>(module, "Container")
      .def(py::init(&make_container))
      .def("update", &ContainerHandle::update)
      .def("erase", &ContainerHandle::erase)
      .def("resumable_phase", &ContainerHandle::resumable_phase)
      .def("owners", &ContainerHandle::owners)
      .def("gather", &ContainerHandle::gather)
      .def("statistics", &ContainerHandle::statistics)
      .def("reserve", &ContainerHandle::reserve)
      .def("local_values", &ContainerHandle::local_values)
      .def("local_entries", &ContainerHandle::local_entries)
      .def("erase_local", &ContainerHandle::erase_local)
      .def("clear_local", &ContainerHandle::clear_local)
      .def("peak_buffer_bytes", &ContainerHandle::peak_buffer_bytes);
}

}  // namespace relay::python
