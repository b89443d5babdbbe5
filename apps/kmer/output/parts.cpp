// A joint output in parts, with a manifest that is written last.
//
// Whenever a manifest exists, the parts that it lists are whole and belong together. An older run's
// manifest goes before any part is replaced, and the generation in a part's name keeps a process
// that was named lost, but still runs, away from the parts of the survivors.
#include <fmt/format.h>

#include <filesystem>
#include <nlohmann/json.hpp>

#include "output/joint_output.hpp"
#include "output/staged_file.hpp"
#include "team/collectives.hpp"

namespace kmer {
namespace {

class Parts : public JointOutput {
 public:
  Parts(Team& team, const std::string& path, Protection protection)
      : team_(team),
        path_(path),
        protection_(protection),
        part_(part_path(team.rank()), protection) {
    refuse_if_protected(manifest_path(), protection);
  }

  ~Parts() override {
    std::error_code ignored;
    if (is_published_ && !may_be_listed_) std::filesystem::remove(part_path(team_.rank()), ignored);
  }

  void write_in_rank_order(std::string_view text) override { part_.append(text); }
  void append_lines(std::string_view lines) override { part_.append(lines); }
  void finish() override { part_.sync(); }

  std::string publish() override {
    if (is_first_on_its_node()) std::filesystem::remove(manifest_path());
    barrier(team_);
    part_.publish();
    is_published_ = true;
    const std::vector<std::uint64_t> sizes = gather(team_, part_.size());
    may_be_listed_ = true;
    if (team_.is_lead()) write_manifest(sizes);
    return manifest_path();
  }

 private:
  std::string manifest_path() const { return path_ + ".manifest"; }

  std::string part_path(relay::Rank rank) const {
    return fmt::format("{}.g{}.part{:05}", path_, team_.job().generation(), rank);
  }

  bool is_first_on_its_node() const {
    const relay::Job& job = team_.job();
    for (relay::Rank lower = 0; lower < job.rank(); ++lower) {
      if (job.node_of(lower) == job.node_of(job.rank())) return false;
    }
    return true;
  }

  void write_manifest(const std::vector<std::uint64_t>& sizes) const {
    nlohmann::ordered_json parts = nlohmann::ordered_json::array();
    for (relay::Rank rank = 0; rank < team_.size(); ++rank) {
      parts.push_back({{"file", std::filesystem::path{part_path(rank)}.filename().string()},
                       {"host", team_.job().host_of(rank)},
                       {"bytes", sizes[rank]}});
    }
    StagedFile manifest{manifest_path(), protection_};
    manifest.append(nlohmann::ordered_json{{"parts", parts}}.dump(2) + "\n");
    manifest.sync();
    manifest.publish();
  }

  Team& team_;
  std::string path_;
  Protection protection_;
  StagedFile part_;
  bool is_published_ = false;
  bool may_be_listed_ = false;
};

}  // namespace

std::unique_ptr<JointOutput> parts_output(Team& team, const std::string& path,
                                          Protection protection) {
  return std::make_unique<Parts>(team, path, protection);
}

}  // namespace kmer
