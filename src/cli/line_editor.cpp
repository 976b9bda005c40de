#include "cli/line_editor.h"

#include <histedit.h>
#include <langinfo.h>
#include <sys/ioctl.h>
#include <unistd.h>

#include <clocale>
#include <filesystem>
#include <iostream>
#include <span>

#include "cli/interrupt_handler.h"
#include "compiler/syntax/reader.h"
#include "value/utf8.h"

namespace alate {
namespace {

constexpr int kHistorySize = 1000;
constexpr size_t kIndentWidth = 2;
constexpr size_t kMaxListedCompletionCount = 120;
constexpr size_t kDefaultTerminalWidth = 80;
constexpr size_t kMinDisplayRowCount = 1000;
/// Between these, the terminal marks the start and the end of pasted text.
constexpr std::string_view kEnablePasteMarks = "\x1B[?2004h";
constexpr std::string_view kDisablePasteMarks = "\x1B[?2004l";
constexpr std::wstring_view kPasteEnd = L"\x1B[201~";

LineEditor& get_owner(EditLine* editor) {
  LineEditor* owner = nullptr;
  el_get(editor, EL_CLIENTDATA, &owner);
  return *owner;
}

std::u32string get_text_before_cursor(EditLine* editor) {
  return {el_wline(editor)->buffer, el_wline(editor)->cursor};
}

std::u32string get_whole_text(EditLine* editor) {
  return {el_wline(editor)->buffer, el_wline(editor)->lastchar};
}

unsigned char move_cursor(EditLine* editor, size_t index) {
  el_cursor(editor, static_cast<int>(index - get_text_before_cursor(editor).size()));
  return CC_CURSOR;
}

/// For a terminal that does not mark it. Pasted text has its own indentation, and its tabs are not
/// requests for completion.
bool is_pasting() {
  int byte_count = 0;
  return ioctl(STDIN_FILENO, FIONREAD, &byte_count) == 0 && byte_count > 0;
}

size_t find_line_start(std::u32string_view text, size_t index) {
  return text.substr(0, index).rfind('\n') + 1;
}

/// The column for a new line after `text`: inside its innermost open list, and zero in a string.
size_t compute_indentation(std::u32string_view text) {
  const std::optional<SourcePosition> start = find_unterminated_datum(encode_utf8(text));
  if (!start) return 0;
  for (size_t line = 1; line < start->line; ++line) text.remove_prefix(text.find('\n') + 1);
  if (start->column <= text.size() && text[start->column - 1] == '"') return 0;
  return (start->line == 1 ? kPrompt.size() : 0) + start->column - 1 + kIndentWidth;
}

size_t get_terminal_width() {
  winsize size{};
  ioctl(STDOUT_FILENO, TIOCGWINSZ, &size);
  return size.ws_col > 0 ? size.ws_col : kDefaultTerminalWidth;
}

/// A full line of spaces wraps only if the program's output has left the cursor past column one.
void move_to_fresh_line() {
  std::cout << std::string(get_terminal_width(), ' ') << '\r' << std::flush;
}

void print_in_columns(const std::vector<std::string>& names) {
  const size_t column_width = std::ranges::max(names, {}, &std::string::size).size() + 2;
  const size_t column_count = std::max<size_t>(1, (get_terminal_width() - 1) / column_width);
  for (size_t index = 0; index < std::min(names.size(), kMaxListedCompletionCount); ++index) {
    if (index % column_count == 0) std::cout << '\n';
    std::cout << names[index] << std::string(column_width - names[index].size(), ' ');
  }
  std::cout << (names.size() > kMaxListedCompletionCount ? "\n...\n" : "\n") << std::flush;
}

std::string get_history_path() {
  const char* const selected_path = std::getenv("ALATE_HISTORY_FILE");
  const char* const home = std::getenv("HOME");
  const std::string path =
      selected_path ? selected_path : (home ? std::string(home) + "/.alate_history" : "");
  // libedit sets the mode of the file to 0600, also that of /dev/null.
  std::error_code ignored;
  return std::filesystem::is_other(path, ignored) ? "" : path;
}

}  // namespace

LineEditor::LineEditor(NameSource list_names)
    : list_names_(std::move(list_names)),
      history_path_(get_history_path()),
      history_(history_init()) {
  std::setlocale(LC_CTYPE, "");
  if (std::string_view(nl_langinfo(CODESET)) != "UTF-8") std::setlocale(LC_CTYPE, "C.UTF-8");
  HistEvent event;
  ::history(history_, &event, H_SETSIZE, kHistorySize);
  ::history(history_, &event, H_SETUNIQUE, 1);
  ::history(history_, &event, H_LOAD, history_path_.c_str());

  editor_ = el_init("alate", stdin, stdout, stderr);
  el_set(editor_, EL_CLIENTDATA, this);
  el_set(editor_, EL_EDITOR, "emacs");
  el_set(editor_, EL_HIST, ::history, history_);
  el_set(
      editor_, EL_PROMPT, +[](EditLine*) { return kPrompt.data(); });
  el_wset(editor_, EL_GETCFN, read_character);
  el_set(editor_, EL_BIND, "^R", "em-inc-search-prev", nullptr);
  el_set(editor_, EL_BIND, "^W", "ed-delete-prev-word", nullptr);
  el_set(editor_, EL_BIND, "\\e[3~", "ed-delete-next-char", nullptr);
  bind_keys<&LineEditor::accept_or_continue_input>(L"accept-form", {L"^M", L"^J"});
  bind_keys<&LineEditor::complete_name>(L"complete-name", {L"^I"});
  bind_keys<&LineEditor::insert_paste>(L"insert-paste", {L"\\e[200~"});
  bind_keys<&LineEditor::move_to_line_start>(L"line-start", {L"^A"});
  bind_keys<&LineEditor::move_to_line_end>(L"line-end", {L"^E"});
  bind_keys<&LineEditor::move_vertically<-1>>(L"line-up", {L"\\e[A", L"\\eOA"});
  bind_keys<&LineEditor::move_vertically<1>>(L"line-down", {L"\\e[B", L"\\eOB"});
}

LineEditor::~LineEditor() {
  el_end(editor_);
  history_end(history_);
}

template <LineEditor::KeyAction kAction>
void LineEditor::bind_keys(const wchar_t* action_name, std::initializer_list<const wchar_t*> keys) {
  const auto handle_key =
      +[](EditLine* editor, wint_t /*key*/) { return (get_owner(editor).*kAction)(); };
  el_wset(editor_, EL_ADDFN, action_name, action_name, handle_key);
  for (const wchar_t* key : keys) el_wset(editor_, EL_BIND, key, action_name, nullptr);
}

int LineEditor::read_character(EditLine* editor, wchar_t* character) {
  get_owner(editor).reserve_display_rows();
  el_wset(editor, EL_GETCFN, EL_BUILTIN_GETCFN);
  const int result = el_wgetc(editor, character);
  el_wset(editor, EL_GETCFN, read_character);
  // Ctrl-R starts libedit's search, which the escape character of a mark would end.
  if (result == 1 && *character == L'\x12') std::cout << kDisablePasteMarks << std::flush;
  return result;
}

/// libedit accesses rows beyond its display buffer if the text is taller than that.
void LineEditor::reserve_display_rows() {
  constexpr size_t kMaxCharacterWidth = 10;
  const std::span text(el_wline(editor_)->buffer, el_wline(editor_)->lastchar);
  const size_t row_count =
      std::ranges::count(text, L'\n') + text.size() * kMaxCharacterWidth / column_count_ + 2;
  if (row_count < display_row_count_) return;
  display_row_count_ = std::max(2 * row_count, kMinDisplayRowCount);
  el_set(editor_, EL_SETTC, "li", std::to_string(display_row_count_).c_str(), nullptr);
}

std::optional<std::string> LineEditor::read_input() {
  move_to_fresh_line();
  el_resize(editor_);
  column_count_ = get_terminal_width();
  display_row_count_ = 0;  // el_gets resizes the display buffer to the terminal.
  const InterruptHandler interrupt_handler;
  std::cout << kEnablePasteMarks << std::flush;
  int count = 0;
  const char* text = el_gets(editor_, &count);
  std::cout << kDisablePasteMarks << std::flush;
  if (!text) {
    std::cout << '\n' << std::flush;
    return interrupt_handler.take_interrupt() ? std::optional<std::string>("") : std::nullopt;
  }
  std::string input = text;
  const std::string entry = input.substr(0, input.find_last_not_of(" \n") + 1);
  if (HistEvent event; !entry.empty()) {
    ::history(history_, &event, H_ENTER, entry.c_str());
    ::history(history_, &event, H_SAVE, history_path_.c_str());
  }
  return input;
}

unsigned char LineEditor::accept_or_continue_input() {
  const std::u32string text = get_whole_text(editor_);
  if (find_unterminated_datum(encode_utf8(text))) {
    const size_t width = is_pasting() ? 0 : compute_indentation(get_text_before_cursor(editor_));
    el_insertstr(editor_, ('\n' + std::string(width, ' ')).c_str());
    return CC_REFRESH;
  }
  // Only libedit's own command can move below a multi-line form, so an unused key invokes it.
  el_wset(editor_, EL_BIND, L"^]", L"ed-newline", nullptr);
  el_wpush(editor_, L"\x1D");
  return CC_NORM;
}

/// A line end at the end of the paste acts as Enter.
unsigned char LineEditor::insert_paste() {
  std::wstring text;
  for (wchar_t character = 0, previous = 0; !text.ends_with(kPasteEnd); previous = character) {
    if (el_wgetc(editor_, &character) != 1) return CC_EOF;
    if (character != L'\n' || previous != L'\r') text += character == L'\r' ? L'\n' : character;
  }
  text.resize(text.size() - kPasteEnd.size());
  if (text.ends_with(L'\n')) {
    text.pop_back();
    el_wpush(editor_, L"\n");
  }
  el_winsertstr(editor_, text.c_str());
  reserve_display_rows();
  return CC_REFRESH;
}

unsigned char LineEditor::complete_name() {
  const std::u32string text = get_text_before_cursor(editor_);
  const std::string prefix = encode_utf8(text.substr(text.find_last_of(U" \n()[]'`,\"") + 1));
  if (prefix.empty() || is_pasting()) {
    el_insertstr(editor_, is_pasting() ? "\t" : "  ");
    return CC_REFRESH;
  }
  std::vector<std::string> names = list_names_();
  std::erase_if(names, [&](const std::string& name) { return !name.starts_with(prefix); });
  if (names.empty()) {
    el_insertstr(editor_, "\t");  // It may end a part of a paste that has no marks.
    return CC_REFRESH;
  }
  std::ranges::sort(names);
  names.erase(std::unique(names.begin(), names.end()), names.end());
  const std::u32string first = decode_utf8(names.front());
  const std::u32string last = decode_utf8(names.back());
  const std::u32string_view common(first.begin(), std::ranges::mismatch(first, last).in1);
  const std::string extension = encode_utf8(common).substr(prefix.size());
  if (!extension.empty() || names.size() == 1) {
    el_insertstr(editor_, extension.c_str());
    return CC_REFRESH;
  }
  print_in_columns(names);
  return CC_REDISPLAY;
}

unsigned char LineEditor::move_to_line_start() {
  const std::u32string text = get_text_before_cursor(editor_);
  return move_cursor(editor_, find_line_start(text, text.size()));
}

unsigned char LineEditor::move_to_line_end() {
  const std::u32string text = get_whole_text(editor_) + U'\n';
  return move_cursor(editor_, text.find('\n', get_text_before_cursor(editor_).size()));
}

/// Moves to the adjacent line of the form, or through the history if there is none.
template <int kDirection>
unsigned char LineEditor::move_vertically() {
  const std::u32string text = get_whole_text(editor_) + U'\n';
  const size_t cursor = get_text_before_cursor(editor_).size();
  const size_t line_start = find_line_start(text, cursor);
  const size_t next_line_start = text.find('\n', cursor) + 1;
  if (kDirection < 0 ? line_start == 0 : next_line_start == text.size()) {
    el_wpush(editor_, kDirection < 0 ? L"\x10" : L"\x0E");  // Ctrl-P or Ctrl-N.
    return CC_NORM;
  }
  const size_t start = kDirection < 0 ? find_line_start(text, line_start - 1) : next_line_start;
  return move_cursor(editor_, std::min(start + cursor - line_start, text.find('\n', start)));
}

}  // namespace alate
