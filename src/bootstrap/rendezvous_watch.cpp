#include "bootstrap/rendezvous_watch.hpp"

#include <algorithm>
#include <thread>

#include "bootstrap/rendezvous_client.hpp"

namespace relay::bootstrap {
namespace {

/// One caller is enough to tell of the job, so each of a large one calls seldom. All together make
/// at most 50 calls a second, each of which may cost ARP broadcasts while the host is down.
constexpr Duration interval_for_each_node = 20ms;
constexpr Duration shortest_interval = 500ms;
/// Just short of the kernel's first retry, so that a call to a silent host is one packet.
constexpr Duration patience_with_a_silent_host = 900ms;
constexpr Duration lookup_interval = 2s;

Duration mean_interval(int node_count) {
  return std::max(shortest_interval, node_count * interval_for_each_node);
}

bool has_node_zero(const Roster& roster, const RankLayout& layout) {
  return roster.members.front().launch_rank < layout.shares.front().process_count;
}

}  // namespace

Duration longest_interval(int node_count) {
  return mean_interval(node_count) * 3 / 2;
}

Duration draw_interval(int node_count) {
  const Duration mean = mean_interval(node_count);
  return mean / 2 + Duration{random_number() % static_cast<std::uint64_t>(mean.count())};
}

Duration round_of_calls(int node_count) {
  // The first turn may go to finding the old connection dead, or to looking up the name.
  return 2 * (longest_interval(node_count) + patience_with_a_silent_host);
}

RendezvousWatch::RendezvousWatch(os::Poller& poller, Config config,
                                 std::unique_ptr<Channel> channel)
    : poller_(poller), config_(std::move(config)), channel_(std::move(channel)) {
  if (channel_) watch_the_host();
}

void RendezvousWatch::step(Time now, const Roster* running) {
  if (channel_) {
    if (listen(now, running)) return;
    channel_.reset();
    deadline_ = never;
  }
  // Node rank 0 may have ended well by leaving a job that goes on. The roster shows that only after
  // a regroup, which would be too late to keep a rerun from taking the directory.
  const bool has_a_directory = config_.node.is_first_start || config_.node.is_rerun;
  if (running == nullptr ||
      (has_ended_well_ && !has_a_directory && has_node_zero(*running, config_.layout))) {
    deadline_ = never;
  } else if (deadline_ == never) {
    deadline_ = now + draw_interval(config_.node.node_count);
  } else if (now >= deadline_) {
    call(now, *running);
  }
}

void RendezvousWatch::say_ended_well() {
  if (channel_) channel_->send(wire::encode(ToServer{EndedWell{}}));
}

void RendezvousWatch::call(Time now, const Roster& running) {
  has_ended_well_ = false;
  deadline_ = now + patience_with_a_silent_host;
  look_up_the_name(now);
  const auto address = choose_address();
  if (!address) return;
  try {
    channel_ = call_server(poller_, *address, config_.secret);
  } catch (const Error&) {
    // The job can do without this call, and there will be another.
  }
  if (!channel_) return;
  watch_the_host();
  config_.node.job = RunningJob{config_.layout.run_id, running.generation};
  channel_->send(wire::encode(ToServer{config_.node}));
}

/// The one that has worked, while the name still has it. Otherwise each in turn.
std::optional<os::Address> RendezvousWatch::choose_address() {
  const bool is_still_good =
      config_.address &&
      std::ranges::count(addresses_, config_.address->ip(), &os::Address::ip) > 0;
  if (is_still_good || addresses_.empty()) return config_.address;
  return addresses_[call_count_++ % addresses_.size()];
}

/// Its host may come back at another address. A name server that is down must not hold up the
/// launcher, nor its end, so nothing ever waits for the thread.
void RendezvousWatch::look_up_the_name(Time now) {
  if (config_.rendezvous.numeric()) {
    config_.address = config_.rendezvous.numeric();
    return;
  }
  try {
    if (lookup_.valid() && lookup_.wait_for(0s) == std::future_status::ready)
      addresses_ = lookup_.get();
    if (lookup_.valid() || now < next_lookup_) return;
    next_lookup_ = now + lookup_interval;
    std::packaged_task<std::vector<os::Address>()> task{
        [name = config_.rendezvous] { return name.resolve(); }};
    lookup_ = task.get_future();
    std::thread{std::move(task)}.detach();
  } catch (const std::exception&) {
    // The last addresses stay, and there will be another try.
  }
}

bool RendezvousWatch::listen(Time now, const Roster* running) {
  while (const auto message = channel_->receive_as<FromServer>()) {
    const bool is_the_end = std::holds_alternative<EndedWell>(*message);
    has_ended_well_ |= is_the_end;
    if (is_the_end || std::holds_alternative<SeatProbe>(*message)) continue;
    if (!std::holds_alternative<DescriptorWanted>(*message) || running == nullptr) return false;
    channel_->send(wire::encode(ToServer{JobDescriptor{config_.layout, PackedRoster{*running}}}));
  }
  if (channel_->state() == Channel::State::connecting) return now < deadline_;
  deadline_ = never;
  return !channel_->is_closed();
}

/// A host that lost power has closed nothing. Once it is back, it answers a probe with a reset.
void RendezvousWatch::watch_the_host() {
  channel_->socket().keep_alive(
      std::chrono::ceil<std::chrono::seconds>(draw_interval(config_.node.node_count)));
}

}  // namespace relay::bootstrap
