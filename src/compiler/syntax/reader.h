#pragma once

#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "compiler/syntax/syntax.h"
#include "heap/heap.h"

namespace alate {

/// Parses the external representations of R7RS and SRFI 4 from UTF-8 text. Accepts a byte order
/// mark, a `#!/` line, brackets as parentheses, and LF, CRLF or CR line endings.
/// Malformed text throws a read error with the line and column.
class Reader {
 public:
  /// The results do not point into `text`, whose first character is at `start`.
  Reader(Arena& arena, std::string_view text, SourcePosition start, bool fold_case = false)
      : arena_(arena), text_(text), position_(start), fold_case_(fold_case) {}

  /// Returns nullptr if only whitespace and comments remain.
  const Syntax* read_datum();
  std::vector<const Syntax*> read_all_data();

  /// After an error, skips to the parenthesis that closes the top-level datum. Returns false if the
  /// text ends first. A datum that is no list ends before the first line that is not indented
  /// beyond it or beyond `previous_form_column`.
  bool skip_malformed_datum(size_t previous_form_column = 1);
  void skip_remaining_text() { skip_bytes(text_.size() - offset_); }

  SourcePosition get_position() const { return position_; }
  /// Returns the number of bytes consumed.
  size_t get_offset() const { return offset_; }
  /// If the text ended inside a datum or comment, returns the start of the innermost one.
  std::optional<SourcePosition> get_unterminated_start() const { return unterminated_start_; }
  bool is_folding_case() const { return fold_case_; }

 private:
  bool is_at_end() const { return offset_ >= text_.size(); }
  char peek_byte() const { return is_at_end() ? '\0' : text_[offset_]; }
  std::string_view get_remaining_text() const { return text_.substr(offset_); }
  void skip_bytes(size_t count);
  bool skip_prefix(std::string_view prefix);
  bool skip_line_ending();
  bool skip_line_comment_marker();
  void skip_line();
  void skip_whitespace_and_comments();
  /// Returns false if the text ends first.
  bool skip_block_comment();
  std::string_view read_token();
  std::string read_delimited_text(char delimiter, SourcePosition start);
  void read_escape_sequence(std::string& output);
  [[noreturn]] void throw_truncation_error(SourcePosition start, std::string_view message);

  const Syntax* read_required_datum(SourcePosition prefix_start, std::string_view prefix);
  const Syntax* read_sequence(SyntaxKind kind, char closer, SourcePosition start,
                              std::string_view tag = {});
  const Syntax* read_numeric_vector(std::string_view tag, SourcePosition start);
  const Syntax* read_hash_syntax(SourcePosition start);
  const Syntax* read_label(SourcePosition start);
  const Syntax* read_character(SourcePosition start);
  const Syntax* read_number_or_identifier(SourcePosition start);
  const Syntax* parse_number_token(std::string_view token, SourcePosition start);
  const Syntax* make_text_node(SyntaxKind kind, std::string_view text, SourcePosition start);
  const Syntax* make_value_node(Value value, SourcePosition start);

  Arena& arena_;
  std::string_view text_;
  size_t offset_ = 0;
  SourcePosition position_;
  // The start of the current top-level datum.
  size_t datum_offset_ = 0;
  SourcePosition datum_position_ = position_;
  bool fold_case_;
  std::optional<SourcePosition> unterminated_start_;
  std::map<std::string_view, const Syntax*> labels_;  // A kBackReference while it is being read.
};

/// Returns Reader::get_unterminated_start after reading all of `text`.
std::optional<SourcePosition> find_unterminated_datum(std::string_view text);

/// The DatumParser of objects/input_port.h.
std::optional<Value> parse_port_datum(Heap& heap, std::string_view& text, bool is_at_end,
                                      bool& folds_case);

}  // namespace alate
