// One-sided updates: make containers, update them from any process, and finish the phase.
//
//   relay::Updates updates{job};
//   relay::Array<std::uint64_t> counts{updates, bins};
//   for (const std::uint64_t bin : samples) counts.add(bin, 1);
//   if (updates.finish() == relay::Status::failed) report(updates.failure()->lost);
//
// A call that has to wait serves every container meanwhile, and one finish() ends the phase for all
// of them, so no order of calls can deadlock. docs/updates.md has the rest.
#pragma once

#include <atomic>
#include <cstddef>
#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "relay/base/detail/conveyor_client.hpp"
#include "relay/base/detail/own_work.hpp"
#include "relay/base/detail/thread_guard.hpp"
#include "relay/job.hpp"
#include "relay/updates/detail/partition_map.hpp"
#include "relay/updates/detail/work_flag.hpp"

namespace relay {

class Collectives;
class State;
template <typename Target>
class ThreadHandle;

namespace detail {
class Chute;
class HandleAnchor;
class Holder;
class CombinerBase;
class Registration;
class ThreadBatch;
struct KeptPart;
struct Witness;

/// Who owns which keys. All Updates of a generation share it, so that a key has one owner in all.
struct JobOwners {
  SharedPartitionMap map;
  /// A State has restored, and relies on the map.
  bool are_settled = false;
};

/// Of any State of the generation, whose Updates may be another.
enum class StateStep : std::uint8_t { start_of_phases, own_commit, commit_of_another };

enum class CostOfBytes : std::uint8_t { cheap, to_be_measured, dear };
}  // namespace detail

namespace state {
class Keeper;
}

/// Runs the phases of the containers that are made with it, and must outlive them. Every process
/// makes and destroys the same containers in the same order, between phases.
class Updates {
 public:
  explicit Updates(const Job& job);
  Updates(const Updates&) = delete;
  Updates& operator=(const Updates&) = delete;
  ~Updates();

  /// Every process calls this to end a phase. `done` means that every update of the phase, from
  /// every process and handler, has been applied. The next update starts the next phase.
  [[nodiscard]] Status finish();

  /// Passes on and applies what has arrived. Updates do that themselves when they have to wait, so
  /// this is only for a process that computes for long between them while others are sending.
  /// Between phases it only shows life to a pause limit, so the parts keep their results.
  void serve();
  /// Begins a phase if none is open, as an update would, and serves it. This is for a process that
  /// must get updates, or answer a gather, before it has made any.
  void begin_and_serve();
  /// For a binding: serve() as one turn of its wait for room, which nothing else can end.
  void serve_while_blocked();

  /// These only tell a program that calls them what to write instead.
  template <bool Exists = false>
  void progress() {
    static_assert(Exists,
                  "progress() is now two calls. Write serve(), which does nothing between phases, "
                  "so that your part keeps the last phase's results. Write begin_and_serve() where "
                  "a process must get updates before it has made one");
  }
  template <bool Exists = false>
  void progress_while_blocked() {
    static_assert(Exists, "write serve_while_blocked(), after a try_update() that was refused");
  }

  /// Set once a phase is known to have failed, which may be before finish(). From then on updates
  /// are dropped at once, and finish() returns `failed`.
  const std::optional<Failure>& failure() const { return failure_; }

  /// The most memory that all the containers use to move updates, with the conveyors that are kept
  /// for later ones. Their contents come on top, and so does backlog_bytes().
  std::size_t memory_bound_bytes() const;
  /// By how much overflow memory without a cap has grown for now, and what updates take that
  /// have been set aside, in memory or in a file. Both are the program's own data.
  std::size_t backlog_bytes() const;

  const Job& job() const { return job_; }

  /// For containers. Any thread may ask.
  bool is_in_phase() const;
  /// For containers: who owns which keys. Only a State's restore changes it.
  const detail::SharedPartitionMap& partition_map() const { return owners_->map; }
  /// For containers: whether to spend the cores' time on sending fewer bytes.
  detail::CostOfBytes cost_of_bytes() const { return cost_of_bytes_; }

 private:
  friend class detail::Chute;
  friend class detail::HandleAnchor;
  friend class detail::CombinerBase;
  friend class detail::Registration;
  friend class detail::ThreadBatch;
  friend class relay::State;
  friend class state::Keeper;

  enum class State { between_phases, in_phase, in_handler };

  /// Of the containers that are scratch, or are not, by the numbers of their chutes.
  std::map<std::size_t, const detail::KeptPart*> kept_parts(bool is_scratch = false) const;
  /// Stands for what a phase can change here that its State does not keep: scratch containers, the
  /// questions of gathers, and the containers of the job's other Updates.
  std::uint64_t digest_of_unkept() const;

  /// This one too.
  std::vector<const Updates*> all_of_generation() const;
  /// For a restore: whether anything that it does not replace has been placed by the map.
  bool needs_same_owners() const;
  /// Every container of the generation takes that map. What the State keeps is then void.
  void follow_owners(const detail::SharedPartitionMap& map);
  /// What has been done so far, every later attempt does again.
  void note_start_of_phases() const;
  /// A State has committed a phase, which no later attempt makes again.
  void note_commit() const;
  void tell_chutes(detail::StateStep step) const;

  /// For a constructor, which has no way to drop what it was asked for. Throws MisuseError.
  void require_admitted(const detail::ThreadGuard::Entry& entry) const;
  /// It may be null.
  void set_witness(detail::Witness* witness);

  void add(detail::Chute& chute);
  void remove(detail::Chute& chute);
  void begin_phase_if_needed();
  void release_combiners();
  void end_phase();
  void await_the_others();
  void reject_if_in_handler(const char* call) const;
  /// For a pause limit: the program has made an update or a call. Those of a handler don't count,
  /// nor those of a program that has been given `failed` and ignores it.
  void show_life() const {
    if (handling_ == nullptr && !has_returned_failure_) work_flag_.raise();
  }
  /// For one that is not pending.
  void check_count_of(const detail::Holder& holder);
  void give_up_for_memory(const std::string& cause);
  void give_up_for_miscount(const char* holder);

  /// In a loop of Relay's own, the next turn is moments away, so idle chutes may be passed over.
  enum class Turn : std::uint8_t { single, in_a_wait, in_finish };

  /// Serves the chutes once, and returns whether any is still working.
  bool take_turn(Turn turn);
  bool serve_chutes(Turn turn);
  /// False if the phase has failed.
  bool serve_chute(detail::Chute& chute, bool may_close, Turn turn);
  /// Keeps the streams of the other chutes open for one more turn.
  void note_wait_for(const detail::Chute& full);
  void run_handler_of(detail::Chute& chute);
  /// After this, no other thread touches a part until this thread's call is over.
  void await_appliers() const;
  void set_handling(detail::Chute* chute);
  void enter(State state);
  void update_clearances();
  bool may_send_on(const detail::Chute& chute) const;
  void give_up(Reason reason, const std::string& what);
  /// Inside a catch block.
  void give_up_for_exception(const char* what);

  static detail::CostOfBytes cost_of_bytes_in(const Job& job);
  static std::shared_ptr<detail::JobOwners> owners_in(const Job& job);

  Job job_;
  detail::CostOfBytes cost_of_bytes_ = cost_of_bytes_in(job_);
  std::shared_ptr<detail::JobOwners> owners_ = owners_in(job_);
  /// Set by a State that has an epoch of its own open beside the phase.
  std::function<void()> each_turn_;
  /// A State is making a slice of a resumable phase.
  bool is_in_slice_ = false;
  detail::Witness* witness_ = nullptr;
  detail::ThreadGuard& thread_guard_;
  detail::WorkFlag work_flag_;
  /// In the order in which they were made.
  std::vector<detail::Chute*> chutes_;
  /// The first mailbox. Its epoch is done once all mailboxes are quiet.
  detail::Chute* leader_ = nullptr;
  std::vector<detail::CombinerBase*> combiners_;
  int combiners_letting_go_ = 0;
  /// Made by the first finish() that has no container, and so no epoch to wait for.
  std::unique_ptr<Collectives> barrier_;
  /// Of the containers that exist. No two have the same.
  std::set<std::pair<std::string, std::uint64_t>> types_and_labels_;
  std::size_t chutes_made_ = 0;
  detail::ConveyorFamily family_;

  State state_ = State::between_phases;
  /// The chute whose handler is running, if any.
  detail::Chute* handling_ = nullptr;
  /// Set while a send of the program's waits for room.
  detail::Chute* sending_ = nullptr;
  /// The running handler has had to leave items in overflow memory, and should get no more for now.
  bool should_handler_yield_ = false;
  /// A send of that handler has met a brake, so any further one comes from the same call.
  bool has_braked_handler_ = false;
  /// Only an advance moves the clock by which chutes are passed over.
  bool has_served_any_ = false;
  /// What the clearances of all chutes were last worked out from.
  struct Conditions {
    bool is_restricted = false;
    /// Null if that handler may send nowhere.
    const detail::Chute* restricted_sender = nullptr;
    bool is_in_phase = false;
    bool needs_flag = false;
    bool has_given_up = false;

    bool operator==(const Conditions&) const = default;
  } conditions_;
  /// Nothing more is sent or delivered. The verdict in failure_ may take a little longer.
  bool has_given_up_ = false;
  std::optional<Failure> failure_;
  bool has_returned_failure_ = false;

  /// Thread handles take turns under this.
  std::recursive_mutex handles_turn_;
  std::atomic<int> handles_with_updates_ = 0;
  /// The threads that apply updates after their turn. It rises only in a turn.
  std::atomic<int> appliers_ = 0;
  /// The chute whose arrivals this turn only copies, so that it need not wait for those threads.
  const detail::Chute* diverted_ = nullptr;
};

}  // namespace relay
