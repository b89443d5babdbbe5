// The updates layer's containers, for relay/counters.py, lists.py and gather.py.
#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <tuple>
#include <vector>

#include "bindings.hpp"
#include "container_handle.hpp"
#include "phases.hpp"

namespace relay::python {
namespace {

namespace py = pybind11;

using FieldTuple = std::tuple<std::size_t, std::size_t, char, std::string>;

std::unique_ptr<ContainerHandle> make_container(
    const UpdatesHandle& updates, const ConveyorOptions& conveyor, bool is_scratch,
    std::optional<std::size_t> buffer_bytes, char kind, std::size_t value_bytes,
    std::optional<std::uint64_t> size, std::size_t key_bytes, const std::string& operation,
    bool is_erasable, const std::string& description, const std::vector<FieldTuple>& fields,
    const std::string& name) {
  UpdateOptions options{.conveyor = conveyor, .is_scratch = is_scratch};
  options.name = name;
  if (buffer_bytes) options.buffer_bytes = *buffer_bytes;
  Recipe recipe{updates, options,   kind,        value_bytes, key_bytes,
                size,    operation, is_erasable, description};
  for (const auto& [offset, bytes, field_kind, verb] : fields) {
    recipe.fields.push_back({offset, bytes, field_kind, verb});
  }
  if (operation == "add" && !recipe.has_wide_keys() && !is_erasable && description.empty()) {
    return make_counters(recipe);
  }

  // The others' types say neither the dtype nor the operation, and processes must agree on both.
  constexpr std::uint64_t multiplier = 0x100000001b3;
  for (const char letter : kind + operation + description) {
    recipe.options.conveyor.label = (recipe.options.conveyor.label ^ letter) * multiplier;
  }
  if (operation != "append") return fields.empty() ? make_reduction(recipe) : make_records(recipe);
  return key_bytes <= 16 && value_bytes <= 8 ? make_lists(recipe) : make_record_lists(recipe);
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
