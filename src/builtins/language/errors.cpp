#include "data/error_report.h"
#include "data/lists.h"
#include "heap/condition.h"
#include "value/symbol.h"
#include "vm/invoke_builtin.h"

namespace alate {
namespace {

Value raise_error(CallContext& call, Value message, RestArguments irritants) {
  Heap& heap = call.get_heap();
  if (StringRef::matches(message)) {
    std::string text = encode_utf8(StringRef(message));
    if (call.attribute_to_library_call(text)) message = heap.make_string(text);
  }
  return call.raise(make_condition(heap, ErrorKind::kGeneral, message, heap.make_list(irritants),
                                   call.capture_backtrace()));
}

Value fail_process(CallContext& call, Value raised) { return call.fail(raised); }

Value capture_backtrace(CallContext& call) { return call.capture_backtrace(); }

bool is_error(Value value) { return ConditionRef::matches(value); }

template <ErrorKind kKind>
bool is_error_of_kind(Value value) {
  return is_error(value) && ConditionRef(value).has_kind(kKind);
}

template <ConditionRef::Slot kSlot>
Value get_error_slot(ConditionRef error) {
  return error.load_slot(kSlot);
}

Value get_backtrace(Heap& heap, ConditionRef error) {
  return make_backtrace_list(heap, error.load_slot(ConditionRef::kBacktrace));
}

constexpr Builtin kErrorBuiltins[] = {
    {"(error message irritant ...)", "Raises a new error object.", invoke_builtin<raise_error>},
    {"(error-object? value)", "Returns whether `value` is an error object.",
     invoke_builtin<is_error>},
    {"(error? value)", "The same as `error-object?`.", invoke_builtin<is_error>},
    {"(error-object-message error)", "Returns the message of `error`.",
     invoke_builtin<get_error_slot<ConditionRef::kMessage>>},
    {"(error-object-irritants error)", "Returns the list of the irritants of `error`.",
     invoke_builtin<get_error_slot<ConditionRef::kIrritants>>},
    {"(error-backtrace error)",
     "Returns the innermost calls that were active when `error` was raised, as a list of "
     "(procedure-name file line).",
     invoke_builtin<get_backtrace>},
    {"(error-node error)", "Returns the node that raised `error`, or the node that is down.",
     invoke_builtin<get_error_slot<ConditionRef::kNode>>},
    {"(error-outcome error)",
     "For a node-down error, returns `not-applied`, or `unknown` if the operation may be applied "
     "once. Otherwise returns #f.",
     invoke_builtin<get_error_slot<ConditionRef::kOutcome>>},
    {"(file-error? value)", "Recognizes a failure to open, read or write a file.",
     invoke_builtin<is_error_of_kind<ErrorKind::kFile>>},
    {"(read-error? value)", "Recognizes the error for a malformed datum.",
     invoke_builtin<is_error_of_kind<ErrorKind::kRead>>},
    {"(node-down-error? value)", "Recognizes the error for an unreachable node.",
     invoke_builtin<is_error_of_kind<ErrorKind::kNodeDown>>},
    {"(no-process-error? value)", "Recognizes the error for a process that has exited.",
     invoke_builtin<is_error_of_kind<ErrorKind::kNoProcess>>},
    {"(timeout-error? value)", "Recognizes the error for an expired timeout.",
     invoke_builtin<is_error_of_kind<ErrorKind::kTimeout>>},
    {"(read-only-error? value)", "Recognizes the error for a write to read-only data.",
     invoke_builtin<is_error_of_kind<ErrorKind::kReadOnly>>},
    {"(limit-error? value)", "Recognizes the error for an exceeded resource limit.",
     invoke_builtin<is_error_of_kind<ErrorKind::kLimit>>},
    {"(dataset-error? value)", "Recognizes the error for an unknown, lost or conflicting dataset.",
     invoke_builtin<is_error_of_kind<ErrorKind::kDataset>>},
    {"(%fail object)", "Ends the process with the uncaught `object`.",
     invoke_builtin<fail_process>},
    {"(%capture-backtrace)", "", invoke_builtin<capture_backtrace>},
};

const BuiltinTopic kTopic("Errors", kErrorBuiltins, BuiltinEffect::kComputes);

}  // namespace
}  // namespace alate
