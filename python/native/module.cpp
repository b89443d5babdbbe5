// The module relay._native, and how the library's exceptions become those of relay.errors.
#include <exception>
#include <system_error>

#include "bindings.hpp"
#include "os/lack.hpp"
#include "os/text.hpp"
#include "session.hpp"
#include "ways_in.hpp"

namespace relay::python {
namespace {

namespace py = pybind11;

void raise(const char* name, const auto&... arguments) {
  // Python code may let go of the GIL at any point. What is held out here is then never released.
  py::object type;
  py::tuple values;
  py::object error;
  run_or_park([&] {
    type = py::module_::import("relay.errors").attr(name);
    values = py::make_tuple(arguments...);
    error = py::reinterpret_steal<py::object>(PyObject_CallObject(type.ptr(), values.ptr()));
  });
  if (error) PyErr_SetObject(type.ptr(), error.ptr());
}

void translate(std::exception_ptr exception) {
  try {
    std::rethrow_exception(std::move(exception));
  } catch (const JobFailed& failed) {
    const Failure& failure = failed.failure;
    raise("JobFailed", failure.message, to_string(failure.reason), failure.lost);
  } catch (const NotAdmitted& error) {
    raise("NotAdmitted", error.what(), error.missing());
  } catch (const StartupError& error) {
    raise("StartupError", error.what(), error.missing());
  } catch (const RegroupRefused& error) {
    raise("RegroupRefused", error.what());
  } catch (const MisuseError& error) {
    raise("MisuseError", error.what());
  } catch (const Error& error) {
    raise(os::lack_behind(error) == nullptr ? "Error" : "Shortage", error.what());
  } catch (const std::system_error& error) {
    const char* const resource = os::lack_behind(error);
    if (resource == nullptr) throw;
    raise("Shortage", concat("this process lacks ", resource, ": ", error.what()));
  }
}

}  // namespace
}  // namespace relay::python

PYBIND11_MODULE(_native, module) {
  using namespace relay::python;
  module.attr("version") = RELAY_VERSION_TEXT;
  pybind11::register_local_exception_translator(translate);
  module.def("leave_all", Session::leave_all, py::arg("for_a_lack"));
  module.def("may_be_entered_otherwise", may_be_entered_otherwise);
  bind_job(module);
  bind_conveyor(module);
  bind_collectives(module);
  bind_counters(module);
  bind_state(module);
  bind_builds(module);
  bind_commit_reader(module);
}
