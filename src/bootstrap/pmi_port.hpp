// Under `mpiexec -pmi-port`, only MPICH's proxy on this host can tell a process the job's size.
#pragma once

#include <string>

namespace relay::bootstrap {

/// `port` is HOST:PORT, as in PMI_PORT. It ends the conversation in good order, so that an MPI
/// library can begin its own later. Throws StartupError, or MisuseError if one has already begun.
int ask_pmi_for_size(const std::string& port, int rank);

}  // namespace relay::bootstrap
