#pragma once

#include "compiler/race_checks/read_dependence.h"

namespace alate {

/// A way to compute the value of a store again, from a newer content of its cell.
struct Recomputation {
  struct Step {
    Variable* variable;
    Expression* value;
    bool is_operand;  ///< `lambda` uses the variable, so the value is evaluated only once.
  };

  /// To be bound in this order before the value expression.
  std::vector<Step> steps;
  /// Takes the content. Null if the value cannot be recomputed.
  Expression* lambda = nullptr;
};

/// If `value` reads `cell` and assigns nothing, moves its operands into steps.
Recomputation extract_recomputation(Arena& arena, Expression& value, CellName cell);

/// Decides when the first attempt takes snapshots of the data that a repetition would use, so that
/// a store is not repeated after a mutation.
class SnapshotPlan {
 public:
  SnapshotPlan(const ExpressionBuilder& builder, const Recomputation& recomputation);

  /// The step that binds `variable` has been evaluated.
  void add_operand(Variable* variable);
  /// If `step` may mutate data, returns a lambda that reaches the data that no earlier one did.
  /// Otherwise returns nullptr.
  Expression* take_root_before(const Expression& step);

 private:
  const ExpressionBuilder& builder_;
  const bool is_enabled_;
  std::vector<Expression*> references_;
};

}  // namespace alate
