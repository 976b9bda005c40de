// Clocks and the environment of the OS process.

#include <unistd.h>

#include <ctime>

#include "base/monotonic_wall_clock.h"
#include "compiler/top_level/libraries.h"
#include "data/lists.h"
#include "value/symbol.h"
#include "vm/invoke_builtin.h"

namespace alate {
namespace {

constexpr int64_t kJiffiesPerSecond = 1'000'000;

template <clockid_t kClock>
int64_t read_jiffies() {
  timespec time{};
  clock_gettime(kClock, &time);
  return time.tv_sec * kJiffiesPerSecond + time.tv_nsec / (1'000'000'000 / kJiffiesPerSecond);
}

int64_t get_current_jiffy() {
  static MonotonicWallClock clock;
  const int64_t wall_time = read_jiffies<CLOCK_REALTIME>();
  return clock.update_time(wall_time, read_jiffies<CLOCK_MONOTONIC>());
}
int64_t get_jiffies_per_second() { return kJiffiesPerSecond; }

double get_current_second() {
  return static_cast<double>(read_jiffies<CLOCK_REALTIME>()) / kJiffiesPerSecond;
}

Value get_environment_variable(Heap& heap, const std::string& name) {
  const char* value = std::getenv(name.c_str());
  return value ? heap.make_string(value) : kFalse;
}

Value list_environment_variables(Heap& heap) {
  ListBuilder list(heap);
  for (char** entry = environ; *entry; ++entry) {
    const std::string_view text = *entry;
    const size_t separator = text.find('=');
    list.append_element(heap.make_pair(heap.make_string(text.substr(0, separator)),
                                       heap.make_string(text.substr(separator + 1))));
  }
  return list.finish_list();
}

Value list_features(Heap& heap) {
  ListBuilder list(heap);
  for (const std::string_view feature : get_features()) list.append_element(intern_symbol(feature));
  return list.finish_list();
}

constexpr Builtin kSystemBuiltins[] = {
    {"(current-second)", "Returns the seconds since 1970-01-01 00:00 UTC.",
     invoke_builtin<get_current_second>, BuiltinEffect::kObserves},
    {"(current-jiffy)",
     "Returns a count of microseconds that follows the system clock, but never decreases on one "
     "node.",
     invoke_builtin<get_current_jiffy>, BuiltinEffect::kObserves},
    {"(jiffies-per-second)", "Returns 1000000.", invoke_builtin<get_jiffies_per_second>,
     BuiltinEffect::kObserves},
    {"(get-environment-variable name)",
     "Returns the value of an environment variable of this node, or #f.",
     invoke_builtin<get_environment_variable>},
    {"(get-environment-variables)",
     "Returns this node's environment variables as an association list.",
     invoke_builtin<list_environment_variables>},
    {"(features)", "Returns the feature identifiers that `cond-expand` accepts.",
     invoke_builtin<list_features>},
};

const BuiltinTopic kTopic("System", kSystemBuiltins);

}  // namespace
}  // namespace alate
