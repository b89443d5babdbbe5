#include "report/summary.hpp"

#include <algorithm>
#include <set>
#include <utility>

namespace relay::tool {
namespace {

using namespace insight;
using Json = nlohmann::ordered_json;

constexpr int merged_format = 2;

Json json_of(const Slice& slice) {
  const auto& [counts, time] = slice;
  return {{"pushed", counts.pushed},
          {"delivered", counts.delivered},
          {"wire_bytes", counts.wire_bytes},
          {"working_s", in_seconds(time.working)},
          {"blocked_s", in_seconds(time.blocked)},
          {"waiting_s", in_seconds(time.waiting)},
          {"away_s", in_seconds(time.away)}};
}

}  // namespace

/// The processes in the order of admission, with their nodes numbered and their flows summed.
class Summary::Table {
 public:
  explicit Table(std::vector<Process> processes) : processes_(std::move(processes)) {
    for (const Process& process : processes_) {
      const auto& key = process.node_key;
      const Process*& holder = holders_[process.launch_rank];
      if (key && !nodes_.contains(*key)) {
        // A launcher that is started again makes new keys.
        const bool is_back = holder != nullptr && holder->node_key && holder->host == process.host;
        nodes_.emplace(*key, is_back ? nodes_.at(*holder->node_key) : node_count_++);
      }
      if (process.generation == 0) are_places_ranks_ &= key && nodes_.at(*key) == 0;
      if (holder == nullptr || key) holder = &process;
    }
    const int units = are_places_ranks_ ? holders_.rbegin()->first + 1 : node_count();
    place_width_ = std::max(1, (units + max_places - 1) / max_places);
    for (const Process& process : processes_) add_flows(process);
  }

  int node_count() const { return node_count_; }

  Json rows() const {
    Json rows = Json::array();
    for (const Process& process : processes_) {
      const auto held_up = held_up_others_.find(&process);
      const auto& key = process.node_key;
      Json row = {
          {"rank", process.launch_rank},
          {"node", key ? Json(nodes_.at(*key)) : Json()},
          {"host", key ? Json(process.host) : Json()},
          {"reported", process.has_reported},
          {"unfinished", process.has_reported && !process.has_finished},
          {"held_up_others_s", in_seconds(held_up == held_up_others_.end() ? 0 : held_up->second)}};
      row.update(json_of(process.total));
      rows.push_back(std::move(row));
    }
    return rows;
  }

  std::set<Rank> missing() const {
    std::set<Rank> ranks;
    for (const Process& process : processes_) {
      if (!process.has_reported) ranks.insert(process.launch_rank);
    }
    return ranks;
  }

  Json traffic() const {
    std::set<int> places;
    for (const Process& process : processes_) {
      if (const auto place = place_of(process)) places.insert(*place);
    }
    Json firsts = Json::array();
    Json bytes = Json::array();
    for (const int from : places) {
      firsts.push_back(from * place_width_);
      bytes.push_back(Json::array());
      for (const int to : places) {
        const auto found = bytes_.find({from, to});
        bytes.back().push_back(found == bytes_.end() ? 0 : found->second);
      }
    }
    return {{"between", are_places_ranks_ ? "ranks" : "nodes"},
            {"width", place_width_},
            {"firsts", std::move(firsts)},
            {"bytes", std::move(bytes)}};
  }

 private:
  std::optional<int> place_of(const Process& process) const {
    if (are_places_ranks_) return process.launch_rank / place_width_;
    if (!process.node_key) return std::nullopt;
    return nodes_.at(*process.node_key) / place_width_;
  }

  void add_flows(const Process& sender) {
    const std::optional<int> from = place_of(sender);
    for (const Flow& flow : sender.flows) {
      const auto holder = holders_.find(flow.launch_rank);
      if (holder == holders_.end()) continue;
      const Process& receiver = *holder->second;
      if (&receiver != &sender) held_up_others_[&receiver] += flow.full;
      if (const auto to = place_of(receiver); from && to) bytes_[{*from, *to}] += flow.bytes;
    }
  }

  const std::vector<Process> processes_;
  /// Numbers, by node key.
  std::map<std::uint64_t, int> nodes_;
  int node_count_ = 0;
  /// The latest process to have had each launch rank, of those whose node is known if there is one.
  std::map<Rank, const Process*> holders_;
  bool are_places_ranks_ = true;
  int place_width_ = 1;
  std::map<const Process*, Microseconds> held_up_others_;
  std::map<std::pair<int, int>, std::uint64_t> bytes_;
};

void Summary::add(Record record) {
  run_ = record.run;
  std::pair program{record.self.launch_rank, std::move(record.program)};
  if (!program_ || program < *program_) program_ = std::move(program);
  launch_size_ = std::max(launch_size_, record.launch_size);
  first_joined_ = std::min(first_joined_.value_or(record.joined), record.joined);

  Process& process = admit(record.self);
  process.node_key = record.node_key;
  process.host = std::move(record.host);
  if (record.figures && !std::exchange(process.has_reported, true))
    add_figures(process, *std::move(record.figures));
}

Summary::Process& Summary::admit(const Admission& admission) {
  generation_ = std::max(generation_, admission.generation);
  const Process process{admission.launch_rank, admission.generation};
  return processes_.try_emplace(admission.incarnation, process).first->second;
}

void Summary::add_figures(Process& process, Record::Figures figures) {
  Account& account = figures.account;
  generation_ = std::max(generation_, figures.last_generation);
  for (const Admission& newcomer : figures.newcomers) admit(newcomer);
  process.has_finished = figures.has_finished;
  process.flows = std::move(account.flows);
  for (const Slice& slice : account.timeline.slices()) process.total += slice;
  timeline_.add(account.timeline);
  for (const Absence& absence : account.absences)
    absences_.push_back({absence, process.launch_rank});
  keep_longest(absences_, max_absences);
  for (Incident& incident : account.incidents) {
    Story story{incident.generation, std::move(incident.message), std::move(incident.lost)};
    Sighting& known =
        sightings_.try_emplace(std::move(story), Sighting{incident.noticed}).first->second;
    known = {std::min(known.earliest, incident.noticed), known.witnesses + 1};
  }
}

/// With a row for each rank of the launch, even if nothing is known of it.
std::vector<Summary::Process> Summary::everyone() const {
  std::vector<Process> processes;
  std::set<Rank> launched;
  for (const auto& [incarnation, process] : processes_) {
    processes.push_back(process);
    if (process.generation == 0) launched.insert(process.launch_rank);
  }
  for (Rank rank = 0; rank < launch_size_; ++rank) {
    if (!launched.contains(rank)) processes.push_back({rank});
  }
  std::ranges::stable_sort(processes, {}, [](const Process& process) {
    return std::pair{process.generation, process.launch_rank};
  });
  return processes;
}

/// In the order of time. If there are too many, those with the most witnesses.
Json Summary::failures() const {
  using Entry = std::pair<Story, Sighting>;
  std::vector<Entry> entries{sightings_.rbegin(), sightings_.rend()};
  std::ranges::stable_sort(entries, std::greater{},
                           [](const Entry& entry) { return entry.second.witnesses; });
  entries.resize(std::min(entries.size(), max_failures));
  std::ranges::sort(entries, {}, [](const Entry& entry) {
    return std::pair{std::get<int>(entry.first), entry.second.earliest};
  });
  Json failures = Json::array();
  for (const auto& [story, sighting] : entries) {
    const auto& [generation, message, lost] = story;
    failures.push_back({{"generation", generation},
                        {"at_s", since_start(sighting.earliest)},
                        {"message", message},
                        {"lost", lost},
                        {"seen_by", sighting.witnesses}});
  }
  return failures;
}

Microseconds Summary::start() const {
  return timeline_.slices().empty() ? first_joined_.value_or(0) : timeline_.start();
}

double Summary::since_start(Microseconds date) const {
  return date >= start() ? in_seconds(date - start()) : -in_seconds(start() - date);
}

Json Summary::to_json() const {
  if (!program_) return {};
  const Table table{everyone()};
  Json absences = Json::array();
  for (const RanksAbsence& absence : absences_) {
    absences.push_back({{"rank", absence.launch_rank},
                        {"at_s", since_start(absence.start)},
                        {"seconds", in_seconds(absence.length)}});
  }
  Json timeline = Json::array();
  for (const Slice& slice : timeline_.slices()) timeline.push_back(json_of(slice));
  return {{"format", merged_format},
          {"job", run_},
          {"program", program_->second},
          {"generation", generation_},
          {"nodes", table.node_count()},
          {"start_unix_s", in_seconds(start())},
          {"slice_s", in_seconds(timeline_.slice_width())},
          {"missing", table.missing()},
          {"failures", failures()},
          {"absences", std::move(absences)},
          {"timeline", std::move(timeline)},
          {"processes", table.rows()},
          {"traffic", table.traffic()}};
}

}  // namespace relay::tool
