#include "compiler/syntax/reader.h"

#include <fmt/format.h>

#include <charconv>
#include <cstring>

#include "base/ascii.h"
#include "compiler/syntax/datum.h"
#include "data/number_text.h"
#include "data/numeric_vectors.h"
#include "data/unicode.h"
#include "value/utf8.h"

namespace alate {
namespace {

constexpr std::pair<std::string_view, std::string_view> kAbbreviations[] = {
    {"'", "quote"}, {"`", "quasiquote"}, {",@", "unquote-splicing"}, {",", "unquote"}};

/// Returns the size of the first character of the non-empty `text` if it is whitespace, else zero.
/// That includes the invisible characters that editors insert.
size_t measure_whitespace(std::string_view text) {
  constexpr char32_t kByteOrderMark = 0xFEFF;
  constexpr char32_t kZeroWidthSpace = 0x200B;
  constexpr char32_t kDosEndOfFile = 0x1A;
  if (static_cast<signed char>(text[0]) > ' ') return 0;
  std::string_view rest = text;
  const char32_t character = take_utf8_character(rest);
  const bool is_blank = is_whitespace(character) || character == kByteOrderMark ||
                        character == kZeroWidthSpace || character == kDosEndOfFile;
  return is_blank ? text.size() - rest.size() : 0;
}

bool starts_with_delimiter(std::string_view text) {
  return text.empty() || std::string_view("()[]\";|").find(text[0]) != std::string_view::npos ||
         measure_whitespace(text) > 0;
}

std::string fold_case(std::string_view text) {
  return encode_utf8(foldcase_text(decode_utf8(text)));
}

std::optional<char32_t> parse_hex_scalar(std::string_view digits) {
  uint32_t code = 0;
  const auto [end, error] = std::from_chars(digits.begin(), digits.end(), code, 16);
  if (error != std::errc() || end != digits.end() || !is_unicode_scalar(code)) return std::nullopt;
  return code;
}

bool starts_with_typographic_quote(std::string_view token) {
  return token.starts_with("\u201C") || token.starts_with("\u201D") ||
         token.starts_with("\u2018") || token.starts_with("\u2019");
}

}  // namespace

void Reader::skip_bytes(size_t count) {
  for (; count > 0; --count) {
    const char byte = text_[offset_++];
    if (byte == '\n' || (byte == '\r' && peek_byte() != '\n')) {
      ++position_.line;
      position_.column = 1;
    } else if ((byte & 0xC0) != 0x80) {
      ++position_.column;
    }
  }
}

bool Reader::skip_prefix(std::string_view prefix) {
  const bool is_present = get_remaining_text().starts_with(prefix);
  if (is_present) skip_bytes(prefix.size());
  return is_present;
}

bool Reader::skip_line_ending() {
  return skip_prefix("\r\n") || skip_prefix("\n") || skip_prefix("\r");
}

bool Reader::skip_line_comment_marker() {
  return skip_prefix(";") || skip_prefix("#!/") || skip_prefix("#! ");
}

void Reader::skip_line() {
  while (!is_at_end() && !skip_line_ending()) skip_bytes(1);
}

bool Reader::skip_malformed_datum(size_t previous_form_column) {
  const size_t error_offset = std::exchange(offset_, datum_offset_);
  position_ = datum_position_;
  std::vector<SourcePosition> open_lists;
  bool has_list = false;
  while (!is_at_end() && (offset_ < error_offset || !open_lists.empty())) {
    const SourcePosition start = position_;
    const char byte = peek_byte();
    if (skip_line_comment_marker()) {
      skip_line();
    } else if (skip_prefix("#|")) {
      if (!skip_block_comment()) open_lists.push_back(start);
    } else if (skip_prefix("#;")) {
      continue;  // The datum that it comments out is balanced like any other.
    } else if (skip_prefix("#\\")) {
      skip_bytes(!is_at_end());
    } else if (skip_bytes(1); byte == '"' || byte == '|') {
      while (!is_at_end() && peek_byte() != byte) skip_bytes(skip_prefix("\\") ? !is_at_end() : 1);
      if (is_at_end()) open_lists.push_back(start);
      skip_bytes(!is_at_end());
    } else if (byte == '(' || byte == '[') {
      open_lists.push_back(start);
      has_list = true;
    } else if ((byte == ')' || byte == ']') && !open_lists.empty()) {
      open_lists.pop_back();
    }
  }
  if (!open_lists.empty()) {
    unterminated_start_ = open_lists.back();
    return false;
  }
  if (has_list) return true;
  skip_line();
  // An extra parenthesis has ended the previous form early, and the rest of its body is indented.
  const size_t min_indentation = std::min<size_t>(previous_form_column, datum_position_.column);
  while (!is_at_end() && get_remaining_text().find_first_not_of(" \t") >= min_indentation)
    skip_line();
  return true;
}

void Reader::throw_truncation_error(SourcePosition start, std::string_view message) {
  unterminated_start_ = start;
  throw_read_error(start, fmt::format("unexpected end of input: {}", message));
}

void Reader::skip_whitespace_and_comments() {
  while (!is_at_end()) {
    const SourcePosition start = position_;
    if (const size_t size = measure_whitespace(get_remaining_text())) {
      skip_bytes(size);
    } else if (peek_byte() != ';' && peek_byte() != '#') {
      return;
    } else if (skip_line_comment_marker()) {
      skip_line();
    } else if (skip_prefix("#|")) {
      if (!skip_block_comment()) throw_truncation_error(start, "the comment has no closing |#");
    } else if (skip_prefix("#;")) {
      read_required_datum(start, "#;");
    } else if (skip_prefix("#!fold-case")) {
      fold_case_ = true;
    } else if (skip_prefix("#!no-fold-case")) {
      fold_case_ = false;
    } else {
      return;
    }
  }
}

bool Reader::skip_block_comment() {
  for (size_t depth = 1; depth > 0;) {
    if (is_at_end()) return false;
    if (skip_prefix("|#")) {
      --depth;
    } else if (skip_prefix("#|")) {
      ++depth;
    } else {
      skip_bytes(1);
    }
  }
  return true;
}

std::string_view Reader::read_token() {
  const size_t start = offset_;
  while (!starts_with_delimiter(get_remaining_text())) skip_bytes(1);
  return text_.substr(start, offset_ - start);
}

std::string Reader::read_delimited_text(char delimiter, SourcePosition start) {
  std::string content;
  while (!skip_prefix({&delimiter, 1})) {
    if (is_at_end()) throw_truncation_error(start, fmt::format("missing closing {}", delimiter));
    if (skip_prefix("\\")) {
      read_escape_sequence(content);
    } else if (delimiter == '"' && skip_line_ending()) {
      content += '\n';
    } else {
      content += peek_byte();
      skip_bytes(1);
    }
  }
  return content;
}

void Reader::read_escape_sequence(std::string& output) {
  constexpr std::string_view kMnemonics = "abtnr\"\\|'";
  constexpr std::string_view kCharacters = "\a\b\t\n\r\"\\|'";
  const SourcePosition start = position_;
  auto skip_span = [&](std::string_view bytes) {
    const std::string_view rest = get_remaining_text();
    const std::string_view span = rest.substr(0, rest.find_first_not_of(bytes));
    skip_bytes(span.size());
    return span;
  };
  if (const size_t index = kMnemonics.find(peek_byte()); index != std::string_view::npos) {
    output += kCharacters[index];
    return skip_bytes(1);
  }
  if (skip_prefix("x") || skip_prefix("X")) {
    const std::optional<char32_t> character = parse_hex_scalar(skip_span("0123456789abcdefABCDEF"));
    if (character && skip_prefix(";")) return append_utf8(output, *character);
  } else if (skip_span(" \t"); skip_line_ending()) {
    skip_span(" \t");
    return;
  }
  if (is_at_end()) throw_truncation_error(start, "the escape sequence is incomplete");
  throw_read_error(start,
                   R"(invalid escape sequence; write a backslash as \\ and a code as \x41;)");
}

const Syntax* Reader::make_text_node(SyntaxKind kind, std::string_view text, SourcePosition start) {
  if (find_invalid_utf8(text)) {
    throw_read_error(start, "the text is not valid UTF-8; save the file with that encoding");
  }
  return arena_.create(Syntax{.kind = kind, .position = start, .text = arena_.copy_text(text)});
}

const Syntax* Reader::make_value_node(Value value, SourcePosition start) {
  return arena_.create(Syntax{.kind = SyntaxKind::kValue, .position = start, .value = value});
}

const Syntax* Reader::read_datum() {
  labels_.clear();
  datum_offset_ = offset_;
  datum_position_ = position_;
  skip_whitespace_and_comments();
  return is_at_end() ? nullptr : read_required_datum(position_, "");
}

std::vector<const Syntax*> Reader::read_all_data() {
  std::vector<const Syntax*> data;
  while (const Syntax* datum = read_datum()) data.push_back(datum);
  return data;
}

const Syntax* Reader::read_required_datum(SourcePosition prefix_start, std::string_view prefix) {
  check_stack_depth(position_);
  arena_.count_source_datum();
  check_expansion_size(arena_, position_);
  skip_whitespace_and_comments();
  if (is_at_end()) throw_truncation_error(prefix_start, fmt::format("no datum after {}", prefix));
  const SourcePosition start = position_;
  if (skip_prefix("(")) return read_sequence(SyntaxKind::kList, ')', start);
  if (skip_prefix("[")) return read_sequence(SyntaxKind::kList, ']', start);
  if (skip_prefix(")") || skip_prefix("]")) {
    throw_read_error(start, fmt::format("unexpected closing {}", text_[offset_ - 1]));
  }
  if (skip_prefix("\"")) {
    return make_text_node(SyntaxKind::kString, read_delimited_text('"', start), start);
  }
  if (skip_prefix("|")) {
    return make_text_node(SyntaxKind::kIdentifier, read_delimited_text('|', start), start);
  }
  for (const auto& [abbreviation, keyword] : kAbbreviations) {
    if (!skip_prefix(abbreviation)) continue;
    const Syntax* items[] = {make_text_node(SyntaxKind::kIdentifier, keyword, start),
                             read_required_datum(start, abbreviation)};
    return make_list_syntax(arena_, start, items);
  }
  return peek_byte() == '#' ? read_hash_syntax(start) : read_number_or_identifier(start);
}

const Syntax* Reader::read_sequence(SyntaxKind kind, char closer, SourcePosition start,
                                    std::string_view tag) {
  std::vector<const Syntax*> items;
  const Syntax* tail = nullptr;
  while (skip_whitespace_and_comments(), !skip_prefix({&closer, 1})) {
    if (is_at_end()) throw_truncation_error(start, fmt::format("missing closing {}", closer));
    if (tail) throw_read_error(position_, "more than one datum follows the dot of a list");
    const bool is_dot = peek_byte() == '.' && starts_with_delimiter(text_.substr(offset_ + 1));
    if (is_dot && kind == SyntaxKind::kList && !items.empty()) {
      skip_bytes(1);
      tail = read_required_datum(start, ".");
    } else {
      items.push_back(read_required_datum(start, ""));
    }
  }
  if (kind == SyntaxKind::kList) return make_list_syntax(arena_, start, items, tail);
  return arena_.create(Syntax{.kind = kind,
                              .position = start,
                              .text = arena_.copy_text(tag),
                              .items = arena_.copy_array<const Syntax*>(items)});
}

const Syntax* Reader::read_numeric_vector(std::string_view tag, SourcePosition start) {
  const Syntax* vector = read_sequence(SyntaxKind::kNumericVector, ')', start, tag);
  const LiteralHeap scratch;
  try {
    if (!convert_syntax_to_datum(scratch.get_heap(), *vector).is_false()) return vector;
  } catch (const SchemeError&) {
    throw_read_error(start,
                     fmt::format("an element of #{}(...) is not a number in its range", tag));
  }
  throw_read_error(start, fmt::format("unknown syntax #{}(", tag));
}

const Syntax* Reader::read_hash_syntax(SourcePosition start) {
  if (skip_prefix("#(")) return read_sequence(SyntaxKind::kVector, ')', start);
  if (skip_prefix("#\\")) return read_character(start);
  if (offset_ + 1 < text_.size() && is_ascii_digit(text_[offset_ + 1])) return read_label(start);
  const std::string token = fold_case(read_token());
  if (token == "#t" || token == "#true") return make_value_node(kTrue, start);
  if (token == "#f" || token == "#false") return make_value_node(kFalse, start);
  if (token == "#!eof") return make_value_node(kEof, start);
  if (token == "#!optional") return make_text_node(SyntaxKind::kIdentifier, token, start);
  if (const Syntax* number = parse_number_token(token, start)) return number;
  if (skip_prefix("(")) return read_numeric_vector(token.substr(1), start);
  throw_read_error(start, fmt::format("unknown syntax {}", token));
}

const Syntax* Reader::read_label(SourcePosition start) {
  const size_t name_start = offset_;
  do skip_bytes(1);
  while (is_ascii_digit(peek_byte()));
  const std::string_view name = text_.substr(name_start, offset_ - name_start);
  if (skip_prefix("=")) {
    Syntax* datum = arena_.create(Syntax{.kind = SyntaxKind::kValue});
    labels_[name] = arena_.create(Syntax{.kind = SyntaxKind::kBackReference, .tail = datum});
    const Syntax* content = read_required_datum(start, name);
    if (content->kind == SyntaxKind::kBackReference) {
      throw_read_error(start, "a datum label must not label a reference to an enclosing datum");
    }
    *datum = *content;
    datum->is_labeled = true;
    return labels_[name] = datum;
  }
  if (!skip_prefix("#") || !labels_.contains(name)) {
    throw_read_error(start, fmt::format("the datum label {} is not defined", name));
  }
  return labels_[name];
}

const Syntax* Reader::read_character(SourcePosition start) {
  if (is_at_end()) throw_truncation_error(start, "no character after #\\");
  if (skip_prefix("\r\n")) return make_value_node(Value::from_character('\n'), start);
  const size_t name_start = offset_;
  std::string_view rest = get_remaining_text();
  std::optional<char32_t> character = take_utf8_character(rest);
  skip_bytes(get_remaining_text().size() - rest.size());
  const bool is_named = !read_token().empty();
  const std::string_view name =
      make_text_node(SyntaxKind::kString, text_.substr(name_start, offset_ - name_start), start)
          ->text;
  if (is_named) character = find_character_by_name(fold_case(name));
  if (!character && (name[0] == 'x' || name[0] == 'X'))
    character = parse_hex_scalar(name.substr(1));
  if (!character) throw_read_error(start, fmt::format("unknown character #\\{}", name));
  return make_value_node(Value::from_character(*character), start);
}

const Syntax* Reader::parse_number_token(std::string_view token, SourcePosition start) {
  if (!is_ascii_digit(token[0]) && (token.size() == 1 || !std::strchr("+-.#", token[0])))
    return nullptr;
  const LiteralHeap scratch;
  const std::optional<Value> number = parse_number(scratch.get_heap(), token);
  if (!number) return nullptr;
  return number->is_pointer() ? make_text_node(SyntaxKind::kNumber, token, start)
                              : make_value_node(*number, start);
}

const Syntax* Reader::read_number_or_identifier(SourcePosition start) {
  const std::string_view token = read_token();
  if (const Syntax* number = parse_number_token(token, start)) return number;
  if (token == ".") throw_read_error(start, "a dot must precede the last datum of a list");
  if (starts_with_typographic_quote(token)) {
    throw_read_error(start, fmt::format("{} has a typographic quote; use \" or ' instead", token));
  }
  if (token.find('\0') != std::string_view::npos) {
    throw_read_error(start, "the text has a NUL byte; save the file as UTF-8, not UTF-16");
  }
  return make_text_node(SyntaxKind::kIdentifier, fold_case_ ? fold_case(token) : token, start);
}

std::optional<SourcePosition> find_unterminated_datum(std::string_view text) {
  Arena arena;
  Reader reader(arena, text, {nullptr, 1, 1});
  try {
    reader.read_all_data();
    return std::nullopt;
  } catch (const SchemeError&) {
    if (!reader.get_unterminated_start()) reader.skip_malformed_datum();
    return reader.get_unterminated_start();
  }
}

std::optional<Value> parse_port_datum(Heap& heap, std::string_view& text, bool is_at_end,
                                      bool& folds_case) {
  Arena arena;
  arena.set_memory_quota(heap.get_allocation_limit());
  Reader reader(arena, text, {}, folds_case);
  auto may_continue = [&] { return !is_at_end && reader.get_offset() == text.size(); };
  const Syntax* datum = nullptr;
  try {
    datum = reader.read_datum();
  } catch (const SchemeError&) {
    if (may_continue()) return std::nullopt;
    text.remove_prefix(reader.get_offset());
    throw;
  }
  if (may_continue() && !(datum && (text.back() == ')' || text.back() == '"'))) return std::nullopt;
  const Value result = datum ? convert_syntax_to_datum(heap, *datum) : kEof;
  text.remove_prefix(reader.get_offset());
  folds_case = reader.is_folding_case();
  return result;
}

}  // namespace alate
