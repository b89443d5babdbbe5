#include "output/outputs.hpp"

#include "output/plot.hpp"
#include "team/collectives.hpp"

namespace kmer {

Outputs::Outputs(Team& team, const Settings& settings) : team_(team), settings_(settings) {
  if (!settings.result_path.empty()) {
    result_ = settings.writes_parts ? parts_output(team, settings.result_path)
                                    : single_file_output(team, settings.result_path);
  }
  if (!team.is_lead()) return;
  if (!settings.histogram_path.empty()) histogram_.emplace(settings.histogram_path);
  if (!settings.plot_path.empty()) plot_.emplace(settings.plot_path);
}

std::vector<std::string> Outputs::publish(const Spectrum& spectrum) {
  if (histogram_) {
    histogram_->append(spectrum.to_histogram());
    histogram_->sync();
  }
  if (plot_) {
    plot_->append(plot_spectrum(spectrum, settings_.k, settings_.min_count));
    plot_->sync();
  }
  barrier(team_);

  std::vector<std::string> names;
  if (result_) names.push_back(result_->publish());
  // Half way, so a drill strikes with some files published and others not.
  team_.report(1, 2);
  if (histogram_) {
    histogram_->publish();
    names.push_back(settings_.histogram_path);
  }
  if (plot_) {
    plot_->publish();
    names.push_back(settings_.plot_path);
  }
  // If the lead dies before this, the others must still be there to do it all again.
  barrier(team_);
  return names;
}

}  // namespace kmer
