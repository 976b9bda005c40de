#pragma once

#include <optional>
#include <unordered_map>
#include <unordered_set>

#include "compiler/race_checks/named_reads.h"
#include "compiler/race_checks/parameter_uses.h"

// Finds the local variables and tests through which a read of a cell may reach a store to a cell.

namespace alate {

using VariableSet = std::unordered_set<const Variable*>;

/// For a variable reference, or `unbox` of one.
std::optional<CellName> find_read_cell(const Expression& expression);
/// For an assignment, or `set-box!` of a variable reference.
std::optional<CellName> find_stored_cell(const Expression& store);

/// Returns the local variables that `expression` uses but does not bind.
std::vector<const Variable*> list_free_variables(Expression& expression);

/// Returns the local variable that `call` calls or jumps to, or nullptr.
const Variable* find_called_variable(const Expression& call);
/// For a kCall or a kJump.
std::span<Expression* const> get_call_arguments(const Expression& call);

/// Whether `call` is of a built-in that calls its arguments before it returns, in the same process.
bool calls_arguments_synchronously(const Expression& call);
/// Whether the lambdas among the operands of `expression` are part of the enclosing procedure.
inline bool has_inner_lambdas(const Expression& expression) {
  return expression.kind == ExpressionKind::kLabels || calls_arguments_synchronously(expression);
}
/// Whether `expression` is an assignment or a `set-box!`, other than an atomic form.
bool is_non_atomic_store(const Expression& expression);
/// Returns the variable of a local assignment, the Variable::holder that `expression` initializes,
/// or nullptr.
Variable* find_updated_variable(const Expression& expression);

/// The dependence graph of one top-level form. Dependence stays within one *procedure*: a lambda,
/// with the local procedures that only it calls and the lambdas that it passes to built-ins such as
/// `for-each` and `guard`.
class ReadDependence {
 public:
  /// A variable, a store, the arguments of a built-in, the test of a kIf with its enclosing tests,
  /// or the tests around the calls of a local procedure.
  struct Node {
    std::vector<Expression*> values;
    std::vector<Node*> inputs;
    std::vector<Node*> users;
    const Expression* lambda = nullptr;         ///< The innermost one around it.
    const Variable* stored_variable = nullptr;  ///< Its earlier values do not matter to a store.
    bool has_read = false;         ///< Evaluating one of `values` may read a shared cell.
    bool is_library_test = false;  ///< It guards no store of a literal, and no callee.
    bool reaches_store = false;
    bool is_tracked = false;  ///< It is on a path from a read to a store.
  };

  /// `cells` are the local variables that may become shared.
  ReadDependence(Expression& root, const VariableSet& cells,
                 const ParameterUseAnalysis& parameter_uses);

  bool has_stores() const { return !stores_.empty(); }
  /// With kUnnamedBox for any other target.
  const std::vector<CellName>& get_stored_cells() const { return stored_cells_; }
  /// Whether `expression` is a store to a cell, other than an atomic form.
  bool is_store(const Expression& expression) const;
  /// Whether `expression` calls a procedure that stores an argument, or overwrites a cell.
  bool calls_setter(const Expression& expression) const;
  /// Whether evaluating `expression` may read a shared cell that the form stores to.
  bool may_read_cell(const Expression& expression) const;
  bool starts_procedure(const Expression& lambda) const {
    return !inner_lambdas_.contains(&lambda);
  }
  /// Whether `variable` is bound outside the procedure that `lambda` starts.
  bool is_outer_variable(const Variable* variable, const Expression* lambda) const {
    return get_procedure(nodes_.at(variable).lambda) != lambda;
  }
  /// Whether all calls of `lambda` are known, and are in its own procedure.
  bool is_local_procedure(const Expression& lambda) const {
    return bound_lambdas_.contains(&lambda) && !starts_procedure(lambda);
  }
  /// Returns the lambda of the same procedure that `call` calls or jumps to, or nullptr.
  const Expression* find_local_callee(const Expression& call) const;

  /// `key` is a Variable, a store, a call, a kIf, a lambda, or the address of an operand that a
  /// setter stores or, for the guard reads, of the callee. Returns nullptr unless the node is
  /// tracked.
  const Node* find_node(const void* key) const;

 private:
  struct Use {
    Expression* expression;  ///< A reference, assignment, jump, or call of the variable.
    const Expression* lambda;
    Node* test;
  };
  struct Binding {
    Expression* bound_lambda = nullptr;
    bool is_recursive = false;
    std::vector<Use> uses;
  };

  void scan_expression(Expression& expression, const Expression* lambda, Node* test);
  /// The parameters of a lambda that is passed to a built-in depend on the other arguments.
  void add_argument(Node& arguments, Expression& argument);
  void add_stored_cell(const CellName& cell);
  void add_stored_arguments(const Use& call);
  void scan_bindings(Expression& binding, const Expression* lambda);
  const Expression* get_procedure(const Expression* lambda) const;
  bool is_used_elsewhere(const Variable* variable) const;
  void exclude_escaping_lambdas();
  void add_flows(const Variable* variable, const Use& use);
  void mark_tracked_nodes();

  const VariableSet& cells_;
  const ParameterUseAnalysis& parameter_uses_;
  std::unordered_map<const void*, Node> nodes_;
  std::unordered_map<const Variable*, Binding> bindings_;
  std::vector<const Variable*> variables_;  ///< In source order, so that the code is deterministic.
  /// The enclosing lambda of each lambda that belongs to the same procedure.
  std::unordered_map<const Expression*, const Expression*> inner_lambdas_;
  std::unordered_set<const Expression*> bound_lambdas_;
  std::vector<Node*> stores_;
  std::vector<Use> setter_calls_;
  std::vector<CellName> stored_cells_;
  std::unordered_set<const void*> stored_variables_;
  bool has_box_store_ = false;
  bool has_unknown_store_ = false;  ///< Whether `stored_cells_` has kAnyCell.
};

}  // namespace alate
