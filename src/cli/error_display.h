#pragma once

#include "builtins/language/evaluation_channel.h"
#include "value/error.h"

namespace alate {

/// Source text that is not in a file, such as the input of the REPL.
struct SourceText {
  std::string_view name;
  std::string_view text;
};

/// Returns the lines that report a failed evaluation, with an excerpt of the source.
std::string format_failure(const EvaluationResult& failure, SourceText input = {});

inline EvaluationResult make_failure(const SchemeError& error) {
  return {.status = EvaluationResult::Status::kFailed, .message = error.message};
}

}  // namespace alate
