// What the interpreter loads, for relay/_builds.py.
#include <string>
#include <string_view>

#include "bindings.hpp"
#include "bootstrap/late_files.hpp"
#include "bootstrap/program_build.hpp"

namespace relay::python {
namespace {

namespace py = pybind11;

/// The interpreter never removes a hook, so these are never released.
struct Watchers {
  PyInterpreterState* interpreter;
  py::object of_code;
  py::object of_libraries;
};

/// An audit hook sees every loader. One in Python would slow each call of id() and open().
int hear(const char* event, PyObject* arguments, void* context) {
  // Python's own dlclose() is not Relay's, but a library is of no use until a symbol is looked up.
  if (std::string_view{event}.starts_with("ctypes.dlsym")) bootstrap::note_open_libraries();
  const bool is_exec = std::string_view{event} == "exec";
  if (!is_exec && std::string_view{event} != "import") return 0;
  const Watchers& watchers = *static_cast<const Watchers*>(context);
  if (PyInterpreterState_Get() != watchers.interpreter || Py_IsInitialized() == 0) return 0;
  PyObject* const first = PyTuple_Size(arguments) > 0 ? PyTuple_GetItem(arguments, 0) : Py_None;
  // Only the import of a library comes with a path.
  PyObject* const path = PyTuple_Size(arguments) > 1 ? PyTuple_GetItem(arguments, 1) : Py_None;
  if (is_exec ? !PyCode_Check(first) : !PyUnicode_Check(path)) return 0;
  const auto result = py::reinterpret_steal<py::object>(
      is_exec ? PyObject_CallFunctionObjArgs(watchers.of_code.ptr(), first, nullptr)
              : PyObject_CallFunctionObjArgs(watchers.of_libraries.ptr(), first, path, nullptr));
  return result ? 0 : -1;
}

}  // namespace

void bind_builds(py::module_& module) {
  module.def("set_own_script", bootstrap::set_own_script);
  module.def("is_the_systems",
             [](const std::string& path) { return bootstrap::is_the_systems(path); });
  module.def("note_program_folder", bootstrap::note_program_folder);
  module.def("note_unknown_module", bootstrap::note_unknown_module);
  module.def("name_library", bootstrap::name_library);
  module.def("note_module", [](const std::string& name, const std::string& path,
                               const std::string& content, bool is_as_its_file) {
    bootstrap::note_module(name, path, bootstrap::digest_of_bytes(content), is_as_its_file);
  });
  module.def("watch_modules", [](const py::object& of_code, const py::object& of_libraries) {
    if (PySys_AddAuditHook(hear, new Watchers{PyInterpreterState_Get(), of_code, of_libraries}) !=
        0)
      throw py::error_already_set{};
  });
}

}  // namespace relay::python
