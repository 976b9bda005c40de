#include "loops/derivatives/activity.h"

#include <algorithm>

#include "value/value.h"

namespace alate::loops {
namespace {

using enum simd::Opcode;

constexpr const char* kLossReason = "passes a differentiated number to an unsupported operation";

bool has_constant(const Graph& graph, const Node& node, Operation operation, int64_t constant) {
  return node.opcode == operation && graph.get_constant(node.operands[1]) == constant;
}

/// Whether the node is a float function of its operands that has a derivative.
bool is_differentiable(const Graph& graph, const Node& node) {
  return (node.opcode >= kFloatAdd && node.opcode <= kFloatMaximum) || node.opcode == kSqrt ||
         (node.opcode >= kExp && node.opcode <= kAtan2) ||
         has_constant(graph, node, kXor, INT64_MIN) || has_constant(graph, node, kAnd, INT64_MAX);
}

/// Whether the node is a test, a rounding or a sign.
bool is_step_function(const Graph& graph, const Node& node) {
  return simd::is_comparison(node.opcode) || (node.opcode >= kFloor && node.opcode <= kRound) ||
         has_constant(graph, node, kAnd, INT64_MIN);
}

/// Whether the node is one that the translation applies only to integers and Values.
bool has_no_float_operand(const Graph& graph, const Node& node) {
  if (has_constant(graph, node, kAdd, Value::kFloatBias)) return false;  // See encode_float.
  return (node.opcode >= kAdd && node.opcode <= kRotateLeft) || node.opcode == kIntegerToFloat ||
         node.opcode == kRandomWord || node.opcode == kLoad || node.opcode == kCheck ||
         node.opcode == kEndLoop;
}

}  // namespace

Activity::Activity(const Graph& graph) : graph_(graph), kinds_(graph.get_node_count()) {
  const auto stores_active_word = [&](NodeId id) {
    return graph[id].opcode == kStorePrivate && is_active(graph[id].operands[1]);
  };
  for (bool has_changed = true; std::exchange(has_changed, false);) {
    has_active_private_memory_ |= std::ranges::any_of(graph.roots, stores_active_word);
    for (NodeId id = 0; id < graph.get_node_count(); ++id) {
      const Kind kind = std::max(kinds_[id], infer_kind(id));
      has_changed |= std::exchange(kinds_[id], kind) != kind;
    }
  }
}

Activity::Kind Activity::infer_kind(NodeId id) const {
  const Node& node = graph_[id];
  Kind kind = Kind::kPlain;
  for (const NodeId input : node.get_inputs()) kind = std::max(kind, get_kind(input));
  if (kind == Kind::kLost) return kind;
  if (find_tape_node(id) != kNoNode) return Kind::kActive;
  if (node.opcode == kLoadPrivate)
    return has_active_private_memory_ ? Kind::kPrivateWord : Kind::kPlain;
  if (kind == Kind::kPlain || node.opcode == kStorePrivate || is_step_function(graph_, node))
    return Kind::kPlain;
  if (node.opcode == kSelect)
    return std::max(get_kind(node.operands[1]), get_kind(node.operands[2]));
  if (node.opcode == kCopy || node.opcode == kPhi) return kind;
  if (is_differentiable(graph_, node)) return Kind::kActive;
  return kind == Kind::kPrivateWord && has_no_float_operand(graph_, node) ? Kind::kPlain
                                                                          : Kind::kLost;
}

void Activity::require_intact(NodeId id) const {
  if (get_kind(id) == Kind::kLost) throw Unsupported{kLossReason};
}

void Activity::require_plain(NodeId id) const {
  if (get_kind(id) != Kind::kPlain) throw Unsupported{kLossReason};
}

NodeId Activity::find_tape_node(NodeId id) const {
  const auto found = graph_.tape_nodes->find(id);
  return found == graph_.tape_nodes->end() ? kNoNode : graph_.resolve_copies(found->second);
}

boost::container::static_vector<NodeId, 2> Activity::list_sources(NodeId id) const {
  boost::container::static_vector<NodeId, 2> sources;
  const Node& node = graph_[id];
  if (node.opcode == kLoadPrivate || find_tape_node(id) != kNoNode) return sources;
  for (const NodeId operand : std::span(node.operands).subspan(node.opcode == kSelect, 2)) {
    if (is_active(operand)) sources.push_back(graph_.resolve_copies(operand));
  }
  return sources;
}

}  // namespace alate::loops
