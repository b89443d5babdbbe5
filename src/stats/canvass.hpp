// Puts one question to many processes, each directly. No answer passes through a third process, so
// one that is paused or lost hides nobody but itself.
#pragma once

#include <functional>
#include <span>

#include "channel/handshake.hpp"
#include "os/address.hpp"
#include "os/clock.hpp"
#include "stats/enquiry.hpp"

namespace relay::insight {

struct Addressee {
  std::uint64_t incarnation = 0;
  os::Address address;
  Purpose purpose = Purpose::status;
};

enum class Response : std::uint8_t {
  replied,
  gone,         ///< Its host says that it is not there.
  silent,       ///< Its host took the call, and the process did not answer.
  unreachable,  ///< No answer from its host, or the canvass ended before it was called.
};

/// Takes the addressee's position and its reply. Returns whether to go on.
using ReplyHandler = std::function<bool(std::size_t index, Reply reply)>;

/// Returns how each responded, once all have replied, are gone or have had `patience`. One that
/// does not take a direct call is called through each of the `thirds` in turn, which are agents.
std::vector<Response> canvass(const Secret& secret, std::span<const Addressee> addressees,
                              const Question& question, Duration patience,
                              const ReplyHandler& on_reply, std::span<const Addressee> thirds = {});

}  // namespace relay::insight
