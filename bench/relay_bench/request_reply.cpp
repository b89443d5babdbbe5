#include "relay_bench/request_reply.hpp"

#include <utility>
#include <variant>

#include "relay_bench/run_steps.hpp"
#include "workload/replies.hpp"

namespace bench {
namespace {

template <typename Pattern>
class Rounds {
 public:
  Rounds(const relay::Job& job, const Settings& settings, const Pattern& pattern)
      : job_(job),
        settings_(settings),
        pattern_(pattern),
        requests_(job, settings.conveyor),
        replies_(job, settings.conveyor) {}

  TimedRun run(std::optional<std::uint64_t>& seed) && {
    agree_on_seed(requests_, settings_, seed);
    const KeyStream keys{*seed, job_.rank(), settings_.items * settings_.epochs};

    KeyStream unasked = keys;
    Progress progress{job_.rank() == 0, settings_.items, settings_.epochs};
    time_epochs(*this, settings_, progress, result_,
                [&] { return run_epoch(unasked.take(settings_.items), progress); });
    wait_for_the_others(requests_, result_.got);
    wait_for_the_others(replies_, result_.replies);

    result_.got.checksum = work_.checksum();
    Expectations expectations{job_.rank(), job_.size(), /*check_order=*/false};
    replay_in_parts(job_, keys, [&](KeyStream part) {
      expectations.replay<Request, TableWork>(part, pattern_);
      result_.replies_due += replies_due_for(part, pattern_);
    });
    result_.sent = std::move(expectations).finish();
    return std::move(result_);
  }

  /// The bytes are those of both conveyors.
  relay::Statistics statistics() const {
    relay::Statistics both = requests_.statistics();
    const relay::Statistics of_replies = replies_.statistics();
    both.wire_bytes += of_replies.wire_bytes;
    both.memory_bound_bytes += of_replies.memory_bound_bytes;
    return both;
  }

 private:
  /// Returns the tally of the requests that came here.
  Tally run_epoch(KeyStream keys, Progress& progress) {
    Tally answered;
    KeyStream batch = keys.take(0);
    requests_.begin();
    replies_.begin();
    while (true) {
      const bool is_anyone_asking = still_working(requests_, keys.empty() && batch.empty());
      if (!still_working(replies_, !is_anyone_asking)) return answered;
      answered += answer_requests();
      while (auto reply = replies_.pull()) note_reply(result_.replies, reply->item, reply->from);
      if (batch.empty() && result_.replies.count >= asked_) {
        batch = keys.take(settings_.batch);
        asked_ += batch.size();
      }
      if (!batch.empty()) batch = ask(batch);
      progress.update(keys.size());
    }
  }

  /// Pushes until a request is refused, and returns the keys from that one on.
  KeyStream ask(KeyStream batch) {
    for (; !batch.empty(); batch.pop()) {
      const Request request = Request::from_key(key_under(pattern_, batch.front()));
      if (!requests_.push(pattern_.owner(request.key()), request)) return batch;
    }
    if (settings_.flush) requests_.flush();
    return batch;
  }

  Tally answer_requests() {
    Tally answered;
    while (auto request = requests_.pull()) {
      if (!replies_.push(request->from, reply_to(request->item))) {
        requests_.unpull();
        return answered;
      }
      answered.note(request->item.key());
      work_.apply(request->item.key(), request->item.value());
    }
    if (settings_.flush && answered.count > 0) replies_.flush();
    return answered;
  }

  const relay::Job& job_;
  const Settings& settings_;
  const Pattern& pattern_;
  TableWork work_;
  relay::Conveyor<Request> requests_;
  relay::Conveyor<Reply> replies_;
  /// The requests of all batches that have been begun.
  std::uint64_t asked_ = 0;
  TimedRun result_;
};

}  // namespace

TimedRun run_requests_and_replies(const relay::Job& job, const Settings& settings,
                                  std::optional<std::uint64_t>& seed) {
  return std::visit(
      [&](const auto& pattern) {
        return Rounds{job, settings, pattern}.run(seed);
      },
      make_pattern(settings.pattern, job.size()));
}

}  // namespace bench
