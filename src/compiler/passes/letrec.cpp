#include "compiler/passes/letrec.h"

#include <algorithm>
#include <boost/range/adaptor/reversed.hpp>

namespace alate {
namespace {

/// Orders the members of a group, using Tarjan's algorithm for the procedures.
class LetrecLowering {
 public:
  LetrecLowering(const ExpressionBuilder& builder, const RecursiveGroup& group)
      : builder_(builder), members_(group.members), states_(members_.size()) {}

  Expression* lower_group(Expression* body) {
    for (size_t index = 0; index < members_.size(); ++index) {
      if (is_procedure(index)) continue;
      for (size_t dependency : members_[index].dependencies) require_member(dependency);
      states_[index].is_bound = true;
      steps_.push_back({index});
    }
    for (size_t index = 0; index < members_.size(); ++index) require_member(index);
    for (const auto& step : boost::adaptors::reverse(steps_)) {
      body = is_procedure(step[0]) ? bind_procedures(step, body) : bind_value(step[0], body);
    }
    return bind_holders(body);
  }

 private:
  struct MemberState {
    size_t visit_number = 0;  // Zero until it is visited.
    size_t low_link = 0;
    bool is_bound = false;
  };

  bool is_procedure(size_t index) const {
    return members_[index].initializer->kind == ExpressionKind::kLambda &&
           !members_[index].variable->is_assigned;
  }

  /// Makes the member usable by the next step.
  void require_member(size_t index) {
    if (states_[index].is_bound || states_[index].visit_number != 0) return;
    states_[index].visit_number = states_[index].low_link = ++visit_count_;
    if (is_procedure(index)) visit_procedure(index);
  }

  bool is_captured_early(size_t index) const {
    return !is_procedure(index) && states_[index].visit_number != 0;
  }

  void visit_procedure(size_t index) {
    check_stack_depth(members_[index].initializer->position);
    MemberState& state = states_[index];
    size_t stack_size = stack_.size();
    stack_.push_back(index);
    for (size_t dependency : members_[index].dependencies) {
      require_member(dependency);
      if (!is_procedure(dependency) || states_[dependency].is_bound) continue;
      state.low_link = std::min(state.low_link, states_[dependency].low_link);
    }
    if (state.low_link != state.visit_number) return;
    steps_.emplace_back(stack_.begin() + stack_size, stack_.end());
    stack_.resize(stack_size);
    for (size_t member : steps_.back()) states_[member].is_bound = true;
  }

  Expression* bind_procedures(const std::vector<size_t>& component, Expression* body) const {
    std::vector<Variable*> variables;
    std::vector<Expression*> lambdas;
    for (size_t index : component) {
      variables.push_back(members_[index].variable);
      lambdas.push_back(members_[index].initializer);
    }
    bool is_recursive = component.size() > 1 ||
                        std::ranges::count(members_[component[0]].dependencies, component[0]) > 0;
    return builder_.make_let(variables, lambdas, body,
                             is_recursive ? ExpressionKind::kFix : ExpressionKind::kLet);
  }

  Expression* bind_value(size_t index, Expression* body) const {
    Variable* variable = members_[index].variable;
    Expression* value = members_[index].initializer;
    if (!is_captured_early(index)) return builder_.make_let({variable}, {value}, body);
    Expression* store = nullptr;
    if (variable->is_assigned) {
      store = builder_.make_expression(ExpressionKind::kLocalAssignment, {value});
      store->variable = variable;
    } else {
      variable->holder = builder_.make_variable(variable->name);
      variable->holder->is_holder = true;
      store = builder_.make_builtin_call("set-car!", {builder_.make_reference(variable->holder),
                                                      builder_.make_builtin_call("list", {value})});
    }
    return builder_.make_sequence({store, body});
  }

  Expression* bind_holders(Expression* body) const {
    for (size_t index = 0; index < members_.size(); ++index) {
      if (!is_captured_early(index)) continue;
      Variable* variable = members_[index].variable;
      body = variable->holder
                 ? builder_.make_let({variable->holder},
                                     {builder_.make_builtin_call("%make-holder", {})}, body)
                 : builder_.make_let({variable}, {builder_.make_constant(kUnspecified)}, body);
    }
    return body;
  }

  const ExpressionBuilder& builder_;
  const std::vector<RecursiveGroup::Member>& members_;
  std::vector<MemberState> states_;
  std::vector<size_t> stack_;
  std::vector<std::vector<size_t>> steps_;  // Member indexes of each binding form, outermost first.
  size_t visit_count_ = 0;
};

}  // namespace

Expression* lower_letrec(const ExpressionBuilder& builder, const RecursiveGroup& group,
                         Expression* body) {
  return LetrecLowering(builder, group).lower_group(body);
}

void redirect_references_to_holders(Arena& arena, Expression& expression) {
  visit_expressions(expression, [&](Expression& part) {
    if (part.kind != ExpressionKind::kLocalReference || !part.variable->holder) return;
    const ExpressionBuilder builder(arena, part.position);
    part = *builder.make_builtin_call("%holder-ref", {builder.make_reference(part.variable->holder),
                                                      builder.make_symbol(part.variable->name)});
  });
}

}  // namespace alate
