// The parts of relay._native, the half of the package that python/relay/ builds its classes on.
#pragma once

#include <pybind11/chrono.h>
#include <pybind11/pybind11.h>
#include <pybind11/stl.h>

#include "relay/base/outcome.hpp"

namespace relay::python {

/// Becomes relay.JobFailed. It can be thrown without the GIL.
struct JobFailed {
  Failure failure;
};

void bind_job(pybind11::module_& module);
void bind_conveyor(pybind11::module_& module);
void bind_collectives(pybind11::module_& module);
void bind_counters(pybind11::module_& module);
void bind_state(pybind11::module_& module);
void bind_builds(pybind11::module_& module);
void bind_commit_reader(pybind11::module_& module);

}  // namespace relay::python
