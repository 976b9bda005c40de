#include "cli/repl.h"

#include <unistd.h>

#include <iostream>

#include "cli/interrupt_handler.h"
#include "cli/line_editor.h"
#include "cli/progress_bar.h"
#include "compiler/reader.h"

namespace alate {
namespace {

using Status = EvaluationResult::Status;

constexpr std::string_view kInputName = "<repl>";
constexpr PrintOptions kTerminalPrintOptions = {
    .max_depth = 20, .max_length = 200, .max_size = 8000};
constexpr size_t kReadSize = size_t{1} << 16;
constexpr size_t kMaxTranscriptSize = size_t{1} << 20;

/// Splits the input into forms and evaluates each as soon as it is complete.
class Repl {
 public:
  Repl(Evaluator& evaluator, bool is_interactive)
      : evaluator_(evaluator), is_interactive_(is_interactive) {}

  /// Returns the status of a call of `exit`, or zero if `is_at_end`.
  std::optional<int> evaluate_input(std::string_view text, bool is_at_end) {
    if (offset_ > kMaxTranscriptSize) discard_evaluated_lines();
    transcript_ += text;
    while (const std::optional<EvaluationResult> result = evaluate_next_form(is_at_end)) {
      if (result->status == Status::kExited) return result->exit_code;
      print_result(*result, {kInputName, transcript_, first_line_});
    }
    return is_at_end ? std::optional(0) : std::nullopt;
  }

  bool has_incomplete_form() const { return offset_ < transcript_.size(); }
  void discard_unread_input() { transcript_.resize(offset_); }

 private:
  std::optional<EvaluationResult> evaluate_next_form(bool is_at_end) {
    if (auto pending = evaluator_.take_pending_result()) return pending;
    const auto arena = std::make_shared<Arena>();
    std::string_view text = std::string_view(transcript_).substr(offset_);
    if (!is_at_end) text = text.substr(0, text.rfind('\n') + 1);
    Reader reader(*arena, text, position_, folds_case_);
    std::optional<EvaluationResult> result;
    try {
      if (const Syntax* form = reader.read_datum()) {
        result = evaluator_.evaluate_forms(
            {.arena = arena,
             .forms = {form},
             .print_options = is_interactive_ ? kTerminalPrintOptions : PrintOptions(),
             .style = is_interactive_ ? PresentationStyle::kTerminal : PresentationStyle::kPlain});
        if (is_interactive_ && evaluator_.was_interrupted()) reader.skip_remaining_text();
      }
    } catch (const SchemeError& error) {
      if (reader.get_unterminated_start() && !is_at_end) return std::nullopt;
      result = make_failure(error);
      is_interactive_ ? reader.skip_remaining_text() : reader.skip_malformed_datum();
    }
    offset_ += reader.get_offset();
    position_ = reader.get_position();
    folds_case_ = reader.is_folding_case();
    return result;
  }

  void discard_evaluated_lines() {
    const size_t size = transcript_.rfind('\n', offset_ - 1) + 1;
    transcript_.erase(0, size);
    offset_ -= size;
    first_line_ = position_.line;
  }

  Evaluator& evaluator_;
  bool is_interactive_;
  std::string transcript_;  // The input from `first_line_`, for source excerpts.
  size_t first_line_ = 1;
  // Where the next form starts.
  size_t offset_ = 0;
  SourcePosition position_{intern_file_name(kInputName), 1, 1};
  bool folds_case_ = false;
};

/// Reads from a pipe, or from a terminal that edits lines itself, as Emacs does. The result is that
/// of LineEditor::read_input.
std::optional<std::string> read_plain_input(bool shows_prompt) {
  if (shows_prompt) std::cout << kPrompt << std::flush;
  std::string text(kReadSize, '\0');
  const ssize_t size = read(STDIN_FILENO, text.data(), text.size());
  if (size == 0 || (size < 0 && errno != EINTR)) return std::nullopt;
  return text.substr(0, std::max<ssize_t>(size, 0));
}

}  // namespace

void print_result(const EvaluationResult& result, SourceText input) {
  for (const std::string& value : result.written_values) std::cout << value + '\n';
  std::cout.flush();
  if (result.status == Status::kFailed) std::cerr << format_failure(result, input);
}

int run_repl(Evaluator& evaluator) {
  const InterruptHandler interrupt_handler;
  const bool is_interactive = isatty(STDIN_FILENO) != 0;
  if (is_interactive) std::cout << "Alate " ALATE_VERSION ". Type (help) for help.\n";
  std::optional<LineEditor> editor;
  if (is_interactive && is_capable_terminal(STDOUT_FILENO)) {
    editor.emplace([&] { return evaluator.list_visible_names(); });
  }
  for (Repl repl(evaluator, is_interactive);;) {
    const std::optional<std::string> text =
        editor ? editor->read_input()
               : read_plain_input(is_interactive && !repl.has_incomplete_form());
    if (is_interactive && text == "") repl.discard_unread_input();
    if (const std::optional<int> status = repl.evaluate_input(text.value_or(""), !text))
      return *status;
  }
}

}  // namespace alate
