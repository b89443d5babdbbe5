// What /proc says of any process on this host.
#pragma once

#include <optional>
#include <string>

namespace relay::os {

/// This process's id as /proc has it, which is not getpid() if only the ids are a container's own.
/// Zero if /proc does not show it.
int own_id_in_proc();

/// Zero if it has no parent here, or has gone.
int parent_of(int process_id);

/// Also if it is a zombie.
bool has_ended(int process_id);

/// Tells it from any other process that this host has had, also before a reboot.
std::string birth_of(int process_id);

/// The first few letters of its program's name, in printable ASCII. Empty if it has gone.
std::string program_of(int process_id);

/// The first word of its command line, or the title that it has put there.
std::string title_of(int process_id);

/// What that variable was as its program began. Nothing also if that can't be read.
std::optional<std::string> first_value_in(int process_id, const std::string& variable);

}  // namespace relay::os
