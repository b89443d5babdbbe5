// What the network can carry: plain sockets move the payload bytes that a phase of relay-bench
// would send between each pair of nodes. Relay only brings the processes together.
#include <algorithm>
#include <exception>
#include <random>
#include <stdexcept>

#include "command_line.hpp"
#include "common/clock.hpp"
#include "yardsticks/program.hpp"
#include "yardsticks/tcp/pump.hpp"

namespace bench {
namespace {

struct TcpOptions {
  int connections = 1;
  /// --socket-bytes: zero leaves the buffers to the kernel. No gain is recorded for a fixed size,
  /// so try some on a new network. No journal entry; see bench/yardsticks/README.md.
  std::size_t socket_bytes = 0;
  /// --into-one: measures a hot node's intake alone, and gains nothing. It is off because it leaves
  /// out the other traffic. Turn it on with --pattern hot. No journal entry; see
  /// bench/yardsticks/README.md.
  bool into_one = false;
  PumpOptions pump;
};

/// What one process tells rank 0.
struct Report {
  int node;
  Clock::time_point start;
  Clock::time_point end;
  Moved moved;
};

void add_options(CLI::App& app, TcpOptions& options) {
  app.option_defaults()->always_capture_default();
  app.add_option("--connections", options.connections,
                 "For each pair of nodes. They are dealt out to a node's processes")
      ->check(CLI::Range(1, 256));
  app.add_option("--chunk-bytes", options.pump.chunk_bytes, "The most that one call moves")
      ->transform(relay::cli::bytes())
      ->check(CLI::Range(1, 1 << 26));
  app.add_option("--socket-bytes", options.socket_bytes,
                 "The kernel's buffer for each direction of a connection. 0: its own sizing")
      ->transform(relay::cli::bytes());
  app.add_option("--active", options.pump.active,
                 "Connections that a process writes to at a time, each to its end. 0: all");
  app.add_flag("--into-one", options.into_one, "Send only what goes to rank 0's node");
  app.option_defaults()->always_capture_default(false);
}

/// A node's first start, its last end and its bytes. Nodes need not share a clock.
std::vector<Report> merge_by_node(const std::vector<Report>& reports, int node_count) {
  std::vector<Report> nodes(node_count, {0, Clock::time_point::max(), Clock::time_point::min()});
  for (const Report& report : reports) {
    Report& node = nodes[report.node];
    node.start = std::min(node.start, report.start);
    node.end = std::max(node.end, report.end);
    node.moved.sent += report.moved.sent;
    node.moved.received += report.moved.received;
  }
  return nodes;
}

/// Returns whether the run is verified.
bool print_reports(const relay::Job& job, const YardstickSettings& settings, const Traffic& traffic,
                   std::uint64_t seed, Clock::time_point start,
                   const std::vector<Report>& reports) {
  Seconds longest{0};
  Moved total;
  std::uint64_t most_received = 0;
  for (const Report& node : merge_by_node(reports, job.node_count())) {
    longest = std::max<Seconds>(longest, node.end - node.start);
    total.sent += node.moved.sent;
    total.received += node.moved.received;
    most_received = std::max(most_received, node.moved.received);
  }
  const Measurement measurement{
      .verified = std::ssize(reports) == job.size() && total.sent == total.received,
      .seconds = longest.count(),
      .updates = traffic.updates(),
      .max_intake = traffic.max_intake(),
      .seed = seed,
      .processes = job.size(),
      .nodes = job.node_count()};
  print_measurement(settings, measurement,
                    {{"wire_bytes", total.sent},
                     {"first_push_unix_time", unix_time_of(start)},
                     {"node_bytes_per_s", measurement.per_second(total.sent) / job.node_count()},
                     {"max_node_intake_bytes_per_s", measurement.per_second(most_received)}});
  return measurement.verified;
}

int run(const YardstickSettings& settings, const TcpOptions& options) {
  relay::os::raise_descriptor_limit();
  const relay::Job job = relay::Job::join();
  if (job.node_count() < 2) {
    throw std::runtime_error("one node has no network. Give relay run --emulate-nodes or --nodes");
  }
  Exchange exchange{job, {}};
  relay::Collectives all{job};
  const Traffic traffic{job, settings, options.connections, options.into_one};
  const std::uint64_t seed = settings.seed.value_or(std::random_device{}());
  relay::os::Poller poller;
  Connections connections =
      connect_flows(exchange, poller, traffic.flows_of(job.rank()), options.socket_bytes);
  Pump pump{job, poller, connections, options.pump, seed};

  if (all.barrier() == relay::Status::failed) throw JobFailed(all.failure().value());
  const Clock::time_point start = Clock::now();
  const Moved moved = pump.run();
  const Report report{job.node_of(job.rank()), start, Clock::now(), moved};

  const std::vector<Report> reports = result_of(all, all.gather(report));
  if (job.rank() != 0) return EXIT_SUCCESS;
  return print_reports(job, settings, traffic, seed, start, reports) ? EXIT_SUCCESS : EXIT_FAILURE;
}

}  // namespace
}  // namespace bench

int main(int argc, char** argv) {
  try {
    CLI::App app{
        "Moves the bytes that relay-bench's job sends between nodes over plain TCP, and does\n"
        "nothing else with them. Start it by relay run."};
    bench::TcpOptions options;
    bench::add_options(app, options);
    const bench::YardstickSettings settings = bench::parse_or_exit(app, argc, argv);
    return bench::run(settings, options);
  } catch (const std::exception& error) {
    fmt::print(stderr, "yardstick-tcp on {}: {}\n", relay::os::host_name(), error.what());
    return EXIT_FAILURE;
  }
}
