#include "output/graph_text.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <iterator>
#include <span>

namespace kmer {
namespace {

struct Record {
  std::uint64_t number = 0;
  std::string bases;
  std::uint64_t occurrences = 0;
  double mean_count = 0;
  std::span<const Edge> edges;
};

/// A walk along the given strand leaves a unitig by its back, and enters one by its front.
char strand_leaving(const Edge& edge) {
  return edge.from.end() == back ? '+' : '-';
}

char strand_entering(const Edge& edge) {
  return edge.to.end() == front ? '+' : '-';
}

void append_fasta(const Record& record, std::string& text) {
  const auto out = std::back_inserter(text);
  fmt::format_to(out, ">{} LN:i:{} KC:i:{} km:f:{:.1f}", record.number, record.bases.size(),
                 record.occurrences, record.mean_count);
  for (const Edge& edge : record.edges) {
    fmt::format_to(out, " L:{}:{}:{}", strand_leaving(edge), edge.to.unitig(),
                   strand_entering(edge));
  }
  fmt::format_to(out, "\n{}\n", record.bases);
}

void append_gfa(const Record& record, int k, std::string& text) {
  const auto out = std::back_inserter(text);
  // Without DP, Bandage takes KC / LN for the depth, which is far too low for a short unitig.
  fmt::format_to(out, "S\t{0}\t{1}\tLN:i:{2}\tKC:i:{3}\tkm:f:{4:.1f}\tDP:f:{4:.1f}\n",
                 record.number, record.bases, record.bases.size(), record.occurrences,
                 record.mean_count);
  for (const Edge& edge : record.edges) {
    // In GFA a link implies its mirror image.
    if (edge.to < edge.from) continue;
    fmt::format_to(out, "L\t{}\t{}\t{}\t{}\t{}M\n", record.number, strand_leaving(edge),
                   edge.to.unitig(), strand_entering(edge), k - 1);
  }
}

}  // namespace

std::string format_graph(Team& team, const Batch& graph, GraphFormat format) {
  std::string text = format == GraphFormat::gfa && graph.is_first_of_all ? "H\tVN:Z:1.0\n" : "";
  // A string that grows needs its text twice for a moment.
  constexpr std::size_t usual_header_bytes = 64;
  constexpr std::size_t usual_edge_bytes = 16;
  text.reserve(graph.unitigs.bases() + usual_header_bytes * graph.unitigs.size() +
               usual_edge_bytes * graph.edges.size());
  Record record;
  auto next_edge = graph.edges.begin();
  for (std::size_t index = 0; index < graph.unitigs.size(); ++index) {
    team.tick();
    record.number = graph.first_number + index;
    graph.unitigs[index].spell(record.bases);
    record.occurrences = graph.unitigs[index].occurrences();
    record.mean_count = static_cast<double>(record.occurrences) /
                        static_cast<double>(graph.unitigs.kmers_in(index));
    const auto first_edge = next_edge;
    next_edge = std::find_if(first_edge, graph.edges.end(),
                             [&](const Edge& edge) { return edge.from.unitig() != record.number; });
    record.edges = {first_edge, next_edge};
    if (format == GraphFormat::gfa) {
      append_gfa(record, graph.unitigs.k(), text);
    } else {
      append_fasta(record, text);
    }
  }
  return text;
}

}  // namespace kmer
