#include "loops/lowering/schedule.h"
#include "loops/workspace.h"

namespace alate::loops {
namespace {

using enum simd::Opcode;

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
    if (next.opcode == kSubtract) step = graph.add_node(kSubtract, Graph::kFalseNode, step);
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
  // So does the read set of an assigned variable, to which each iteration assigns the empty list.
  for (NodeId id = 0; id < graph.get_node_count(); ++id) {
    const auto [initial, next, unused] = graph[id].operands;
    if (graph[id].opcode != kPhi || graph[id].predicate != Graph::kEachIteration ||
        graph.get_constant(next) != static_cast<int64_t>(kNull.get_bits()))
      continue;
    lower_limit(graph, schedule,
                graph.add_and(schedule.iteration_limit, graph.add_node(kEqual, initial, next)));
    graph.replace_node(id, next);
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

}  // namespace alate::loops
