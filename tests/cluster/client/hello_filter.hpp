// Keeps links from getting new connections, while the questions of a roll call still get through.
#pragma once

namespace cluster {

/// Attaches a socket filter to this process's TCP listener.
void drop_hellos(int listener);

}  // namespace cluster
