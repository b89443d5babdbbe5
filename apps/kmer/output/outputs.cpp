#include "output/outputs.hpp"

#include "output/plot.hpp"
#include "team/collectives.hpp"

namespace kmer {
namespace {

Protection protection_for(const Settings& settings, bool is_fasta) {
  if (settings.may_replace_reads) return Protection::none;
  return is_fasta ? Protection::reads_but_not_unitigs : Protection::reads;
}

}  // namespace

Outputs::Outputs(Team& team, const Settings& settings) : team_(team), settings_(settings) {
  if (!settings.result_path.empty()) {
    const auto open = settings.writes_parts ? parts_output : single_file_output;
    const bool is_fasta =
        settings.command == Command::unitigs && settings.graph_format == GraphFormat::fasta;
    result_ = open(team, settings.result_path, protection_for(settings, is_fasta));
  }
  if (!team.is_lead()) return;
  const Protection protection = protection_for(settings, /*is_fasta=*/false);
  if (!settings.histogram_path.empty()) histogram_.emplace(settings.histogram_path, protection);
  if (!settings.plot_path.empty()) plot_.emplace(settings.plot_path, protection);
}

std::vector<std::string> Outputs::publish(const Spectrum& spectrum) {
  if (histogram_) {
    histogram_->append(spectrum.to_histogram(settings_.histogram_max));
    team_.attend_during([&] { histogram_->sync(); });
    histogram_->require_replaceable();
  }
  if (plot_) {
    plot_->append(plot_spectrum(spectrum, settings_.k, settings_.min_count));
    team_.attend_during([&] { plot_->sync(); });
    plot_->require_replaceable();
  }
  if (team_.is_lead()) StagedFile::clean_up_when_interrupted();
  if (result_) result_->announce();
  if (histogram_) team_.attend_during([&] { histogram_->announce(); });
  if (plot_) team_.attend_during([&] { plot_->announce(); });
  // A lead that was lost can still see one barrier end, by what the others sent before. They enter
  // the second only if the lead has announced before their next attempt. So that attempt will find
  // these files, and this one has found none of that attempt's.
  barrier(team_);
  barrier(team_);

  std::vector<std::string> names;
  if (result_) names.push_back(result_->publish());
  // Half way, so a drill strikes with some files published and others not.
  team_.report(1, 2);
  if (histogram_) {
    team_.attend_during([&] { histogram_->publish(); });
    names.push_back(settings_.histogram_path);
  }
  if (plot_) {
    team_.attend_during([&] { plot_->publish(); });
    names.push_back(settings_.plot_path);
  }
  team_.stop_pulse();
  // If the lead dies before this, the others must still be there to do it all again.
  barrier(team_);
  if (result_) result_->remove_replaced();
  return names;
}

}  // namespace kmer
