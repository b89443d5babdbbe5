// Keeps the kernel from ending a link whose paused peer has no room, while the program computes and
// so no DeafnessWatch looks. The control thread does that, and any thread may add a socket.
#pragma once

#include <map>
#include <mutex>

#include "os/socket.hpp"

namespace relay {

class BackOffKeeper {
 public:
  /// The socket is kept for as long as this exists. Both must outlive it.
  class Entry {
   public:
    Entry(BackOffKeeper& keeper, os::Socket& socket);
    Entry(const Entry&) = delete;
    Entry& operator=(const Entry&) = delete;
    ~Entry();

   private:
    BackOffKeeper& keeper_;
    os::Socket& socket_;
  };

  /// Returns when to call it again.
  Time step(Duration patience, Time now);

 private:
  std::mutex mutex_;
  /// With whether this has raised their limit.
  std::map<os::Socket*, bool> sockets_;
  Time next_look_{};
};

}  // namespace relay
