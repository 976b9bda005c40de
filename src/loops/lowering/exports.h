#pragma once

#include <algorithm>

#include "loops/lowering/lowering.h"

// The last passes. They run from the last stage to the first, so that each stage computes only what
// a later one has requested.
namespace alate::loops {

/// The words of the workspace through which a stage passes nodes to later ones.
class Exports {
 public:
  Exports(const Graph& graph, const Schedule& schedule, size_t register_count)
      : graph_(graph), schedule_(schedule), size_(workspace::kFirstRegister + register_count) {
    column_end_ = (size_ + std::ranges::count(schedule.stages, Stage::kSetup) + 7) & ~size_t{7};
    for (NodeId id = 0; id < graph.get_node_count(); ++id) {
      if (schedule.stages[id] == Stage::kHead) head_phis_[graph[id].operands[1]] = id;
    }
  }

  /// The offset of the word of an invariant node, or of the column of another.
  uint32_t request_node(NodeId id) {
    const auto [entry, is_new] = offsets_.try_emplace(id);
    if (is_new) {
      has_columns |= !graph_.is_invariant(id);
      entry->second = graph_.is_invariant(id)
                          ? size_++
                          : std::exchange(column_end_, column_end_ + workspace::kColumnWords);
    }
    return entry->second;
  }

  Location locate_node(NodeId id) {
    id = graph_.resolve_copies(id);
    if (id == kNoNode) return {};
    if (graph_.is_invariant(id)) return {request_node(id)};
    if (const auto entry = schedule_.reductions.find(id); entry != schedule_.reductions.end())
      return {request_node(entry->second.total)};
    const auto [a, b, c] = graph_[id].operands;
    if (graph_[id].opcode == Operation::kIteration) return {request_node(a), 0, request_node(b)};
    if (const auto induction = schedule_.inductions.find(id);
        induction != schedule_.inductions.end()) {
      Location location = locate_node(induction->second);
      location.step_count = 1;
      return location;
    }
    const auto phi = head_phis_.find(id);
    return {phi == head_phis_.end() ? request_node(id) : request_node(phi->second) + 1, 1};
  }

  std::vector<NodeId> list_nodes(Stage stage) const {
    std::vector<NodeId> nodes;
    for (const auto& [id, offset] : offsets_) {
      if (schedule_.stages[id] == stage) nodes.push_back(id);
    }
    return nodes;
  }

  size_t get_workspace_size() const { return column_end_; }

  bool has_columns = false;

 private:
  const Graph& graph_;
  const Schedule& schedule_;
  size_t size_;
  size_t column_end_;
  std::map<NodeId, uint32_t> offsets_;
  std::map<NodeId, NodeId> head_phis_;  ///< By their next values.
};

CommitPlan plan_commit(const Translation& translation, const Schedule& schedule, Exports& exports);

/// Sets the program of `stage` in `loop`, and adds its costs.
void emit_stage(const Translation& translation, const Schedule& schedule, Exports& exports,
                Stage stage, LoweredLoop& loop, int vector_width);

/// Plans the commit and emits all stages. The costs exclude the entry and cheap scalar
/// instructions.
LoweredLoop emit_loop(const Translation& translation, const Schedule& schedule, Exports& exports,
                      int vector_width);

}  // namespace alate::loops
