#include "record/recorder.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/mman.h>

#include <atomic>
#include <new>
#include <nlohmann/json.hpp>
#include <random>

#include "os/output.hpp"
#include "system_error.hpp"

namespace chaos {
namespace {

/// Address space only: the file grows by steps, and the mapping never has to move.
constexpr std::size_t most_epoch_bytes = std::size_t{4} << 30;
constexpr std::size_t growth_bytes = 64 << 10;
/// After one gap every item of that sender is out of place, and the first few tell the story.
constexpr int most_strays = 16;

std::string unique_stem(const std::filesystem::path& directory, Rank launch_rank) {
  const std::filesystem::path place = relay::os::place_of_output(directory);
  std::filesystem::create_directories(place);
  return place / fmt::format("rank{}-{:08x}", launch_rank, std::random_device{}());
}

Descriptor create(const std::string& path) {
  return {::open(path.c_str(), O_RDWR | O_CREAT | O_EXCL | O_CLOEXEC, 0644), "create " + path};
}

std::byte* map(const Descriptor& file) {
  void* const mapping =
      ::mmap(nullptr, most_epoch_bytes, PROT_READ | PROT_WRITE, MAP_SHARED, file.number(), 0);
  if (mapping == MAP_FAILED) throw_system_error("map the record");
  return static_cast<std::byte*>(mapping);
}

/// Keeps the compiler from reordering two stores that a kill could come between.
void keep_order() {
  std::atomic_signal_fence(std::memory_order_seq_cst);
}

}  // namespace

Recorder::Recorder(const std::filesystem::path& directory, const Identity& identity)
    : stem_(unique_stem(directory, identity.launch_rank)),
      epochs_file_(create(stem_ + ".epochs")),
      events_file_(create(stem_ + ".events")),
      mapping_(map(epochs_file_)) {
  write_event("started", {{"launch_rank", identity.launch_rank},
                          {"pid", identity.pid},
                          {"launcher_pid", identity.launcher_pid},
                          {"timeout", identity.timeout},
                          {"pause_limit", identity.pause_limit},
                          {"takes_detours", identity.takes_detours}});
}

Recorder::~Recorder() {
  ::munmap(mapping_, most_epoch_bytes);
}

void Recorder::note_failure_to_start(const Ranks& missing, const std::string& message) {
  write_notice("not_started", {.at = now(), .lost = missing, .message = message});
}

void Recorder::note_joined(const Lineup& lineup, Rank rank) {
  generation_ = lineup.generation;
  job_size_ = static_cast<int>(lineup.launch_ranks.size());
  rank_ = rank;
  epoch_ = 0;
  write_event("joined",
              {{"generation", lineup.generation}, {"rank", rank}, {"lineup", lineup_text(lineup)}});
}

void Recorder::begin_epoch() {
  std::byte* const place = mapping_ + used_bytes_;
  used_bytes_ += sizeof(EpochHead) + 2 * job_size_ * sizeof(Count);
  if (used_bytes_ > file_bytes_) {
    file_bytes_ = used_bytes_ + growth_bytes;
    // Real blocks, so that a full disk is an error here and not SIGBUS later.
    errno = file_bytes_ > most_epoch_bytes
                ? EFBIG
                : ::posix_fallocate(epochs_file_.number(), 0, static_cast<off_t>(file_bytes_));
    if (errno != 0) throw_system_error("extend " + stem_ + ".epochs");
  }
  head_ = new (place) EpochHead{.generation = static_cast<std::uint16_t>(generation_)};
  keep_order();
  head_->job_size = job_size_;
  pushed_ = {reinterpret_cast<Count*>(head_ + 1), head_->job_size};
  pulled_ = {pushed_.data() + job_size_, head_->job_size};
  pulled_in_epoch_ = 0;
  ++epoch_;
}

void Recorder::note_advancing(bool is_closed, Seconds time) {
  if (is_closed && head_->closed_at == never) head_->closed_at = time;
  if (head_->delivered == pulled_in_epoch_) return;
  head_->delivered_at = time;
  head_->delivered = pulled_in_epoch_;
}

void Recorder::note_done() {
  head_->ended_at = now();
  keep_order();
  head_->outcome = relay::Status::done;
  if (epoch_ == 1) write_event("first_done", {});
}

void Recorder::note_failure(const relay::Failure& failure) {
  head_->ended_at = now();
  write_notice("failed", {head_->ended_at, epoch_, std::string{to_string(failure.reason)},
                          Ranks{failure.lost.begin(), failure.lost.end()}, failure.message});
  head_->outcome = relay::Status::failed;
}

void Recorder::note_keeping(const StateSettings& settings, int node, bool is_sound) {
  write_event("keeping", {{"copies", settings.copies},
                          {"has_directory", settings.has_directory},
                          {"may_start_afresh", settings.may_start_afresh},
                          {"node", node},
                          {"is_sound", is_sound}});
}

void Recorder::note_commit(const CommitSeen& seen) {
  write_event(seen.is_restore ? "restored" : "committed",
              {{"phase", seen.phase},
               {"stamp", seen.stamp},
               {"previous_stamp", seen.previous_stamp},
               {"has_part_of_next", seen.has_part_of_next},
               {"error", seen.error}});
}

void Recorder::note_failed_step(Moment step) {
  write_event("step_failed", {{"step", name_of(step)}});
}

void Recorder::note_refusal(const std::string& message) {
  write_notice("refused", {.at = now(), .message = message});
}

void Recorder::note_own_fault(const std::string& line) {
  write_event("fault", {{"line", line}});
}

void Recorder::note_leaving() {
  write_event("left", {});
}

void Recorder::note_stray(const Item& item, Rank from) {
  if (stray_count_ == most_strays) return;
  ++stray_count_;
  const bool is_rank = static_cast<std::size_t>(from) < pulled_.size();
  write_event("stray",
              {{"epoch", epoch_},
               {"from", from},
               {"expected", is_rank ? pulled_[from] : 0},
               {"item", {item.sequence, item.epoch, item.generation, item.is_final, item.seal}}});
}

void Recorder::write_notice(const char* kind, const Notice& notice) {
  write_event(kind,
              {{"epoch", notice.epoch},
               {"reason", notice.reason},
               {"lost", std::vector(notice.lost.begin(), notice.lost.end())},
               {"message", notice.message}},
              notice.at);
}

void Recorder::write_event(const char* kind, nlohmann::json event, Seconds time) {
  event["event"] = kind;
  event["at"] = time;
  const std::string line = event.dump() + '\n';
  if (::write(events_file_.number(), line.data(), line.size()) != std::ssize(line)) {
    throw_system_error("write to " + stem_ + ".events");
  }
}

}  // namespace chaos
