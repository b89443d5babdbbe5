// How the sockets of a link to another node are set up: its first, and each that replaces it.
#pragma once

#include <memory>

#include "link/redialer.hpp"
#include "link/stream_source.hpp"
#include "link/tcp_stream.hpp"
#include "os/poller.hpp"
#include "os/splicer.hpp"

namespace relay {

struct LinkSockets {
  /// What every connection needs, also one that only goes beside a fabric.
  void prepare(os::Socket& socket) const;
  std::unique_ptr<Stream> make_stream(os::Socket socket) const;
  /// Null if the redialer is.
  std::unique_ptr<StreamSource> make_source(std::unique_ptr<Redialer> redialer) const;

  os::Poller& poller;
  std::shared_ptr<os::Splicer> splicer;
  std::shared_ptr<StreamGroup> group;
  /// The job's.
  Duration timeout{};
  /// Of the two ends, this is the higher rank.
  bool is_higher = false;
  std::size_t other_hosts = 0;
  bool is_in_tree = false;
  /// It leads to a child in the tree.
  bool carries_done = false;
  bool moves_in_batches = false;
  /// The most that the peer can be granted.
  std::size_t credit_bytes = 0;
};

}  // namespace relay
