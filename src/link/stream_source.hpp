// The seam through which a link to another node gets its next stream. It is link/redialer.hpp with
// streams in place of sockets, so that links need no I/O. No call blocks.
#pragma once

#include <memory>
#include <optional>

#include "channel/frame.hpp"
#include "link/stream.hpp"

namespace relay {

class StreamSource {
 public:
  struct Connection {
    std::unique_ptr<Stream> stream;
    FrameSequences sequences;
    bool is_detour = false;
    bool is_peer_away = false;
  };

  StreamSource() = default;
  StreamSource(const StreamSource&) = delete;
  StreamSource& operator=(const StreamSource&) = delete;
  virtual ~StreamSource() = default;

  // Each is as in Redialer.
  virtual void ask() = 0;
  virtual void call_off() = 0;
  virtual void give_up() = 0;
  virtual bool has_news() const = 0;
  virtual std::optional<Connection> take() = 0;
  virtual bool has_peer_let_go() const = 0;
  virtual bool is_crowded() const { return false; }
  virtual void give_back(std::unique_ptr<Stream> /*stream*/) {}
};

}  // namespace relay
