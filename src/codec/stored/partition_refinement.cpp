#include "codec/stored/partition_refinement.h"

#include <algorithm>
#include <map>
#include <numeric>
#include <utility>

#include "base/mix_bits.h"
#include "value/call_limits.h"

namespace alate {
namespace {

class PartitionRefiner {
 public:
  PartitionRefiner(std::span<const uint64_t> vertex_labels, std::span<const RefinementEdge> edges)
      : edges_(edges),
        edge_hashes_(edges.size()),
        incoming_edges_(vertex_labels.size()),
        signatures_(vertex_labels.begin(), vertex_labels.end()),
        classes_(vertex_labels.size()),
        member_indexes_(vertex_labels.size()) {
    std::iota(member_indexes_.begin(), member_indexes_.end(), 0);
    members_ = {member_indexes_};
    changed_vertices_[0] = member_indexes_;
    for (size_t index = 0; index < edges.size(); ++index) {
      incoming_edges_[edges[index].first_target].push_back(index);
      if (edges[index].second_target != edges[index].first_target)
        incoming_edges_[edges[index].second_target].push_back(index);
      update_edge(index);
    }
  }

  std::vector<size_t> compute_classes() {
    while (!changed_vertices_.empty()) {
      std::vector<size_t> moved_vertices;
      for (auto& [class_index, vertices] : std::exchange(changed_vertices_, {})) {
        check_cancellation();
        split_class(class_index, vertices, moved_vertices);
      }
      for (const size_t vertex : moved_vertices) {
        for (const size_t edge_index : incoming_edges_[vertex]) update_edge(edge_index);
      }
    }
    return classes_;
  }

 private:
  using VertexList = std::vector<size_t>;

  void update_edge(size_t edge_index) {
    const RefinementEdge& edge = edges_[edge_index];
    uint64_t hash = kGoldenRatio;
    for (const size_t field :
         {edge.label, classes_[edge.first_target], classes_[edge.second_target]})
      hash = mix_bits(hash + field);
    signatures_[edge.source] += hash - std::exchange(edge_hashes_[edge_index], hash);
    changed_vertices_[classes_[edge.source]].push_back(edge.source);
  }

  /// The members other than `changed` have one signature. The largest group keeps `class_index`.
  void split_class(size_t class_index, VertexList& changed, VertexList& moved_vertices) {
    std::ranges::sort(changed);
    changed.erase(std::unique(changed.begin(), changed.end()), changed.end());
    VertexList largest = std::move(members_[class_index]);
    std::map<uint64_t, VertexList> groups;
    for (const size_t vertex : changed) {
      member_indexes_[largest.back()] = member_indexes_[vertex];
      largest[member_indexes_[vertex]] = largest.back();
      largest.pop_back();
      VertexList& group = groups[signatures_[vertex]];
      member_indexes_[vertex] = group.size();
      group.push_back(vertex);
    }
    for (auto& [signature, group] : groups) {
      if (group.size() > largest.size()) group.swap(largest);
      if (group.empty()) continue;
      for (const size_t vertex : group) classes_[vertex] = members_.size();
      moved_vertices.insert(moved_vertices.end(), group.begin(), group.end());
      members_.push_back(group);
    }
    members_[class_index] = std::move(largest);
  }

  std::span<const RefinementEdge> edges_;
  std::vector<uint64_t> edge_hashes_;
  // Per vertex.
  std::vector<std::vector<size_t>> incoming_edges_;
  std::vector<uint64_t> signatures_;  ///< Its label plus the hashes of its edges.
  std::vector<size_t> classes_;
  std::vector<size_t> member_indexes_;
  // Per class.
  std::vector<VertexList> members_;
  std::map<size_t, VertexList> changed_vertices_;
};

}  // namespace

std::vector<size_t> refine_partition(std::span<const uint64_t> vertex_labels,
                                     std::span<const RefinementEdge> edges) {
  return PartitionRefiner(vertex_labels, edges).compute_classes();
}

}  // namespace alate
