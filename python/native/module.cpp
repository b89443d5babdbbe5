// The module relay._native, and how the library's exceptions become those of relay.errors.
#include <exception>

#include "bindings.hpp"
#include "session.hpp"

namespace relay::python {
namespace {

namespace py = pybind11;

void raise(const char* name, const auto&... arguments) {
  const py::object type = py::module_::import("relay.errors").attr(name);
  PyErr_SetObject(type.ptr(), type(arguments...).ptr());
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
    raise("Error", error.what());
  }
}

}  // namespace
}  // namespace relay::python

PYBIND11_MODULE(_native, module) {
  using namespace relay::python;
  module.attr("version") = RELAY_VERSION_TEXT;
  pybind11::register_local_exception_translator(translate);
  module.def("leave_all", Session::leave_all);
  bind_job(module);
  bind_conveyor(module);
  bind_counters(module);
  bind_state(module);
}
