#include "cluster/proxy/idle_graph.h"

#include <algorithm>
#include <boost/unordered/unordered_flat_set.hpp>

#include "cluster/frame_codec.h"

namespace alate {

void IdleGraph::write(ByteWriter& writer) const {
  write_field(writer, collection_mark);
  write_field(writer, vertices);
}

IdleGraph IdleGraph::read(ByteReader& reader) {
  IdleGraph graph{read_field<uint32_t>(reader), read_field<std::vector<Vertex>>(reader)};
  for (const Vertex& vertex : graph.vertices) {
    for (const uint32_t target : vertex.targets) {
      if (target >= graph.vertices.size())
        throw DecodeError("a target in an idle graph is out of range");
    }
  }
  return graph;
}

JoinedIdleGraphs::JoinedIdleGraphs(GraphMap graphs) : graphs_(std::move(graphs)) {
  boost::unordered_flat_set<std::pair<NodeId, uint64_t>> idle_grants;  // By home and number.
  for (const auto& [node, graph] : graphs_) {
    reachable_flags_[node].resize(graph->vertices.size());
    for (uint32_t index = 0; index < graph->vertices.size(); ++index) {
      const IdleGraph::Vertex& vertex = graph->vertices[index];
      if (vertex.id.node == node) {
        home_indexes_[vertex.id] = index;
      } else {
        for (const uint64_t number : vertex.grant_numbers)
          idle_grants.emplace(vertex.id.node, number);
      }
    }
  }
  for (const auto& [id, index] : home_indexes_) {
    for (const uint64_t number : graphs_.at(id.node)->vertices[index].grant_numbers) {
      if (!idle_grants.contains({id.node, number})) mark_reachable(id.node, index);
    }
  }
}

void JoinedIdleGraphs::mark_reachable(NodeId node, uint32_t index) {
  for (std::vector<std::pair<NodeId, uint32_t>> pending = {{node, index}}; !pending.empty();) {
    std::tie(node, index) = pending.back();
    pending.pop_back();
    std::vector<bool>& flags = reachable_flags_.at(node);
    if (flags[index]) continue;
    flags[index] = true;
    const IdleGraph::Vertex& vertex = graphs_.at(node)->vertices[index];
    for (const uint32_t target : vertex.targets) pending.emplace_back(node, target);
    if (const auto home = home_indexes_.find(vertex.id); home != home_indexes_.end()) {
      pending.emplace_back(vertex.id.node, home->second);
    }
  }
}

std::map<NodeId, std::vector<uint32_t>> JoinedIdleGraphs::list_unreachable() const {
  std::map<NodeId, std::vector<uint32_t>> indexes;
  for (const auto& [node, flags] : reachable_flags_) {
    const IdleGraph& graph = *graphs_.at(node);
    for (uint32_t index = 0; index < flags.size(); ++index) {
      if (!flags[index] && graph.vertices[index].id.node != kNoNode) indexes[node].push_back(index);
    }
  }
  return indexes;
}

IdleGraph JoinedIdleGraphs::select_vertices(NodeId node,
                                            const std::vector<uint32_t>& indexes) const {
  const IdleGraph& graph = *graphs_.at(node);
  IdleGraph selection{.collection_mark = graph.collection_mark};
  for (const uint32_t index : indexes) {
    selection.vertices.push_back(
        {.id = graph.vertices[index].id, .grant_numbers = graph.vertices[index].grant_numbers});
  }
  return selection;
}

}  // namespace alate
