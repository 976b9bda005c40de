#pragma once

#include "cli/error_display.h"
#include "cli/evaluator.h"

namespace alate {

/// Writes the values of `result` to stdout or its failure to stderr.
void print_result(const EvaluationResult& result, SourceText input);

/// Evaluates the forms on stdin until it ends or `exit` is called, and returns the exit status.
int run_repl(Evaluator& evaluator);

}  // namespace alate
