#pragma once

#include "compiler/read_dependence.h"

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

}  // namespace alate
