// What a client writes down for the checker. All of it survives SIGKILL: events are single writes,
// and ledgers live in a mapped file. record.py reads both.
#pragma once

#include <fcntl.h>
#include <sys/mman.h>
#include <unistd.h>

#include <chrono>
#include <cstdint>
#include <fstream>
#include <nlohmann/json.hpp>
#include <span>
#include <string>
#include <system_error>

namespace audit {

using Word = std::uint64_t;

/// Comparable between all processes that share a kernel.
inline Word now_ns() {
  return std::chrono::nanoseconds{std::chrono::steady_clock::now().time_since_epoch()}.count();
}

class MappedWords {
 public:
  MappedWords(const std::string& path, std::size_t count) {
    const std::size_t bytes = count * sizeof(Word);
    const int file = open(path.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0600);
    void* start = MAP_FAILED;
    if (file >= 0 && ftruncate(file, static_cast<off_t>(bytes)) == 0) {
      start = mmap(nullptr, bytes, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
    }
    const int error = errno;
    close(file);
    if (start == MAP_FAILED) throw std::system_error(error, std::generic_category(), path);
    words_ = {static_cast<Word*>(start), count};
  }
  MappedWords(const MappedWords&) = delete;
  MappedWords& operator=(const MappedWords&) = delete;
  ~MappedWords() { munmap(words_.data(), words_.size_bytes()); }

  std::span<Word> words() const { return words_; }

 private:
  std::span<Word> words_;
};

struct LedgerHead {
  Word job_size;
  Word generation;
  Word round;
  Word conveyor;
  Word status;            ///< A relay::Status.
  Word ended_ns;          ///< Just after advance() returned the outcome.
  Word last_delivery_ns;  ///< Just before the advance() that followed the last pull.
  Word longest_advance_ns;
};

/// In place of a count of deliveries that can be read only once the phase is over.
constexpr Word unread = ~Word{0};

/// One process's account of one epoch.
struct Ledger {
  LedgerHead* head;
  std::span<Word> accepted;   ///< By target.
  std::span<Word> delivered;  ///< By sender.
};

/// Where the traffic of an epoch is accounted for.
class Books {
 public:
  virtual ~Books() = default;

  /// For what one process can judge alone. The promise is a key of promises.py.
  virtual void complain(const std::string& promise, const std::string& text) = 0;
  virtual Ledger open_ledger(const LedgerHead& head) = 0;
  /// A parcel has been delivered, in a phase that may be slow and must not pass for a hang.
  virtual void note_progress() {}
};

class Record : public Books {
 public:
  explicit Record(const std::string& folder)
      : stem_(folder + "/" + std::to_string(getpid())),
        events_(stem_ + ".events"),
        ledgers_(stem_ + ".ledgers", ledger_words),
        unused_(ledgers_.words()) {}

  void note(const std::string& kind, nlohmann::json fields = nlohmann::json::object()) {
    fields["kind"] = kind;
    fields["ns"] = now_ns();
    events_ << fields.dump() + "\n" << std::flush;
  }

  void complain(const std::string& promise, const std::string& text) override {
    if (++complaints_ <= max_complaints) note("complaint", {{"promise", promise}, {"text", text}});
  }

  Ledger open_ledger(const LedgerHead& head) override {
    Ledger ledger{reinterpret_cast<LedgerHead*>(take(sizeof head / sizeof(Word)).data()),
                  take(head.job_size), take(head.job_size)};
    *ledger.head = head;
    return ledger;
  }

 private:
  static constexpr std::size_t ledger_words = std::size_t{1} << 25;
  static constexpr int max_complaints = 5;

  std::span<Word> take(std::size_t count) {
    if (count > unused_.size()) throw std::length_error("the file of ledgers is full");
    const auto taken = unused_.first(count);
    unused_ = unused_.subspan(count);
    return taken;
  }

  std::string stem_;
  std::ofstream events_;
  MappedWords ledgers_;
  std::span<Word> unused_;
  int complaints_ = 0;
};

}  // namespace audit
