// What examples/assembly/ must find, worked out serially and on text. It shares no code with it.
// It reads one sequence in capitals from each line of standard input.
#include <algorithm>
#include <optional>
#include <string>
#include <unordered_map>
#include <unordered_set>
#include <vector>

#include "digest.hpp"

namespace {

constexpr std::size_t kmer_length = 31;
constexpr std::size_t least_count = 3;
constexpr std::size_t longest_tip = 62;
constexpr std::string_view letters = "ACGT";

std::string other_strand(std::string text) {
  std::reverse(text.begin(), text.end());
  for (char& base : text) base = letters[3 - letters.find(base)];
  return text;
}

std::string name_of(const std::string& text) {
  return std::min(text, other_strand(text));
}

std::uint64_t number_of(const std::string& kmer) {
  std::uint64_t number = 0;
  for (const char base : kmer) number = 4 * number + letters.find(base);
  return number;
}

class Model {
 public:
  void add_read(const std::string& read, std::uint32_t number) {
    std::size_t run = 0;
    for (std::size_t end = 1; end <= read.size(); ++end) {
      run = letters.find(read[end - 1]) == std::string_view::npos ? 0 : run + 1;
      if (run < kmer_length) continue;
      reads_of_[name_of(read.substr(end - kmer_length, kmer_length))].push_back(number);
      if (run == kmer_length) continue;
      const std::string edge = read.substr(end - kmer_length - 1, kmer_length + 1);
      // An edge that is its own other strand is passed both ways at once.
      edge_counts_[name_of(edge)] += edge == other_strand(edge) ? 2 : 1;
    }
  }

  Digest assemble() {
    Digest digest;
    for (const auto& [kmer, reads] : reads_of_) {
      if (reads.size() < least_count) continue;
      nodes_.insert(kmer);
      for (const std::uint32_t read : reads) digest.add_read(number_of(kmer), read);
    }
    std::erase_if(edge_counts_, [](const auto& entry) { return entry.second < least_count; });
    remove_tips();
    std::unordered_set<std::string> used;
    std::vector<std::string> in_order{nodes_.begin(), nodes_.end()};
    std::sort(in_order.begin(), in_order.end());
    for (const std::string& kmer : in_order) {
      digest.add_node(number_of(kmer), exit_bits(kmer) | exit_bits(other_strand(kmer)) << 4);
      if (!joined_to(other_strand(kmer))) add_contig(kmer, used, digest);
      if (!joined_to(kmer)) add_contig(other_strand(kmer), used, digest);
    }
    // What is left lies on cycles.
    for (const std::string& kmer : in_order) add_contig(kmer, used, digest);
    return digest;
  }

 private:
  std::vector<std::string> successors(const std::string& kmer) const {
    std::vector<std::string> found;
    for (const char base : letters) {
      const std::string next = kmer.substr(1) + base;
      if (edge_counts_.contains(name_of(kmer + base)) && nodes_.contains(name_of(next))) {
        found.push_back(next);
      }
    }
    return found;
  }

  std::size_t ways_into(const std::string& kmer) const {
    return successors(other_strand(kmer)).size();
  }

  unsigned exit_bits(const std::string& kmer) const {
    unsigned bits = 0;
    for (const std::string& next : successors(kmer)) bits |= 1U << letters.find(next.back());
    return bits;
  }

  void remove_tips() {
    std::vector<std::string> doomed;
    for (const std::string& kmer : nodes_) {
      for (const std::string& start : {kmer, other_strand(kmer)}) {
        if (ways_into(start) > 0) continue;
        for (std::vector<std::string> tip{start}; tip.size() <= longest_tip;) {
          const std::vector<std::string> next = successors(tip.back());
          if (next.size() != 1) break;
          if (ways_into(next[0]) > 1) {
            doomed.insert(doomed.end(), tip.begin(), tip.end());
            break;
          }
          tip.push_back(next[0]);
        }
      }
    }
    for (const std::string& kmer : doomed) nodes_.erase(name_of(kmer));
  }

  std::optional<std::string> joined_to(const std::string& kmer) const {
    const std::vector<std::string> next = successors(kmer);
    if (next.size() != 1 || ways_into(next[0]) != 1 || next[0] == other_strand(kmer)) return {};
    return next[0];
  }

  void add_contig(const std::string& first, std::unordered_set<std::string>& used,
                  Digest& digest) const {
    if (!used.insert(name_of(first)).second) return;
    std::string bases = first;
    for (auto next = joined_to(first); next && *next != first; next = joined_to(*next)) {
      used.insert(name_of(*next));
      bases += next->back();
    }
    digest.add_contig(bases);
  }

  std::unordered_map<std::string, std::vector<std::uint32_t>> reads_of_;
  std::unordered_map<std::string, std::size_t> edge_counts_;
  std::unordered_set<std::string> nodes_;
};

}  // namespace

int main() {
  Model model;
  std::uint32_t number = 0;
  for (std::string read; std::getline(std::cin, read);) model.add_read(read, number++);
  model.assemble().print();
}
