// One node of a bare mesh: idle TCP connections to every other node, watched through TCP_INFO.
//
//     mesh INDEX PORT CONNECTIONS_A_PAIR INTERVAL_S[/RETRY_S] both|one|uneven together|staggered
//     HOST...
//
// It prints one line when it is connected, and its figures at SIGTERM. With `one`, only the caller
// sends keepalives. With `uneven`, the callee's interval is a second longer.
#include <arpa/inet.h>
#include <linux/tcp.h>
#include <netdb.h>
#include <poll.h>
#include <signal.h>
#include <sys/resource.h>
#include <sys/socket.h>
#include <unistd.h>

#include <algorithm>
#include <chrono>
#include <cstdio>
#include <cstdlib>
#include <cstring>
#include <map>
#include <string>
#include <thread>
#include <vector>

namespace {

using namespace std::chrono_literals;

constexpr double timeout_s = 30;
constexpr int established = 1;
volatile sig_atomic_t is_ending = 0;

double now_s() {
  return std::chrono::duration<double>(std::chrono::steady_clock::now().time_since_epoch()).count();
}

double cpu_s() {
  return static_cast<double>(std::clock()) / CLOCKS_PER_SEC;
}

void set_option(int socket, int level, int name, int value) {
  setsockopt(socket, level, name, &value, sizeof value);
}

sockaddr_in resolve(const char* host, int port) {
  const addrinfo wanted{.ai_family = AF_INET, .ai_socktype = SOCK_STREAM};
  addrinfo* found = nullptr;
  if (getaddrinfo(host, std::to_string(port).c_str(), &wanted, &found) != 0) std::abort();
  const sockaddr_in address = *reinterpret_cast<sockaddr_in*>(found->ai_addr);
  freeaddrinfo(found);
  return address;
}

struct Watch {
  int socket = -1;
  bool is_caller = false;
  double acknowledged_at = 0;
  double heard_at = 0;
  unsigned segments_in = 0;
  double longest_without_acknowledgement = 0;
  double longest_without_segment = 0;

  void keep_alive(int interval_s, int retry_s) const {
    set_option(socket, IPPROTO_TCP, TCP_KEEPIDLE, interval_s);
    set_option(socket, IPPROTO_TCP, TCP_KEEPINTVL, retry_s);
    set_option(socket, IPPROTO_TCP, TCP_KEEPCNT, 127);
    set_option(socket, SOL_SOCKET, SO_KEEPALIVE, 1);
  }

  /// False once the connection has ended.
  bool look() {
    tcp_info info{};
    socklen_t length = sizeof info;
    getsockopt(socket, IPPROTO_TCP, TCP_INFO, &info, &length);
    if (info.tcpi_state != established) return false;
    const double now = now_s();
    const double latest = now - info.tcpi_last_ack_recv / 1e3;
    if (acknowledged_at == 0) acknowledged_at = heard_at = now;
    longest_without_acknowledgement =
        std::max({longest_without_acknowledgement, latest - acknowledged_at,
                  now - std::max(latest, acknowledged_at)});
    acknowledged_at = std::max(acknowledged_at, latest);
    longest_without_segment = std::max(longest_without_segment, now - heard_at);
    if (info.tcpi_segs_in != segments_in) heard_at = now;
    segments_in = info.tcpi_segs_in;
    return true;
  }
};

/// Calls every lower node, 64 at a time, and answers every higher one.
std::vector<Watch> connect_all(const std::vector<sockaddr_in>& nodes, int index, int copies) {
  const int listener = socket(AF_INET, SOCK_STREAM | SOCK_NONBLOCK, 0);
  set_option(listener, SOL_SOCKET, SO_REUSEADDR, 1);
  if (bind(listener, reinterpret_cast<const sockaddr*>(&nodes[index]), sizeof nodes[0]) != 0 ||
      listen(listener, 4096) != 0)
    std::abort();
  std::vector<int> to_call;
  for (int call = 0; call < index * copies; ++call) to_call.push_back(call % index);
  std::vector<Watch> watches;
  std::vector<pollfd> pending{{listener, POLLIN, 0}};
  std::map<int, int> callee;
  while (watches.size() < (nodes.size() - 1) * copies) {
    if (is_ending) std::exit(1);
    for (; !to_call.empty() && pending.size() <= 64; to_call.pop_back()) {
      const int caller = socket(AF_INET, SOCK_STREAM | SOCK_NONBLOCK, 0);
      callee[caller] = to_call.back();
      connect(caller, reinterpret_cast<const sockaddr*>(&nodes[to_call.back()]), sizeof nodes[0]);
      pending.push_back({caller, POLLOUT, 0});
    }
    poll(pending.data(), pending.size(), 1000);
    for (int taken = 0; (taken = accept(listener, nullptr, nullptr)) >= 0;)
      watches.push_back({taken, false});
    bool was_refused = false;
    std::erase_if(pending, [&](const pollfd& call) {
      if (call.fd == listener || call.revents == 0) return false;
      if (call.revents & (POLLERR | POLLHUP)) {
        to_call.push_back(callee[call.fd]);
        close(call.fd);
        was_refused = true;
      } else {
        watches.push_back({call.fd, true});
      }
      return true;
    });
    if (was_refused) std::this_thread::sleep_for(200ms);
  }
  return watches;
}

/// The largest share of the latest acknowledgements that came within one tenth of a second.
double burst_share(const std::vector<Watch>& watches, bool both_probe) {
  std::vector<double> times;
  for (const Watch& watch : watches)
    if (both_probe || watch.is_caller) times.push_back(watch.acknowledged_at);
  std::ranges::sort(times);
  std::ptrdiff_t most = 0;
  for (auto first = times.begin(); first != times.end(); ++first)
    most = std::max(most, std::ranges::upper_bound(times, *first + 0.1) - first);
  return static_cast<double>(most) / static_cast<double>(std::max<std::size_t>(times.size(), 1));
}

void report(const std::vector<Watch>& watches, bool both_probe, double watching_cpu_s) {
  double caller_s = 0;
  double callee_s = 0;
  double segment_s = 0;
  int losses = 0;
  for (const Watch& watch : watches) {
    double& longest = watch.is_caller ? caller_s : callee_s;
    longest = std::max(longest, watch.longest_without_acknowledgement);
    segment_s = std::max(segment_s, watch.longest_without_segment);
    const bool probes = both_probe || watch.is_caller;
    losses += (probes ? watch.longest_without_acknowledgement : watch.longest_without_segment) >=
              timeout_s;
  }
  std::printf(R"({"caller_silence_s":%.2f,"callee_silence_s":%.2f,"no_segment_s":%.2f,)"
              R"("losses":%d,"burst_share":%.2f,"watching_cpu_s":%.4f})"
              "\n",
              caller_s, callee_s, segment_s, losses, burst_share(watches, both_probe),
              watching_cpu_s);
}

}  // namespace

int main(int argc, char** argv) {
  signal(SIGTERM, [](int) { is_ending = 1; });
  rlimit files{};
  getrlimit(RLIMIT_NOFILE, &files);
  files.rlim_cur = files.rlim_max;
  setrlimit(RLIMIT_NOFILE, &files);
  const int interval_s = std::stoi(argv[4]);
  const char* slash = std::strchr(argv[4], '/');
  const int retry_s = slash ? std::stoi(slash + 1) : interval_s;
  const bool both_probe = std::string{argv[5]} != "one";
  const bool is_uneven = std::string{argv[5]} == "uneven";
  const bool is_staggered = std::string{argv[6]} == "staggered";
  std::vector<sockaddr_in> nodes;
  for (int word = 7; word < argc; ++word) nodes.push_back(resolve(argv[word], std::stoi(argv[2])));

  std::vector<Watch> watches = connect_all(nodes, std::stoi(argv[1]), std::stoi(argv[3]));
  std::printf("{\"connecting_cpu_s\":%.4f}\n", cpu_s());
  std::fflush(stdout);
  const std::size_t groups = is_staggered ? 10 * interval_s : 1;
  for (std::size_t group = 0; group < groups; ++group) {
    for (std::size_t which = group; which < watches.size(); which += groups) {
      const Watch& watch = watches[which];
      const int extra_s = is_uneven && !watch.is_caller;
      if (both_probe || watch.is_caller) watch.keep_alive(interval_s + extra_s, retry_s + extra_s);
    }
    if (is_staggered) std::this_thread::sleep_for(100ms);
  }

  const double cpu_before_s = cpu_s();
  int most_ended = 0;
  for (int ended = 0; !is_ending; sleep(1)) {
    // The last look may see peers that have finished, so it does not count.
    most_ended = ended;
    ended = static_cast<int>(
        std::ranges::count_if(watches, [](Watch& watch) { return !watch.look(); }));
  }
  std::printf("{\"ended\":%d}\n", most_ended);
  report(watches, both_probe, cpu_s() - cpu_before_s);
  // Resets leave nothing behind in the kernel.
  const linger at_once{.l_onoff = 1, .l_linger = 0};
  for (const Watch& watch : watches)
    setsockopt(watch.socket, SOL_SOCKET, SO_LINGER, &at_once, sizeof at_once);
}
