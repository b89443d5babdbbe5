#include "output/outputs.hpp"

#include <algorithm>

#include "crew/collectives.hpp"
#include "libraries.hpp"
#include "output/gzip.hpp"
#include "output/names.hpp"
#include "output/plot.hpp"
#include "output/staged_file.hpp"

namespace kmer {
namespace {

Protection protection_for(const Settings& settings, const std::string& path) {
  return {.is_on = !settings.may_replace_reads,
          .allows_unitigs = content_named_by(path) == Content::fasta,
          .allows_kff = content_named_by(path) == Content::kff,
          .looks_inside_gzip = names_gzip(path)};
}

}  // namespace

Outputs::Outputs(Team& team, const Settings& settings, Printing& printing)
    : team_(team), settings_(settings) {
  if (settings.outputs_to_print() > 0) standard_output_.emplace(team, printing);
  if (const std::string& path = settings.result_path; !path.empty()) {
    if (!settings.writes_parts) result_file_ = open_at_lead(path);
    result_ = settings.writes_parts ? parts_output(team, path, protection_for(settings, path))
                                    : single_file_output(team, path, result_file_);
    if (names_gzip(path)) result_ = gzipped(team, std::move(result_));
  }
  histogram_ = open_at_lead(settings.histogram_path);
  plot_ = open_at_lead(settings.plot_path);
}

std::shared_ptr<OutputFile> Outputs::open_at_lead(const std::string& path) const {
  if (!team_.is_lead() || path.empty()) return nullptr;
  if (standard_output_ && names_standard_output(path)) return standard_output_->spool();
  return std::make_shared<StagedFile>(path, protection_for(settings_, path));
}

void Outputs::write_whole(OutputFile& file, const std::string& path, std::string_view text) {
  if (names_gzip(path)) {
    file.append(GzipPacker{}.pack(text));
  } else {
    file.append(text);
  }
  team_.attend_during([&] { file.sync(); });
  file.require_replaceable();
}

std::vector<std::string> Outputs::publish(const Spectrum& spectrum) {
  if (histogram_) {
    write_whole(*histogram_, settings_.histogram_path,
                spectrum.to_histogram(settings_.histogram_max));
  }
  if (plot_) {
    write_whole(*plot_, settings_.plot_path,
                plot_spectrum(spectrum, settings_.k, settings_.min_count));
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
  if (standard_output_) {
    standard_output_->print();
    // A barrier can end on the word of a process that died while it waited there. Only the next
    // shows that loss, and without it the job would not recover, and would exit with an error.
    barrier(team_);
  }
  team_.stop_pulse();
  // If the lead dies before this, the others must still be there to do it all again.
  barrier(team_);
  if (result_) result_->remove_replaced();
  std::ranges::replace_if(names, names_standard_output, "standard output");
  return names;
}

}  // namespace kmer
