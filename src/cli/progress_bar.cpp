#include "cli/progress_bar.h"

#include <fmt/format.h>
#include <unistd.h>

#include <iostream>

#include "node/components/task_component.h"

namespace alate {
namespace {

constexpr Duration kMinMapDuration = std::chrono::seconds(1);
constexpr size_t kBarWidth = 30;

TaskCounts count_slow_map_tasks() {
  const NodeLock lock;
  return get_task_component().get_dispatcher().count_map_progress(kMinMapDuration);
}

}  // namespace

bool is_capable_terminal(int descriptor) {
  const char* name = std::getenv("TERM");
  return isatty(descriptor) != 0 && !(name && std::string_view(name) == "dumb");
}

void ProgressBar::update_bar() {
  if (!is_capable_terminal(STDERR_FILENO)) return;
  const auto [total, completed] = count_slow_map_tasks();
  if (total == 0) return erase_bar();
  // The cursor returns to the first column, so that the program's output overwrites the bar.
  std::cerr << fmt::format("\r[{:.<{}}] {}/{} tasks\x1B[K\r",
                           std::string(completed * kBarWidth / total, '#'), kBarWidth, completed,
                           total);
  is_visible_ = true;
}

void ProgressBar::erase_bar() {
  if (std::exchange(is_visible_, false)) std::cerr << "\x1B[K";
}

}  // namespace alate
