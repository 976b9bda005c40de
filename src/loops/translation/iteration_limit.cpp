#include <set>

#include "loops/lowering/schedule.h"
#include "loops/translation/linear_sum.h"

namespace alate::loops {
namespace {

using enum simd::Opcode;

/// With these bounds, no affine value leaves the fixnum range within a batch.
constexpr int64_t kMaxStride = int64_t{1} << 40;
constexpr int64_t kMaxBase = int64_t{1} << 61;

/// Collects inequalities in the number of the iteration. A short inner loop computes its limit at
/// each entry, so inequalities that differ only in a constant are combined.
class LimitFinder {
 public:
  LimitFinder(Graph& graph, Schedule& schedule) : graph_(graph), schedule_(schedule) {}

  /// Limits the iterations to those in which `condition` is `expected`, or returns false.
  bool require_condition(NodeId condition, bool expected) {
    const Node node = graph_[condition];
    const auto [a, b, c] = node.operands;
    if (node.opcode == kAnd && !expected && graph_.is_invariant(a)) return require_unequal(b, a);
    if (node.opcode == kEqual && !expected) return require_unequal(condition, Graph::kTrueNode);
    if (node.opcode < kEqual || node.opcode > kFitsFixnum || !find_form(a)) return false;
    if (node.opcode == kFitsFixnum) {
      fixnums_.push_back(a);
      return true;
    }
    if (!find_form(b) || (node.opcode == kLessUnsigned && !expected)) return false;
    if (node.opcode == kEqual) {
      if (find_form(a)->stride != find_form(b)->stride) return false;
      is_valid_ = graph_.add_and(is_valid_,
                                 graph_.add_node(kEqual, find_form(a)->base, find_form(b)->base));
      return true;
    }
    expected ? require_margin(b, a, 1) : require_margin(a, b, 0);
    if (node.opcode == kLessUnsigned) {
      require_margin(a, Graph::kFalseNode, 0);
      bounded_lines_.insert(get_line(a));
    }
    return true;
  }

  void apply_limit() {
    for (const NodeId id : fixnums_) {
      const auto [base, stride] = *find_form(id);
      if (!bounded_lines_.insert(get_line(id)).second && graph_.get_constant(stride)) continue;
      require_small(graph_.add_with_constant(kAdd, base, kMaxBase));
      is_valid_ = graph_.add_and(
          is_valid_,
          graph_.add_with_constant(
              kLessUnsigned, graph_.add_with_constant(kAdd, stride, kMaxStride), 2 * kMaxStride));
    }
    NodeId& limit = schedule_.iteration_limit;
    for (const auto& [line, constant] : surpluses_) {
      const auto& [terms, stride] = line;
      const NodeId surplus = LinearSum(terms, constant).build_node(graph_);
      if (stride != graph_.add_constant(-1)) require_small(surplus);
      const NodeId count =
          stride == graph_.add_constant(-1)
              ? LinearSum(terms, constant + 1).build_node(graph_)
              : graph_.add_select(
                    graph_.add_with_constant(kLess, stride, 0),
                    graph_.add_with_constant(
                        kAdd, graph_.add_node(kQuotient, surplus, negate_integer(stride)), 1),
                    limit);
      limit = graph_.add_select(graph_.add_node(kLess, count, limit), count, limit);
    }
    require_small(limit);
    limit = graph_.add_and(
        is_valid_,
        graph_.add_select(graph_.add_with_constant(kLessUnsigned, small_bits_, 2 * kMaxBase), limit,
                          Graph::kFalseNode));
  }

 private:
  /// The terms of a base, and a stride.
  using Line = std::pair<LinearSum::Terms, NodeId>;

  std::optional<AffineForm> find_form(NodeId id) { return find_affine_form(graph_, schedule_, id); }
  Line get_line(NodeId id) {
    return {LinearSum(graph_, find_form(id)->base).terms, find_form(id)->stride};
  }
  NodeId negate_integer(NodeId id) { return graph_.add_node(kSubtract, Graph::kFalseNode, id); }

  /// No iteration runs unless the invariant `id` is in [0, 2 * kMaxBase).
  void require_small(NodeId id) { small_bits_ = graph_.add_or(small_bits_, id); }

  /// Requires `left` - `right` >= `margin`.
  void require_margin(NodeId left, NodeId right, int64_t margin) {
    const LinearSum difference(graph_, find_form(left)->base, find_form(right)->base);
    const NodeId stride =
        graph_.add_node(kSubtract, find_form(left)->stride, find_form(right)->stride);
    int64_t& constant = surpluses_.try_emplace({difference.terms, stride}, INT64_MAX).first->second;
    constant = std::min(constant, difference.constant - margin);
  }

  /// Requires the kEqual `comparison` to be false if the invariant `premise` is true.
  bool require_unequal(NodeId comparison, NodeId premise) {
    if (graph_[comparison].opcode != kEqual) return false;
    const auto [a, b, c] = graph_[comparison].operands;
    std::optional<AffineForm> left = find_form(a);
    std::optional<AffineForm> right = find_form(b);
    if (!left || !right) return false;
    if (graph_.get_constant(graph_.add_node(kSubtract, left->stride, right->stride)).value_or(0) <
        0)
      std::swap(left, right);
    const NodeId stride = graph_.add_node(kSubtract, left->stride, right->stride);
    const NodeId distance = LinearSum(graph_, right->base, left->base).build_node(graph_);
    // They meet no earlier than at the quotient, and never if that is negative.
    const NodeId count =
        graph_.add_select(graph_.add_with_constant(kEqual, stride, 0),
                          graph_.add_not(graph_.add_with_constant(kEqual, distance, 0)),
                          graph_.add_node(kQuotient, distance, stride));
    lower_limit(graph_, schedule_, graph_.add_or(count, graph_.add_not(premise)));
    return true;
  }

  Graph& graph_;
  Schedule& schedule_;
  std::map<Line, int64_t> surpluses_;  ///< With its constant, each must not be negative.
  std::vector<NodeId> fixnums_;        ///< The operands of kFitsFixnum.
  std::set<Line> bounded_lines_;
  NodeId small_bits_ = Graph::kFalseNode;
  NodeId is_valid_ = Graph::kTrueNode;
};

}  // namespace

void lower_limit(Graph& graph, Schedule& schedule, NodeId limit) {
  if (graph.get_constant(limit).value_or(0) < 0) return;
  schedule.iteration_limit =
      graph.add_select(graph.add_node(kLessUnsigned, limit, schedule.iteration_limit), limit,
                       schedule.iteration_limit);
}

void convert_checks_to_limit(Graph& graph, Schedule& schedule) {
  graph.current = Graph::kEachIteration;
  LimitFinder finder(graph, schedule);
  for (const NodeId root : graph.roots) {
    if (graph[root].opcode != kCheck || graph[root].predicate != Graph::kEachIteration) continue;
    const NodeId negated = graph.get_negated_operand(graph[root].operands[0]);
    const bool expected = negated == kNoNode;
    const NodeId condition = expected ? graph[root].operands[0] : negated;
    if (!graph.is_invariant(condition) && finder.require_condition(condition, expected))
      graph.replace_node(condition, expected ? Graph::kTrueNode : Graph::kFalseNode);
  }
  finder.apply_limit();
}

}  // namespace alate::loops
