#include "ways_in.hpp"

#include <dlfcn.h>
#include <pybind11/pybind11.h>
#include <unistd.h>

#include <csignal>
#include <cstdint>
#include <filesystem>
#include <fstream>
#include <string>
#include <system_error>

namespace relay::python {
namespace {

namespace py = pybind11;
namespace fs = std::filesystem;

/// The program or library whose code or data is at some address.
struct Library {
  const void* base = nullptr;
  std::string file_name;
};

Library library_at(std::uintptr_t address) {
  Dl_info place{};
  // NOLINTNEXTLINE(performance-no-int-to-ptr)
  const bool is_found = ::dladdr(reinterpret_cast<const void*>(address), &place) != 0;
  if (!is_found || place.dli_fname == nullptr) return {};
  return {place.dli_fbase, fs::path{place.dli_fname}.filename()};
}

/// True of Relay's control thread, and of NumPy's workers, which sleep on OpenBLAS's own data.
bool never_calls_back(const fs::path& thread) {
  std::string name;
  if (std::getline(std::ifstream{thread / "comm"}, name) && name == "relay-control") return true;
  int call = -1;
  std::uintptr_t argument = 0;
  if (!(std::ifstream{thread / "syscall"} >> call >> std::hex >> argument) || call < 0)
    return false;
  return library_at(argument).file_name.find("openblas") != std::string::npos;
}

/// Nothing shows whether a C library's thread will call back, so it counts unless it is known.
bool has_other_thread() {
  const std::string own = std::to_string(PyThread_get_thread_native_id());
  std::error_code error;
  for (fs::directory_iterator thread{"/proc/self/task", error};
       !error && thread != fs::directory_iterator{}; thread.increment(error)) {
    if (thread->path().filename() != own && !never_calls_back(thread->path())) return true;
  }
  return static_cast<bool>(error);
}

/// Some other library's handler might have the interpreter make a call for it.
bool is_harmless_in_c(int number) {
  // Handlers for faults only report crashes.
  for (const int fault : {SIGSEGV, SIGBUS, SIGFPE, SIGILL, SIGABRT}) {
    if (number == fault) return true;
  }
  struct sigaction action {};
  // The C library refuses to show the signals that it keeps for itself.
  if (::sigaction(number, nullptr, &action) != 0) return true;
  if (action.sa_handler == SIG_DFL || action.sa_handler == SIG_IGN) return true;
  // The interpreter has that of `faulthandler`, and in some builds that of `readline`.
  const Library owner = library_at(reinterpret_cast<std::uintptr_t>(action.sa_handler));
  const Library interpreter = library_at(reinterpret_cast<std::uintptr_t>(&PyErr_CheckSignals));
  return owner.base != nullptr &&
         (owner.base == interpreter.base || owner.file_name.starts_with("readline."));
}

bool has_signal_handler() {
  // The module `signal` wraps this one in Python code that catches exceptions.
  const py::module_ signals = py::module_::import("_signal");
  const py::object handler_of = signals.attr("getsignal");
  // KeyboardInterrupt gives the epoch up.
  const py::object interrupt = signals.attr("default_int_handler");
  for (int number = 1; number < NSIG; ++number) {
    const py::object handler = handler_of(number);
    if (PyCallable_Check(handler.ptr()) != 0 && !handler.is(interrupt)) return true;
    if (!is_harmless_in_c(number)) return true;
  }
  return false;
}

}  // namespace

bool may_be_entered_otherwise() {
  return has_other_thread() || has_signal_handler();
}

}  // namespace relay::python
