#include "bootstrap/pmi_port.hpp"

#include <array>
#include <filesystem>
#include <fstream>
#include <map>
#include <set>
#include <span>
#include <sstream>
#include <string_view>

#include "bootstrap/rendezvous_address.hpp"
#include "os/poller.hpp"
#include "os/process_status.hpp"
#include "os/socket.hpp"
#include "os/text.hpp"
#include "relay/base/error.hpp"

namespace relay::bootstrap {
namespace {

/// The sockets that are connected to that port of this host, as /proc shows their descriptors.
std::set<std::string> callers_of(std::uint16_t port) {
  std::set<std::string> own_addresses;
  std::map<std::string, std::string> peers;
  for (const char* const path : {"/proc/self/net/tcp", "/proc/self/net/tcp6"}) {
    std::ifstream table{path};
    for (std::string line; std::getline(table, line);) {
      // The second is its own end, the third the other, and the last its inode.
      std::array<std::string, 10> columns;
      std::istringstream words{line};
      for (std::string& column : columns) words >> column;
      const std::size_t colon = columns[2].find(':');
      if (colon == std::string::npos) continue;
      own_addresses.insert(columns[1].substr(0, colon));
      if (std::stoi(columns[2].substr(colon + 1), nullptr, 16) == port)
        peers.emplace(concat("socket:[", columns.back(), ']'), columns[2].substr(0, colon));
    }
  }
  std::set<std::string> callers;
  for (const auto& [socket, peer] : peers) {
    if (own_addresses.contains(peer)) callers.insert(socket);
  }
  return callers;
}

/// By this process, or by an ancestor, whose descriptors may have been closed on the way.
bool is_connected_to(std::uint16_t port) {
  namespace fs = std::filesystem;
  const std::set<std::string> callers = callers_of(port);
  for (int process = os::own_id_in_proc(); process > 0; process = os::parent_of(process)) {
    std::error_code error;
    for (fs::directory_iterator entry{concat("/proc/", process, "/fd"), error};
         entry != fs::directory_iterator{}; entry.increment(error)) {
      if (callers.contains(fs::read_symlink(*entry, error))) return true;
    }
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
    const os::Address proxy = RendezvousAddress::parse(port).resolve().front();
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
