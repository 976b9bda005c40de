#pragma once

namespace alate {

/// Returns whether `descriptor` is a terminal that understands cursor movement.
bool is_capable_terminal(int descriptor);

/// Shows the progress of this client's slow `parallel-map` and `dataset-map` calls on stderr, if
/// that is a capable terminal. The destructor erases it. No method waits for a reader.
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
