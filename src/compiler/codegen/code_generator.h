#pragma once

#include <vector>

#include "bytecode/code.h"
#include "compiler/passes/expression.h"

namespace alate {

/// The code of one lambda, and what its closures and environments must hold.
struct CompiledLambda {
  const Code* code = nullptr;
  std::vector<const Variable*> free_variables;
  std::vector<GlobalVariable*> globals;  ///< In the order of CodeDefinition::global_names.
  std::vector<CompiledLambda> children;
};

/// Compiles an optimized kLambda that has no kGlobalDefinition. The Code is not pinned. If it
/// replaces `previous_code`, it has the same literal objects.
CompiledLambda generate_code(const Expression& lambda, CodeOrigin origin,
                             const Code* previous_code = nullptr, bool is_stamped = false);

/// Returns the code of a case-lambda, whose free variables are its clauses.
const Code& make_dispatcher_code(std::string_view name, size_t clause_count);

}  // namespace alate
