// What else could call Relay while a script's thread waits in it.
#pragma once

namespace relay::python {

/// True unless it is certain that no signal handler and no other thread can. Needs the GIL.
/// It runs no Python code, where an exception of a signal handler could pass for an error of its
/// own.
bool may_be_entered_otherwise();

}  // namespace relay::python
