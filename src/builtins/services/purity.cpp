// What a service's handler and sum procedure may call: the built-in procedures that are declared as
// computations, and those that are listed here. Any other raises, so a new one is refused by
// default.

#include <mutex>

#include "base/check.h"
#include "builtins/services/service_support.h"

namespace alate {
namespace {

/// Such a process has no port but those that it opens on strings and bytevectors, because it
/// captures none and get_current_port() refuses the console.
constexpr std::string_view kPureTopics[] = {"Input", "Output"};

constexpr std::string_view kPureNames[] = {
    // Datasets.
    "dataset-ref", "%list-dataset-names", "%raise-dataset-error",
    // Errors.
    "%track-handler-call!", "error-task-index",
    // Constants and predicates.
    "pid?", "ref?", "task?", "jiffies-per-second",
    // Conversions.
    "serialize",
    // Ports in memory.
    "port?", "input-port?", "output-port?", "binary-port?", "textual-port?", "input-port-open?",
    "output-port-open?", "current-input-port", "current-output-port", "current-error-port",
    "close-port", "close-input-port", "close-output-port", "open-input-string",
    "open-input-bytevector", "open-output-string", "open-output-bytevector", "get-output-string",
    "get-output-bytevector",
    // The runtime's own steps.
    "%take-service-request", "%complete-service-request!", "%end-process"};

void mark_pure_builtins() {
  for (const BuiltinTopic* topic : get_builtin_topics()) {
    if (std::ranges::count(kPureTopics, topic->title) == 0) continue;
    for (const Builtin& builtin : topic->builtins) builtin.entry.traits->is_pure = true;
  }
  for (const std::string_view name : kPureNames) {
    const Builtin* builtin = find_builtin(name);
    ALATE_CHECK(builtin != nullptr);
    builtin->entry.traits->is_pure = true;
  }
}

}  // namespace

void require_purity(CallContext& call) {
  static std::once_flag flag;
  std::call_once(flag, mark_pure_builtins);
  call.requires_purity = get_process(call).flags.requires_purity = true;
  set_migration_deferred(true);  // The flag would not move with it.
}

}  // namespace alate
