#pragma once

#include <functional>
#include <optional>
#include <string>
#include <vector>

struct editline;
struct history;

namespace alate {

inline constexpr std::string_view kPrompt = "> ";

/// Reads Scheme source from the terminal with libedit. Enter continues an unbalanced form, the
/// history holds whole forms, Tab completes names and Ctrl-C discards the input.
class LineEditor {
 public:
  using NameSource = std::function<std::vector<std::string>()>;

  /// The history is kept in $ALATE_HISTORY_FILE, or ~/.alate_history.
  explicit LineEditor(NameSource list_names);
  LineEditor(const LineEditor&) = delete;
  LineEditor& operator=(const LineEditor&) = delete;
  ~LineEditor();

  /// Returns complete forms and a newline, an empty string after a SIGINT that an InterruptHandler
  /// has caught, or nothing at the end of the input.
  std::optional<std::string> read_input();

 private:
  using KeyAction = unsigned char (LineEditor::*)();

  static int read_character(editline* editor, wchar_t* character);
  void reserve_display_rows();
  template <KeyAction kAction>
  void bind_keys(const wchar_t* action_name, std::initializer_list<const wchar_t*> keys);
  unsigned char accept_or_continue_input();
  unsigned char complete_name();
  unsigned char insert_paste();
  unsigned char move_to_line_start();
  unsigned char move_to_line_end();
  template <int kDirection>
  unsigned char move_vertically();

  NameSource list_names_;
  std::string history_path_;
  editline* editor_ = nullptr;
  history* history_;
  size_t column_count_ = 1;
  size_t display_row_count_ = 0;
};

}  // namespace alate
