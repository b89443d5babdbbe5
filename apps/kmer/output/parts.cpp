// A joint output in parts, with a manifest that is written last.
//
// Whenever a manifest exists, the parts that it lists are whole and belong together. No part takes
// the name of another, no manifest is removed, and a part goes only once no manifest can list it.
// So neither a failure nor a process that was named lost, but still runs, can harm a result.
#include <unistd.h>

#include <array>
#include <filesystem>
#include <fstream>
#include <nlohmann/json.hpp>
#include <optional>

#include "crew/collectives.hpp"
#include "libraries.hpp"
#include "output/destination.hpp"
#include "output/joint_output.hpp"
#include "output/part_names.hpp"
#include "output/staged_file.hpp"

namespace kmer {
namespace {

namespace fs = std::filesystem;

/// The parts of one attempt.
struct Edition {
  Edition() = default;
  Edition(std::string_view text, int part_count) : parts(part_count) {
    text.copy(tag.data(), tag.size() - 1);
  }

  std::array<char, 32> tag{};
  int parts = 0;
};

/// It has no parts unless there is a manifest that lists them just as this program does.
Edition listed_edition(const std::string& path) {
  const std::string file = fs::path{path}.filename();
  std::error_code unreachable;
  if (!fs::is_regular_file(manifest_name(path), unreachable)) return {};
  try {
    const auto parts = nlohmann::json::parse(std::ifstream{manifest_name(path)}).at("parts");
    const std::optional<std::string> tag = tag_of(file, parts.at(0).at("file"));
    const auto count = static_cast<int>(parts.size());
    for (relay::Rank rank = 0; rank < count; ++rank) {
      if (!tag || parts.at(rank).at("file") != part_name(file, *tag, rank)) return {};
    }
    return {tag.value(), count};
  } catch (const nlohmann::json::exception&) {
    return {};
  }
}

class Parts : public JointOutput {
 public:
  Parts(Team& team, const std::string& path, Protection protection)
      : team_(team),
        path_(path),
        protection_(protection),
        edition_(broadcast(team, Edition{draw_tag(team.job().generation()), team.size()})),
        part_(path_of(edition_, team.rank()), protection) {
    // It must lie beside its parts. What a link leads to belongs with the parts over there.
    if (team.is_lead()) manifest_.emplace(manifest_name(path), protection, Link::replaced);
    older_ = broadcast(team, team.is_lead() ? listed_edition(path) : Edition{});
    keep_access();
  }

  void write_in_rank_order(std::string_view text) override {
    constexpr std::size_t piece_bytes = 1 << 20;
    for (std::size_t written = 0; written < text.size(); written += piece_bytes) {
      part_.append(text.substr(written, piece_bytes));
      team_.attend();
    }
  }

  void append_lines(std::string_view lines) override { part_.append(lines); }
  void append_piece(std::string_view bytes) override { part_.append(bytes); }

  void finish() override {
    team_.attend_during([&] { part_.sync(); });
    const std::vector<std::uint64_t> sizes = gather(team_, part_.size());
    if (manifest_) write_manifest(sizes);
  }

  /// A part needs no fence, since nobody else writes its name.
  void announce() override {
    if (manifest_) team_.attend_during([&] { manifest_->announce(); });
  }

  /// From here on the part stays, whatever happens: a lead that is then lost may have seen the
  /// barrier end, though nobody else has.
  std::string publish() override {
    team_.attend_during([&] { part_.publish(); });
    barrier(team_);
    if (manifest_) team_.attend_during([&] { manifest_->publish(); });
    return manifest_name(path_);
  }

  /// The result stands, so an older part that can't be removed is no error.
  void remove_replaced() override {
    for (relay::Rank rank = team_.rank(); rank < older_.parts; rank += team_.size()) {
      try {
        const std::string part = path_of(older_, rank);
        if (!is_protected(part, protection_)) ::unlink(part.c_str());
      } catch (const std::exception&) {
        continue;
      }
    }
  }

 private:
  std::string path_of(const Edition& edition, relay::Rank rank) const {
    return part_name(path_, edition.tag.data(), rank);
  }

  /// A host with a disk of its own has only some of the older parts.
  void keep_access() const {
    for (int step = 0; step < older_.parts; ++step) {
      const relay::Rank rank = (team_.rank() + step) % older_.parts;
      if (inherit_access(part_.file(), path_of(older_, rank))) return;
    }
  }

  void write_manifest(const std::vector<std::uint64_t>& sizes) {
    nlohmann::ordered_json parts = nlohmann::ordered_json::array();
    for (relay::Rank rank = 0; rank < team_.size(); ++rank) {
      parts.push_back({{"file", fs::path{path_of(edition_, rank)}.filename().string()},
                       {"host", team_.job().host_of(rank)},
                       {"bytes", sizes[rank]}});
    }
    manifest_->append(nlohmann::ordered_json{{"parts", parts}}.dump(2) + "\n");
    team_.attend_during([&] { manifest_->sync(); });
    manifest_->require_replaceable();
  }

  Team& team_;
  std::string path_;
  Protection protection_;
  Edition edition_;
  StagedFile part_;
  /// Only at the lead.
  std::optional<StagedFile> manifest_;
  /// What the manifest listed when this attempt began.
  Edition older_;
};

}  // namespace

std::unique_ptr<JointOutput> parts_output(Team& team, const std::string& path,
                                          Protection protection) {
  return std::make_unique<Parts>(team, path, protection);
}

}  // namespace kmer
