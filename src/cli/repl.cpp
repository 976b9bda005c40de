#include "cli/repl.h"

#include <fmt/format.h>
#include <poll.h>
#include <unistd.h>

#include <iostream>

#include "cli/interrupt_handler.h"
#include "cli/line_editor.h"
#include "cli/progress_bar.h"
#include "compiler/syntax/reader.h"
#include "objects/console_port.h"
#include "objects/input_port.h"
#include "objects/standard_ports.h"
#include "value/identity.h"

namespace alate {
namespace {

using Status = EvaluationResult::Status;

constexpr std::string_view kInputName = "<repl>";
constexpr PrintOptions kTerminalPrintOptions = {
    .max_depth = 20, .max_length = 200, .max_size = 8000};
constexpr size_t kReadSize = size_t{1} << 16;
/// A terminal that is not in raw mode discards the rest of a longer line.
constexpr size_t kMaxTerminalLineSize = 4095;
constexpr int kReadAheadTimeoutMs = 10;
constexpr size_t kMaxTranscriptSize = size_t{1} << 20;

/// Removes an unterminated last line if further input could continue its last token or comment.
std::string_view remove_partial_line(std::string_view text) {
  const size_t line_start = text.rfind('\n') + 1;
  const bool has_comment = text.find(';', line_start) != std::string_view::npos;
  return text.ends_with(')') && !has_comment ? text : text.substr(0, line_start);
}

/// Splits the input into forms and evaluates each as soon as it is complete.
class Repl {
 public:
  Repl(Evaluator& evaluator, bool is_interactive)
      : evaluator_(evaluator), is_interactive_(is_interactive) {}

  /// Returns the status of a call of `exit`, or if `is_at_end` whether piped input had an error.
  std::optional<int> evaluate_input(std::string_view text, bool is_at_end) {
    if (offset_ > kMaxTranscriptSize) discard_evaluated_lines();
    transcript_ += text;
    while (const std::optional<EvaluationResult> result = evaluate_next_form(is_at_end)) {
      if (result->status == Status::kExited) return result->exit_code;
      has_failed_ |= result->status == Status::kFailed;
      print_result(*result, {kInputName, transcript_, first_line_});
    }
    if (!is_at_end) return std::nullopt;
    return (has_failed_ || evaluator_.has_failed()) && !is_interactive_ ? EXIT_FAILURE
                                                                        : EXIT_SUCCESS;
  }

  size_t get_incomplete_size() const { return transcript_.size() - offset_; }
  void discard_unread_input() { transcript_.resize(offset_); }

 private:
  std::optional<EvaluationResult> evaluate_next_form(bool is_at_end) {
    if (auto pending = evaluator_.take_pending_result()) return pending;
    const auto arena = std::make_shared<Arena>();
    std::string_view text = get_unread_input();
    if (!is_at_end) text = remove_partial_line(text);
    Reader reader(*arena, text, position_, folds_case_);
    std::optional<EvaluationResult> read_failure;
    const Syntax* form = nullptr;
    try {
      form = reader.read_datum();
    } catch (const SchemeError& error) {
      if (reader.get_unterminated_start() && !is_at_end) return std::nullopt;
      const size_t error_line = reader.get_position().line;
      if (!reader.skip_malformed_datum(form_column_) && !is_at_end) return std::nullopt;
      read_failure = make_failure(error);
      const size_t last_line = reader.get_position().line - (reader.get_position().column == 1);
      if (is_interactive_) {
        reader.skip_remaining_text();
      } else if (last_line > error_line) {
        read_failure->notes.push_back(fmt::format("skipped the input through line {}", last_line));
      }
    }
    if (form && (position_.column == 1 || form->position.line > position_.line))
      form_column_ = form->position.column;
    if (form && is_interactive_ && has_truncated_line(offset_ + reader.get_offset())) {
      form = nullptr;
      read_failure = make_failure(SchemeError(fmt::format(
          "the terminal has cut a line at {} bytes; break the line, or load the form from a file",
          kMaxTerminalLineSize)));
    }
    offset_ += reader.get_offset();
    position_ = reader.get_position();
    folds_case_ = reader.is_folding_case();
    if (!form) return read_failure;
    const EvaluationRequest request{.arena = arena, .forms = {form}};
    return is_interactive_ ? evaluate_typed_form(request) : evaluate_piped_form(request);
  }

  /// Whether a line that the terminal may have cut ends between `offset_` and `end`. Cutting leaves
  /// the forms that end earlier in the line intact.
  bool has_truncated_line(size_t end) const {
    for (size_t start = transcript_.rfind('\n', offset_) + 1; start < end;) {
      const size_t line_end = std::min(transcript_.find('\n', start), transcript_.size());
      if (line_end <= end && line_end - start == kMaxTerminalLineSize) return true;
      start = line_end + 1;
    }
    return false;
  }

  EvaluationResult evaluate_typed_form(EvaluationRequest request) {
    request.print_options = kTerminalPrintOptions;
    request.style = PresentationStyle::kTerminal;
    clear_unfinished_lines();
    EvaluationResult result = evaluator_.evaluate_forms(std::move(request));
    if (evaluator_.was_interrupted()) skip_input(get_unread_input().size());
    return result;
  }

  /// The form can read the input that follows it, less the rest of its line if that is blank.
  EvaluationResult evaluate_piped_form(EvaluationRequest request) {
    const size_t blank_size = get_unread_input().find_first_not_of(" \t\r");
    const bool is_line_unfinished = blank_size == std::string_view::npos;
    if (is_line_unfinished || get_unread_input()[blank_size] == '\n')
      skip_input(is_line_unfinished ? get_unread_input().size() : blank_size + 1);
    auto& port =
        static_cast<InputPort&>(get_standard_port(StandardStream::kInput, get_local_node_id()));
    port.exchange_unread(Bytes(get_unread_input()), is_line_unfinished);
    request.print_options = PrintOptions();
    EvaluationResult result = evaluator_.evaluate_forms(std::move(request));
    const Bytes remainder = port.exchange_unread({});
    const std::string_view offered = get_unread_input();
    skip_input(offered.size() - (offered.ends_with(remainder) ? remainder.size() : 0));
    transcript_.replace(offset_, std::string::npos, remainder);
    auto& output =
        static_cast<ConsolePort&>(get_standard_port(StandardStream::kOutput, get_local_node_id()));
    if (!result.written_values.empty() && output.take_unfinished_line()) std::cout << '\n';
    return result;
  }

  std::string_view get_unread_input() const {
    return std::string_view(transcript_).substr(offset_);
  }

  void skip_input(size_t size) {
    Arena arena;
    Reader reader(arena, get_unread_input().substr(0, size), position_);
    reader.skip_remaining_text();
    position_ = reader.get_position();
    offset_ += size;
  }

  void discard_evaluated_lines() {
    const size_t size = transcript_.rfind('\n', offset_ - 1) + 1;
    transcript_.erase(0, size);
    offset_ -= size;
    first_line_ = position_.line;
  }

  Evaluator& evaluator_;
  bool is_interactive_;
  bool has_failed_ = false;
  std::string transcript_;  // The input from `first_line_`, for source excerpts.
  size_t first_line_ = 1;
  // Where the next form starts.
  size_t offset_ = 0;
  SourcePosition position_{intern_file_name(kInputName), 1, 1};
  bool folds_case_ = false;
  size_t form_column_ = SIZE_MAX;  // Of the latest form that was the first on its line.
};

/// Reads from a pipe, or from a terminal that edits lines itself, as Emacs does. The result is that
/// of LineEditor::read_input.
std::optional<std::string> read_plain_input(bool is_interactive, size_t incomplete_size) {
  if (is_interactive && incomplete_size == 0) std::cout << kPrompt << std::flush;
  // An incomplete form is parsed again after each call. Doubling it keeps the total time linear.
  std::string text(std::max(kReadSize, incomplete_size), '\0');
  pollfd request = {.fd = STDIN_FILENO, .events = POLLIN};
  size_t size = 0;
  do {
    // The parent may have left stdin non-blocking.
    const ssize_t read_size =
        poll(&request, 1, -1) < 0 ? -1 : read(STDIN_FILENO, text.data() + size, text.size() - size);
    if (size == 0 && (read_size == 0 || (read_size < 0 && errno != EINTR))) return std::nullopt;
    if (read_size <= 0) break;
    size += read_size;
  } while (incomplete_size > kReadSize && size < text.size() &&
           poll(&request, 1, kReadAheadTimeoutMs) > 0);
  return text.substr(0, size);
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
               : read_plain_input(is_interactive, repl.get_incomplete_size());
    if (is_interactive && text == "") repl.discard_unread_input();
    if (const std::optional<int> status = repl.evaluate_input(text.value_or(""), !text))
      return *status;
  }
}

}  // namespace alate
