#include "cli/progress_bar.h"

#include <fmt/format.h>
#include <unistd.h>

#include <atomic>

#include "base/standard_streams.h"
#include "node/components/task_component.h"
#include "objects/console_port.h"
#include "objects/standard_ports.h"
#include "value/identity.h"

namespace alate {
namespace {

constexpr Duration kMinMapDuration = std::chrono::seconds(1);
constexpr size_t kBarWidth = 30;

/// Bars do not accumulate in the output queue while the reader of stdout is behind.
std::atomic<bool> is_bar_queued = false;

TaskCounts count_slow_map_tasks() {
  const NodeLock lock;
  return get_task_component().get_dispatcher().count_map_progress(kMinMapDuration);
}

ConsolePort& get_output_port(StandardStream stream) {
  return static_cast<ConsolePort&>(get_standard_port(stream, get_local_node_id()));
}

/// Whether the cursor's line has output of the program, which a bar would overwrite.
bool has_unfinished_line() {
  return get_output_port(StandardStream::kError).has_unfinished_line() ||
         (get_output_port(StandardStream::kOutput).has_unfinished_line() &&
          isatty(STDOUT_FILENO) != 0);
}

}  // namespace

void clear_unfinished_lines() {
  for (const StandardStream stream : {StandardStream::kOutput, StandardStream::kError})
    get_output_port(stream).take_unfinished_line();
}

bool is_capable_terminal(int descriptor) {
  const char* name = std::getenv("TERM");
  return isatty(descriptor) != 0 && !(name && std::string_view(name) == "dumb");
}

void ProgressBar::update_bar() {
  if (is_bar_queued || !is_capable_terminal(STDERR_FILENO)) return;
  const auto [total, completed] = count_slow_map_tasks();
  if (total == 0 || has_unfinished_line()) return erase_bar();
  // The cursor returns to the first column, so that the program's output overwrites the bar.
  enqueue_output(STDERR_FILENO, fmt::format("\r[{:.<{}}] {}/{} tasks\x1B[K\r",
                                            std::string(completed * kBarWidth / total, '#'),
                                            kBarWidth, completed, total));
  is_visible_ = is_bar_queued = true;
  call_when_output_written([] { is_bar_queued = false; });
}

void ProgressBar::erase_bar() {
  if (std::exchange(is_visible_, false)) enqueue_output(STDERR_FILENO, "\x1B[K");
}

}  // namespace alate
