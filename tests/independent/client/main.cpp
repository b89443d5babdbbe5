// The audit's client. It runs rounds of one epoch on each conveyor until the driver stops it,
// regroups after each failure, and records what it is told.
#include <CLI/CLI.hpp>
#include <algorithm>
#include <iterator>
#include <thread>

#include "epoch.hpp"
#include "member.hpp"

namespace audit {
namespace {

/// Three timeouts of the scenario that orders it.
constexpr std::chrono::seconds long_computation{9};

struct Settings {
  std::string folder;
  Word seed = 0;
  int host = 0;
  int conveyors = 1;
  std::size_t max_item_bytes = 16;
  bool uses_updates = false;
  relay::RegroupOptions regrouping;
};

std::string read_memory_use() {
  std::ifstream file{"/proc/self/smaps_rollup"};
  return {std::istreambuf_iterator<char>{file}, {}};
}

void note_membership(const relay::Job& job, Record& record) {
  std::vector<int> launch_ranks;
  std::vector<int> previous_ranks;
  for (relay::Rank rank = 0; rank < job.size(); ++rank) {
    const auto previous = job.previous_rank(rank);
    launch_ranks.push_back(job.launch_rank(rank));
    previous_ranks.push_back(previous.value_or(-1));
    if (previous && job.rank_of_previous(*previous) != rank) {
      record.complain("regroup", "rank_of_previous() is not the inverse of previous_rank()");
    }
  }
  record.note("member", {{"generation", job.generation()},
                         {"rank", job.rank()},
                         {"launch_ranks", launch_ranks},
                         {"previous_ranks", previous_ranks},
                         {"memory", read_memory_use()}});
}

/// One process's life in one generation.
class Member {
 public:
  Member(relay::Job& job, const Settings& settings, Control& control, Record& record)
      : job_(job), settings_(settings), control_(control), record_(record) {
    for (int index = 0; index < settings.conveyors; ++index) {
      conveyors_.emplace_back(job, relay::ConveyorOptions{}, settings.max_item_bytes);
    }
  }

  /// Returns whether to regroup.
  bool run() {
    for (Word round = 1;; ++round) {
      const Order order = round > 1 ? control_.take_order() : Order::none;
      if (order != Order::none) record_.note("obeyed", {{"generation", job_.generation()}});
      if (order == Order::leave) return false;
      if (order == Order::regroup) return true;
      if (order == Order::exit) std::exit(0);
      const Mode mode = control_.mode_of_round(job_.generation(), round);
      if (mode == Mode::stop) return false;
      if (!run_round(round, mode, order)) return true;
      if (round == 1) note_progress("running");
    }
  }

 private:
  bool run_round(Word round, Mode mode, Order order) {
    const Word key = mix(mix(settings_.seed, job_.generation()), round);
    std::vector<Epoch> epochs = begin_epochs(key, round, mode, order);
    if (mode == Mode::flood) note_progress("flooding");
    if (order == Order::abandon) return false;
    if (order == Order::abort) job_.abort("the audit's own message");
    if (order == Order::crawl_to_the_end) control_.want(Mode::stop);
    if (order == Order::drop_an_item) epochs.front().drop_an_item();
    if (order == Order::compute) std::this_thread::sleep_for(long_computation);

    // P7: the first conveyor must finish even while this process neglects the second.
    const bool neglects = mode != Mode::flood && mix(key, job_.rank()) % 4 == 0;
    const auto has = [&](relay::Status status) {
      return std::ranges::find(epochs, status, &Epoch::status) != epochs.end();
    };
    const bool crawls = order == Order::crawl_to_the_end;
    while (has(relay::Status::working)) {
      if (crawls) std::this_thread::sleep_for(std::chrono::milliseconds{400});
      for (Epoch& epoch : epochs) {
        epoch.turn(control_.wanted_mode() == Mode::flood);
        if (epoch.status() == relay::Status::done) race_the_announcement(order);
        if (neglects && epoch.status() == relay::Status::working) break;
      }
    }
    if (!has(relay::Status::failed)) return true;
    note_failures();
    return false;
  }

  std::vector<Epoch> begin_epochs(Word key, Word round, Mode mode, Order order) {
    std::vector<Epoch> epochs;
    for (Word index = 0; index < conveyors_.size(); ++index) {
      auto plan = EpochPlan::draw(mix(key, ~index), mode, job_.size(), settings_.max_item_bytes);
      if (order == Order::wrong_size) plan.item_bytes += plan.item_bytes > 1 ? -1 : 1;
      const LedgerHead head{Word(job_.size()), Word(job_.generation()), round, index};
      epochs.emplace_back(conveyors_[index], plan, record_.open_ledger(head), record_);
    }
    return epochs;
  }

  void note_progress(const std::string& kind) {
    const relay::Statistics statistics = conveyors_.front().statistics();
    record_.note(kind, {{"generation", job_.generation()},
                        {"bound", statistics.memory_bound_bytes},
                        {"naps", statistics.naps}});
  }

  void note_failures() {
    for (relay::ByteConveyor& conveyor : conveyors_) {
      if (const auto failure = conveyor.failure()) note_failure(job_, *failure, record_);
    }
    if (!job_.failure()) record_.complain("states", "an epoch failed, but the job has not");
    relay::ByteConveyor& conveyor = conveyors_.front();
    conveyor.begin(1);
    relay::Status status = relay::Status::working;
    while (status == relay::Status::working) status = conveyor.advance(true);
    if (status == relay::Status::done) record_.complain("states", "done after a failure");
  }

  relay::Job& job_;
  const Settings& settings_;
  Control& control_;
  Record& record_;
  std::vector<relay::ByteConveyor> conveyors_;
};

int run(const Settings& settings) {
  Record record{settings.folder};
  Control control{settings.folder};
  record.note("started", {{"host", settings.host}});
  try {
    auto job = relay::Job::join();
    for (;;) {
      note_membership(job, record);
      const bool regroups = settings.uses_updates ? run_phases(job, settings.seed, control, record)
                                                  : Member{job, settings, control, record}.run();
      if (!regroups) break;
      job = job.regroup(settings.regrouping);
    }
  } catch (const relay::NotAdmitted&) {
    return 0;
  } catch (const relay::RegroupRefused& error) {
    record.note("refused", {{"message", error.what()}});
    return 3;
  } catch (const std::exception& error) {
    record.complain("states", std::string{"unexpected exception: "} + error.what());
    return 4;
  }
  record.note("left");
  return 0;
}

}  // namespace
}  // namespace audit

int main(int argc, char** argv) {
  audit::Settings settings;
  CLI::App app{"The client of tests/independent/audit.py"};
  app.add_option("--folder", settings.folder, "Where the record goes")->required();
  app.add_option("--seed", settings.seed, "The same in every process");
  app.add_option("--host", settings.host, "The number of this launcher");
  app.add_option("--conveyors", settings.conveyors, "How many run at once");
  app.add_option("--max-item-bytes", settings.max_item_bytes, "At least 16");
  app.add_flag("--updates", settings.uses_updates, "Update containers instead");
  app.add_flag("--allow-minority", settings.regrouping.allow_minority, "Regroup on any side");
  CLI11_PARSE(app, argc, argv);
  return audit::run(settings);
}
