#include "loops/schedule.h"
#include "loops/workspace.h"

namespace alate::loops {
namespace {

using enum simd::Opcode;

/// With these bounds, no affine value leaves the fixnum range within a batch.
constexpr int64_t kMaxStride = int64_t{1} << 40;
constexpr int64_t kMaxBase = int64_t{1} << 61;

NodeId negate_integer(Graph& graph, NodeId id) {
  return graph.add_node(kSubtract, Graph::kFalseNode, id);
}

NodeId test_bounded(Graph& graph, NodeId id, int64_t bound) {
  return graph.add_with_constant(kLessUnsigned, graph.add_with_constant(kAdd, id, bound),
                                 2 * bound);
}

NodeId test_negative(Graph& graph, NodeId id) { return graph.add_with_constant(kLess, id, 0); }

/// The position of an existing generator is an induction if each iteration draws equally often.
void add_generator_steps(Translation& translation, Schedule& schedule) {
  Graph& graph = translation.graph;
  for (size_t index = 0; index < translation.model.promotions.size(); ++index) {
    const Promotion& promotion = translation.model.promotions[index];
    if (promotion.address.type != ObjectType::kRng) continue;
    const NodeId draw_count = translation.final_state.fields[index]->front().get_node();
    NodeId step = draw_count;
    if (!graph.is_invariant(draw_count)) {
      if (schedule.draw_counts.size() == workspace::kMaxGeneratorCount) {
        throw Unsupported{"draws from too many generators"};
      }
      step = graph.add_argument(workspace::kFirstDrawCount + schedule.draw_counts.size());
      schedule.draw_counts.push_back(draw_count);
      // The body must finish, so that the runner can learn the actual count.
      graph.add_check(graph.add_node(kEqual, draw_count, step));
      schedule.sequential_nodes.push_back(graph.roots.back());
    }
    const NodeId next = graph.add_node(kAdd, promotion.first_position, step);
    graph[promotion.first_position].operands[1] = next;
    translation.variables.push_back(
        {static_cast<int>(index), 0, false, promotion.initial, Term::make_fixnum(next)});
  }
}

class LimitFinder {
 public:
  LimitFinder(Graph& graph, Schedule& schedule)
      : graph_(graph), schedule_(schedule), unlimited_(graph.add_constant(INT32_MAX)) {}

  /// A number of iterations in which `condition` is certain to be `expected`, or kNoNode.
  NodeId find_limit(NodeId condition, bool expected) {
    const Node node = graph_[condition];
    if (node.opcode < kEqual || node.opcode > kFitsFixnum) return kNoNode;
    const std::optional<AffineForm> left = find_affine_form(graph_, schedule_, node.operands[0]);
    if (!left) return kNoNode;
    if (node.opcode == kFitsFixnum) {
      return graph_.add_and(unlimited_,
                            graph_.add_and(test_bounded(graph_, left->base, kMaxBase),
                                           test_bounded(graph_, left->stride, kMaxStride)));
    }
    const std::optional<AffineForm> right = find_affine_form(graph_, schedule_, node.operands[1]);
    if (!right) return kNoNode;
    if (node.opcode == kLess) {
      return expected ? count_while_at_least(*right, *left, 1)
                      : count_while_at_least(*left, *right, 0);
    }
    if (node.opcode == kEqual && !expected) {
      return graph_.add_or(count_while_at_least(*right, *left, 1),
                           count_while_at_least(*left, *right, 1));
    }
    if (node.opcode == kEqual && left->stride == right->stride)
      return graph_.add_and(unlimited_, graph_.add_node(kEqual, left->base, right->base));
    if (node.opcode != kLessUnsigned || !expected) return kNoNode;
    lower_limit(graph_, schedule_,
                count_while_at_least(*left, {Graph::kFalseNode, Graph::kFalseNode}, 0));
    return count_while_at_least(*right, *left, 1);
  }

 private:
  /// The number of initial iterations in which left - right >= margin.
  NodeId count_while_at_least(AffineForm left, AffineForm right, int64_t margin) {
    const NodeId surplus = graph_.add_with_constant(
        kSubtract, graph_.add_node(kSubtract, left.base, right.base), margin);
    const NodeId stride = graph_.add_node(kSubtract, left.stride, right.stride);
    const NodeId count = graph_.add_with_constant(
        kAdd, graph_.add_node(kQuotient, surplus, negate_integer(graph_, stride)), 1);
    return graph_.add_select(test_negative(graph_, surplus), Graph::kFalseNode,
                             graph_.add_select(test_negative(graph_, stride), count, unlimited_));
  }

  Graph& graph_;
  Schedule& schedule_;
  const NodeId unlimited_;
};

}  // namespace

void find_inductions(Translation& translation, Schedule& schedule) {
  Graph& graph = translation.graph;
  graph.current = Graph::kEachIteration;
  schedule.iteration_limit = graph.add_argument(workspace::kMaxIterationCount);
  add_generator_steps(translation, schedule);
  for (NodeId id = 0; id < graph.get_node_count(); ++id) {
    if (graph[id].opcode != kPhi || graph[id].predicate != Graph::kEachIteration) continue;
    const Node next = graph[graph[id].operands[1]];
    auto [operand, step, unused] = next.operands;
    if (next.opcode == kAdd && step == id) std::swap(operand, step);
    if ((next.opcode != kAdd && next.opcode != kSubtract) || operand != id ||
        !graph.is_invariant(step))
      continue;
    if (next.opcode == kSubtract) step = negate_integer(graph, step);
    schedule.inductions[graph[id].operands[1]] = id;
    graph[id].opcode = kIteration;
    graph[id].operands[1] = step;
  }
  // A variable that is assigned the next value of an induction equals it, once that has happened.
  for (NodeId id = 0; id < graph.get_node_count(); ++id) {
    const auto [initial, next, unused] = graph[id].operands;
    if (graph[id].opcode != kPhi || graph[id].predicate != Graph::kEachIteration ||
        !schedule.inductions.contains(next))
      continue;
    const auto [base, step, none] = graph[schedule.inductions[next]].operands;
    lower_limit(graph, schedule,
                graph.add_and(schedule.iteration_limit, graph.add_node(kEqual, initial, base)));
    graph[id].opcode = kIteration;
    graph[id].operands = {base, step, kNoNode};
  }
}

std::optional<AffineForm> find_affine_form(Graph& graph, Schedule& schedule, NodeId id) {
  if (graph.is_invariant(id)) return AffineForm{id, Graph::kFalseNode};
  const Node node = graph[id];
  if (node.opcode == kIteration) return AffineForm{node.operands[0], node.operands[1]};
  if (node.opcode != kAdd && node.opcode != kSubtract && node.opcode != kMultiply) return {};
  const auto [entry, is_new] = schedule.affine_forms.try_emplace(id);
  if (!is_new) return entry->second;
  auto left = find_affine_form(graph, schedule, node.operands[0]);
  auto right = find_affine_form(graph, schedule, node.operands[1]);
  if (!left || !right) return {};
  if (node.opcode == kMultiply) {
    if (left->stride == Graph::kFalseNode) std::swap(left, right);
    if (right->stride != Graph::kFalseNode) return {};
    right->stride = right->base;
  }
  return entry->second = AffineForm{graph.add_node(node.opcode, left->base, right->base),
                                    graph.add_node(node.opcode, left->stride, right->stride)};
}

void lower_limit(Graph& graph, Schedule& schedule, NodeId limit) {
  schedule.iteration_limit = graph.add_select(
      graph.add_node(kLess, limit, schedule.iteration_limit), limit, schedule.iteration_limit);
}

void convert_checks_to_limit(Graph& graph, Schedule& schedule) {
  graph.current = Graph::kEachIteration;
  LimitFinder finder(graph, schedule);
  for (const NodeId root : graph.roots) {
    if (graph[root].opcode != kCheck || graph[root].predicate != Graph::kEachIteration) continue;
    const NodeId negated = graph.get_negated_operand(graph[root].operands[0]);
    const bool expected = negated == kNoNode;
    const NodeId condition = expected ? graph[root].operands[0] : negated;
    if (graph.is_invariant(condition)) continue;
    const NodeId limit = finder.find_limit(condition, expected);
    if (limit == kNoNode) continue;
    lower_limit(graph, schedule, limit);
    graph.replace_node(condition, expected ? Graph::kTrueNode : Graph::kFalseNode);
  }
}

}  // namespace alate::loops
