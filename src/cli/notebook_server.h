#pragma once

#include "cli/evaluator.h"

namespace alate {

/// Serves the Jupyter kernel in tools/jupyter, and returns the exit status.
///
/// Each line of stdin is a JSON object with an `id`, and optionally `code` to evaluate as one unit
/// under the file name `name`. The reply follows the program's output on stdout: the `id`, then a
/// JSON object on one line with `values`, `table`, `svg` or `error`, or with all `names` if there
/// was no `code`. Helper processes write to the same pipe, so each line is one atomic write: a long
/// object takes several lines, of which all but the last have a `+` after the `id`.
int serve_notebook(Evaluator& evaluator);

}  // namespace alate
