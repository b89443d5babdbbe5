#include "relay/read_slices.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <atomic>
#include <exception>
#include <limits>
#include <new>
#include <optional>
#include <utility>

#include "crew/collectives.hpp"
#include "os/lack.hpp"
#include "reads/share_parser.hpp"
#include "reads/slice_index.hpp"
#include "relay/base/detail/own_work.hpp"

namespace relay {
namespace {

/// An exception of the program's, on its way through the reader.
struct FromVisit {
  std::exception_ptr exception;
};

/// The readers advise the flags of relay-kmer, which are options here.
std::string message_of(const std::exception& error) {
  std::string message = error.what();
  for (const auto& [flag, option] : {std::pair{" --reference", " the option reference"},
                                     {" --allow-no-end-block", " the option may_lack_end_block"}}) {
    if (const std::size_t at = message.find(flag); at != std::string::npos)
      message.replace(at, std::string_view{flag}.size(), option);
  }
  return message;
}

/// Gives a slice the records that begin in it, whole.
class ReadCollector final : public reads::LetterSink {
 public:
  ReadCollector(std::uint64_t first_read, const std::function<void(const Read&)>& visit)
      : number_(first_read), visit_(visit) {}

  void begin_record() override {
    hand_over();
    is_in_read_ = true;
  }

  void add_letters(std::string_view letters) override {
    if (!is_in_read_) return;
    const std::size_t begin = bases_.size();
    bases_ += letters;
    for (char& letter : std::span{bases_}.subspan(begin)) letter = reads::usual_letter(letter);
  }

  std::size_t wanted_overhang() const override {
    return is_in_read_ ? std::numeric_limits<std::size_t>::max() : 0;
  }
  void add_overhang(std::string_view letters) override { add_letters(letters); }
  void end_share() override { hand_over(); }

 private:
  void hand_over() {
    if (!is_in_read_) return;
    try {
      const detail::ProgramsCode call;
      visit_({number_++, bases_});
    } catch (const std::runtime_error&) {
      throw FromVisit{std::current_exception()};
    }
    bases_.clear();
  }

  std::uint64_t number_;
  const std::function<void(const Read&)>& visit_;
  bool is_in_read_ = false;
  std::string bases_;
};

}  // namespace

struct ReadSlices::Files {
  /// Throws unless this process has them all.
  void examine() {
    inputs.clear();
    for (const std::string& path : paths) {
      reads::InputFile& input = inputs.emplace_back();
      input.number = inputs.size() - 1;
      input.path = path;
      input.options = {options.reference, options.may_lack_end_block};
      input.examine(reads::File::open_to_read(path), input.number < reads::most_held_inputs);
    }
  }

  /// Collective. Throws unless the sizes and ends of the files, and the options, are the root's.
  void compare_with(crew::Crew& crew, Rank root) const {
    std::vector<std::uint64_t> own{options.slice_bytes, options.may_lack_end_block ? 1U : 0U,
                                   options.allows_repeats ? 1U : 0U};
    const std::size_t first_file = own.size();
    for (const reads::InputFile& input : inputs) own.push_back(input.fingerprint);
    const auto theirs = result_of(crew, crew.collectives().broadcast(own, root));
    if (own == theirs) return;
    const std::size_t place = std::ranges::mismatch(own, theirs).in1 - own.begin();
    const bool is_a_file = own.size() == theirs.size() && place >= first_file;
    throw Error(
        fmt::format("{} differs between rank {} on {} and rank {} on {}",
                    is_a_file ? paths[place - first_file] : "the list of files or an option",
                    crew.rank(), reads::host_name(), root, crew.job().host_of(root)));
  }

  /// Collective. `keeper` has the index, if any process has.
  void get_index(crew::Crew& crew, std::optional<Rank> keeper) {
    if (!index) examine();
    compare_with(crew, keeper.value_or(crew::lead));
    const reads::SliceIndex none;
    reads::SliceIndex fresh = keeper ? (index ? *index : none).broadcast(crew, *keeper)
                                     : reads::SliceIndex::build(crew, inputs, options);
    fresh.pin(inputs);
    is_told = is_told || (keeper && !index);
    index = std::move(fresh);
  }

  std::vector<std::string> paths;
  ReadSliceOptions options;
  std::vector<reads::InputFile> inputs;
  std::optional<reads::SliceIndex> index;
  /// It had no part in making the index, so nothing has shown that its files are whole.
  bool is_told = false;
};

ReadSlices::ReadSlices(std::vector<std::string> paths, ReadSliceOptions options)
    : files_(std::make_unique<Files>(Files{std::move(paths), std::move(options)})) {
  if (files_->paths.empty()) throw MisuseError("ReadSlices needs at least one file");
  if (files_->options.slice_bytes == 0) throw MisuseError("slice_bytes must be at least 1");
}

ReadSlices::ReadSlices(ReadSlices&& other) noexcept = default;
ReadSlices& ReadSlices::operator=(ReadSlices&& other) noexcept = default;
ReadSlices::~ReadSlices() = default;

Status ReadSlices::open(const Job& job) {
  crew::Crew crew{job};
  bool is_newcomer = false;
  try {
    const bool has_index = files_->index.has_value();
    if (add_up(crew, has_index ? 0 : 1) == 0) return Status::done;
    const Rank keeper = least_of(crew, has_index ? crew.rank() : crew.size());
    const bool is_kept = keeper < crew.size();
    is_newcomer = is_kept && !has_index;
    files_->get_index(crew, is_kept ? std::optional{keeper} : std::nullopt);
    return Status::done;
  } catch (const crew::JobFailed&) {
    return Status::failed;
  } catch (const reads::NoDescriptor& lack) {
    throw os::Exhausted(lack.what());
  } catch (const std::runtime_error& error) {
    if (os::lack_behind(error) != nullptr) throw;
    // Its disk may be old or empty, and the others can go on without it.
    if (is_newcomer) throw Error(message_of(error));
    return crew.abort(message_of(error), Reason::aborted);
  }
}

const ReadSlices::Files& ReadSlices::opened(const char* call) const {
  if (!files_ || !files_->index) {
    throw MisuseError(fmt::format("ReadSlices::{}() needs an open() that was done", call));
  }
  return *files_;
}

std::uint64_t ReadSlices::slices() const {
  return opened("slices").index->cuts.size();
}

std::uint64_t ReadSlices::read_count() const {
  return opened("read_count").index->first_reads.back();
}

std::uint64_t ReadSlices::fingerprint() const {
  return opened("fingerprint").index->fingerprint();
}

void ReadSlices::for_each_read(std::uint64_t slice,
                               const std::function<void(const Read&)>& visit) const {
  const Files& files = opened("for_each_read");
  if (slice >= slices()) {
    throw MisuseError(fmt::format("there is no slice {}: the reads have {}", slice, slices()));
  }
  const detail::OwnWork own;
  crew::Attendant nobody;
  ReadCollector collector{files.index->first_reads[slice], visit};
  try {
    parse_share(nobody, files.index->share_of(slice, files.inputs), collector);
  } catch (const FromVisit& thrown) {
    std::rethrow_exception(thrown.exception);
  } catch (const reads::NoDescriptor& lack) {
    throw os::Exhausted(lack.what());
  } catch (const std::runtime_error& error) {
    if (os::lack_behind(error) != nullptr) throw;
    if (files.is_told) throw os::LacksInput(message_of(error));
    throw Error(message_of(error));
  }
}

}  // namespace relay
