#pragma once

#include "builtins/language/evaluation_channel.h"
#include "value/error.h"

namespace alate {

/// Source text that is not in a file, such as the input of the REPL.
struct SourceText {
  std::string_view name;
  std::string_view text;
  size_t first_line = 1;
};

/// Returns the lines that report a failed evaluation, with an excerpt of the source.
std::string format_failure(const EvaluationResult& failure, SourceText input = {});

/// Reads `source` into a new arena of `request`, or returns the read error.
std::optional<EvaluationResult> read_request_forms(SourceText source, EvaluationRequest& request);

inline EvaluationResult make_failure(const SchemeError& error) {
  return {.status = EvaluationResult::Status::kFailed, .message = error.message};
}

}  // namespace alate
