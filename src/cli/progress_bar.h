#pragma once

namespace alate {

/// Returns whether `descriptor` is a terminal that understands cursor movement.
bool is_capable_terminal(int descriptor);

/// Call it once typed input has moved the cursor to a new line.
void clear_unfinished_lines();

/// Shows the progress of this client's slow `parallel-map` and `dataset-map` calls on stderr, if
/// that is a capable terminal whose current line is empty. The destructor erases it. No method
/// waits for a reader.
class ProgressBar {
 public:
  ProgressBar() = default;
  ProgressBar(const ProgressBar&) = delete;
  ProgressBar& operator=(const ProgressBar&) = delete;
  ~ProgressBar() { erase_bar(); }

  void update_bar();

 private:
  void erase_bar();

  bool is_visible_ = false;
};

}  // namespace alate
