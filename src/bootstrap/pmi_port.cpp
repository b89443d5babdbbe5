#include "bootstrap/pmi_port.hpp"

#include <netinet/in.h>
#include <sys/socket.h>

#include <array>
#include <filesystem>
#include <span>
#include <string_view>

#include "bootstrap/rendezvous_address.hpp"
#include "os/poller.hpp"
#include "os/socket.hpp"
#include "os/text.hpp"
#include "relay/base/error.hpp"

namespace relay::bootstrap {
namespace {

bool is_connected_to(std::uint16_t port) {
  for (const auto& entry : std::filesystem::directory_iterator{"/proc/self/fd"}) {
    // Both families have the port in the same place.
    sockaddr_in6 peer{};
    socklen_t length = sizeof peer;
    const int number = std::stoi(entry.path().filename());
    if (::getpeername(number, reinterpret_cast<sockaddr*>(&peer), &length) == 0 &&
        (peer.sin6_family == AF_INET || peer.sin6_family == AF_INET6) &&
        ntohs(peer.sin6_port) == port)
      return true;
  }
  return false;
}

class Conversation {
 public:
  explicit Conversation(const os::Address& proxy) : socket_(os::Socket::open(proxy)) {
    while (socket_.connect(proxy) == os::Connecting::in_progress) wait();
  }

  /// Returns the answer, which ends with a line that has `last_word`.
  std::string ask(std::string_view question, std::string_view last_word) {
    if (socket_.send(std::as_bytes(std::span{question})).bytes != question.size())
      throw Error("it can't be reached");
    std::string answer;
    while (answer.find(last_word) == std::string::npos || !answer.ends_with('\n')) {
      std::array<char, 256> part{};
      const os::Transfer transfer = socket_.receive(std::as_writable_bytes(std::span{part}));
      if (transfer.result == os::Transfer::Result::would_block) {
        wait();
      } else if (transfer.result != os::Transfer::Result::moved) {
        throw Error("it has hung up");
      }
      answer.append(part.data(), transfer.bytes);
    }
    return answer;
  }

 private:
  void wait() {
    if (Clock::now() >= deadline_) throw Error("it does not answer");
    poller_.wait_until(deadline_);
  }

  const Time deadline_ = Clock::now() + 60s;
  os::Poller poller_;
  os::Socket socket_;
  os::Readiness readiness_{poller_, socket_.descriptor(),
                           os::Readiness::Interest::reading_and_writing};
};

}  // namespace

int ask_pmi_for_size(const std::string& port, int rank) {
  try {
    const os::Address proxy = RendezvousAddress::parse(port).resolve();
    // The proxy keeps one connection for each rank, and would forget MPI's.
    if (!is_connected_to(proxy.port())) {
      Conversation conversation{proxy};
      const std::string answer =
          conversation.ask(concat("cmd=initack pmiid=", rank, '\n'), "debug=");
      conversation.ask("cmd=finalize\n", "finalize_ack");
      constexpr std::string_view key = "size=";
      return std::stoi(answer.substr(answer.find(key)).substr(key.size()));
    }
  } catch (const std::exception& error) {
    throw StartupError(concat("the job did not start: rank ", rank, " on ", os::host_name(),
                              " could not learn its size from PMI_PORT, ", port, ": ", error.what(),
                              ". Leave out -pmi-port"));
  }
  throw MisuseError(
      "with -pmi-port, only MPI can learn the job's size once it has been initialised. Leave that "
      "flag out, or join with Job::join(MPI_COMM_WORLD)");
}

}  // namespace relay::bootstrap
