// A conveyor's way onto a fabric other than TCP. It makes the streams of the conveyor's links,
// which must not outlive it, and moves their bytes only while it is being polled.
#pragma once

#include <functional>
#include <memory>

#include "channel/channel.hpp"
#include "link/stream.hpp"
#include "relay/base/options.hpp"

namespace relay {

class Adapter {
 public:
  struct Settings {
    Fabric fabric = Fabric::ucx;
    BufferSizes buffers;
    /// The job's. The fabric must outlast a cut that is shorter.
    Duration timeout{};
    /// Where this process has its TCP connections to other nodes.
    os::Address own_address;
    /// This process has joined a job that was running, so others know that there is such a fabric.
    bool is_newcomer = false;
  };

  Adapter() = default;
  Adapter(const Adapter&) = delete;
  Adapter& operator=(const Adapter&) = delete;
  virtual ~Adapter() = default;

  /// Over `connection`, the two ends tell each other where they are on the fabric. `on_silence` is
  /// called now and then while the link is half way to a fault, or further.
  virtual std::unique_ptr<Stream> make_stream(std::unique_ptr<Channel> connection,
                                              std::function<void()> on_silence) = 0;
  /// Never blocks. Returns whether anything happened.
  virtual bool poll() = 0;
  /// Has the next event wake the poller. Returns false if one has come since the last poll().
  virtual bool arm() = 0;
};

/// Throws MisuseError if this build of Relay lacks the fabric.
void check_built(Fabric fabric);
/// Throws Error if this host lacks it. But if this process has used it before, or is a newcomer, a
/// missing device is taken for a port that is down: the streams carry nothing until it is back.
std::unique_ptr<Adapter> open_adapter(os::Poller& poller, const Adapter::Settings& settings);

}  // namespace relay
