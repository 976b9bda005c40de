#include "cli/repl.h"

#include <iostream>

#include "compiler/reader.h"

namespace alate {
namespace {

using Status = EvaluationResult::Status;

constexpr std::string_view kInputName = "<repl>";

/// Splits the input into forms and evaluates each as soon as it is complete.
class Repl {
 public:
  Repl(Evaluator& evaluator, PrintOptions print_options)
      : evaluator_(evaluator), print_options_(print_options) {}

  /// `text` is whole lines, or empty at the end of the input. Returns the status of a call of
  /// `exit`.
  std::optional<int> evaluate_input(std::string_view text) {
    transcript_ += text;
    while (const std::optional<EvaluationResult> result = evaluate_next_form(text.empty())) {
      if (result->status == Status::kExited) return result->exit_code;
      print_result(*result, {kInputName, transcript_});
    }
    return std::nullopt;
  }

  bool has_incomplete_form() const { return offset_ < transcript_.size(); }

 private:
  std::optional<EvaluationResult> evaluate_next_form(bool is_at_end) {
    if (auto pending = evaluator_.take_pending_result()) return pending;
    const auto arena = std::make_shared<Arena>();
    Reader reader(*arena, std::string_view(transcript_).substr(offset_), position_, folds_case_);
    std::optional<EvaluationResult> result;
    try {
      if (const Syntax* form = reader.read_datum()) {
        result = evaluator_.evaluate_forms(
            {.arena = arena, .forms = {form}, .print_options = print_options_});
      }
    } catch (const SchemeError& error) {
      if (reader.is_truncated() && !is_at_end) return std::nullopt;
      result = make_failure(error);
      reader.skip_remaining_text();
    }
    offset_ += reader.get_offset();
    position_ = reader.get_position();
    folds_case_ = reader.is_folding_case();
    return result;
  }

  Evaluator& evaluator_;
  PrintOptions print_options_;
  std::string transcript_;  // All input so far, for source excerpts.
  // Where the next form starts.
  size_t offset_ = 0;
  SourcePosition position_{intern_file_name(kInputName), 1, 1};
  bool folds_case_ = false;
};

}  // namespace

void print_result(const EvaluationResult& result, SourceText input) {
  for (const std::string& value : result.written_values) std::cout << value + '\n';
  std::cout.flush();
  if (result.status == Status::kFailed) std::cerr << format_failure(result, input);
}

int run_repl(Evaluator& evaluator) {
  Repl repl(evaluator, {});
  for (std::string line; std::getline(std::cin, line);) {
    if (const std::optional<int> exit_code = repl.evaluate_input(line + '\n')) return *exit_code;
  }
  return repl.evaluate_input("").value_or(0);
}

}  // namespace alate
