#include "builtins/language/evaluation_channel.h"

#include <fmt/format.h>

#include "base/standard_streams.h"
#include "builtins/language/top_level.h"
#include "builtins/services/program_end.h"
#include "compiler/expander/name_suggestions.h"
#include "data/lists.h"
#include "data/python/exchange.h"
#include "heap/condition.h"
#include "node/components/signal_conversion.h"
#include "node/node.h"
#include "node/race_checks/cell_access_log.h"
#include "objects/standard_ports.h"
#include "process/scheduler.h"
#include "value/identity.h"
#include "value/symbol.h"
#include "vm/association.h"
#include "vm/invoke_builtin.h"

namespace alate {
namespace {

using Status = EvaluationResult::Status;

std::atomic<EvaluationChannel*> installed_channel = nullptr;

/// Returns nullptr in any other process, which gets here by calling a top-level continuation.
EvaluationChannel* get_main_channel() {
  EvaluationChannel* channel = installed_channel;
  return channel && channel->is_main_process(get_current_pid()) ? channel : nullptr;
}

/// Returns nullptr in a process that runs on behalf of another node.
EvaluationChannel* get_owner_channel() {
  const bool is_own_process = get_current_owner().get_id().client == get_local_node_id();
  return is_own_process ? installed_channel.load() : get_main_channel();
}

std::shared_ptr<const EvaluationRequest> get_main_request() {
  EvaluationChannel* channel = get_main_channel();
  return channel ? channel->get_request() : nullptr;
}

void enter_owner_scope(uint64_t scope) {
  OwnerId owner = get_current_owner().get_id();
  if (std::exchange(owner.scope, scope) != scope)
    set_current_owner(get_scheduler().intern_owner(owner));
}

/// The last step of a program that ends before its node: one that calls `exit`, or that of a
/// server. Flushes its sends to services, whose errors make a client exit with 1 and a server's
/// `result` a failure. Returns false while the built-in procedure must suspend.
bool finish_program(CallContext& call, EvaluationResult& result) {
  const std::optional<std::vector<std::string>> messages = flush_program_sends(call);
  if (!messages) return false;
  for (const std::string& message : *messages) {
    if (get_node().get_options().is_client) {
      report_lost_output(message);
    } else if (result.status == Status::kFailed) {
      result.notes.push_back(message);
    } else {
      result = {.status = Status::kFailed, .message = message};
    }
  }
  return true;
}

Value finish_evaluation(CallContext& call, EvaluationResult result) {
  if (EvaluationChannel* channel = get_main_channel()) {
    if (!get_node().get_options().is_client && !finish_program(call, result)) return call.suspend();
    // The interrupt's kill must find this process in the scope, or it would end a later evaluation.
    if (!channel->disable_interrupts() && get_current_owner().get_id().scope != 0)
      return call.suspend();
    enter_owner_scope(0);
    channel->deliver_result(std::move(result));
  }
  return kUnspecified;
}

/// Returns the name of the request's PresentationStyle.
Value await_evaluation(CallContext& call) {
  if (get_current_owner().get_id().is_task()) {
    return call.fail(make_condition(
        call.get_heap(),
        SchemeError("a task called a continuation of the client, which ran only a copy of the "
                    "client's code; return a value from the task, or use raise")));
  }
  if (!get_main_channel()) return call.finish(kUnspecified);
  if (get_current_owner().is_killed()) {  // With its whole client, so no evaluation can succeed.
    get_main_channel()->deliver_result({.status = Status::kExited, .exit_code = 1});
    return call.finish(kUnspecified);
  }
  const auto request = get_main_request();
  if (!request) return call.suspend();
  enter_owner_scope(request->scope);
  constexpr std::string_view kStyleNames[] = {"plain", "terminal", "notebook", "python"};
  return intern_symbol(kStyleNames[static_cast<size_t>(request->style)]);
}

Value compile_evaluation(CallContext& call) {
  const auto request = get_main_request();
  if (!request) return call.finish(kUnspecified);
  finish_closure_replacement(call);
  const ProcessTopLevel top_level(call);
  TopLevelScope& scope = top_level.get_namespace().get_main_scope();
  if (request->is_program && !request->forms.empty() && request->forms[0]->has_head("import")) {
    scope.hide_builtins();
  }
  CellAccessLog::set_pins(call, kNull);  // An interrupted call has not removed its own.
  top_level.get_namespace().undo_failed_imports(top_level.get_bindings());
  const size_t name_count = scope.get_binding_count();
  if (request->is_program) top_level.get_namespace().mark_program_complete();
  const std::string& call_key = request->python.call_key;
  const Value program = call_key.empty()
                            ? top_level.compile_forms(*request->arena, request->forms)
                            : top_level.compile_call(*request->arena, request->forms,
                                                     call.get_heap().make_string(call_key));
  if (scope.get_binding_count() != name_count) {
    get_main_channel()->set_defined_names(scope.list_bound_names());
  }
  return top_level.retain_program(ProgramOrigin::kEvaluation, program);
}

/// `table` is the row count followed by lists of strings.
void add_table(EvaluationResult& result, PairRef table) {
  result.table_row_count = convert_argument<size_t>(table.get_car());
  for (const Value row : ListElements(table.get_cdr())) {
    std::vector<std::string>& cells = result.table_rows.emplace_back();
    for (const Value cell : ListElements(row)) cells.push_back(convert_argument<std::string>(cell));
  }
}

/// `rendering` is the text of an SVG image, or the argument of add_table.
Value report_results(CallContext& call, Value results, std::optional<Value> rendering) {
  const auto request = get_main_request();
  EvaluationResult result{Status::kReturned};
  if (rendering && rendering->is_pair()) {
    add_table(result, PairRef(*rendering));
  } else if (rendering) {
    result.svg = convert_argument<std::string>(*rendering);
  }
  if (request && request->print_options) {
    for (const Value value : spread_values(results)) {
      if (value == kUnspecified) continue;
      result.written_values.push_back(format_value(value, *request->print_options));
    }
  }
  return finish_evaluation(call, std::move(result));
}

/// `table` is any table.
PythonContext make_python_context(CallContext& call, RecordRef table) {
  static const Value key = intern_permanent_symbol("%python-handles");
  const Value handles = call.ensure_process_local(
      key, [&] { return HashTableRef::create(call.get_heap(), KeyEquivalence::kEqv); });
  return {call.get_heap(), table.load_slot(0), HashTableRef(handles)};
}

Value read_python_arguments(CallContext& call, RecordRef table) {
  const auto request = get_main_request();
  if (!request) return call.finish(kUnspecified);
  return read_python_values(make_python_context(call, table), request->python.arguments);
}

Value report_python_result(CallContext& call, Value results, RecordRef table) {
  static uint64_t next_handle = 0;  // Only the main process gets to it.
  EvaluationResult result{Status::kReturned};
  if (const auto request = get_main_request()) {
    const PythonContext context = make_python_context(call, table);
    for (const uint64_t number : request->python.released_handles)
      context.handles.delete_key(context.heap, convert_result(context.heap, number));
    result.python_value_size =
        write_python_value(context, results, request->python.buffer, next_handle);
  }
  return finish_evaluation(call, std::move(result));
}

std::vector<std::string> make_error_notes(CallContext& call, ConditionRef error) {
  std::vector<std::string> notes;
  const Value irritants = error.load_slot(ConditionRef::kIrritants);
  if (irritants.is_pair() && is_symbol(get_car(irritants)) &&
      format_raised_object(error).starts_with("unbound variable ")) {
    TopLevelScope& scope = ProcessTopLevel(call).get_namespace().get_main_scope();
    if (auto hint = suggest_for_unbound_name(get_symbol_name(get_car(irritants)), scope))
      notes.push_back(*hint);
  }
  const Value node = error.load_slot(ConditionRef::kNode);
  if (node != get_local_node_name() && !error.has_kind(ErrorKind::kNodeDown)) {
    notes.push_back("raised on node " + format_value(node));
  }
  if (const Value index = error.load_slot(ConditionRef::kTaskIndex); !index.is_false()) {
    notes.push_back("in the task for the element at index " + format_value(index));
  }
  return notes;
}

/// `backtrace` is #f if `raised` is the reason that the main process was to exit with.
Value report_error(CallContext& call, Value raised, Value backtrace) {
  if (backtrace.is_false() && raised == intern_symbol("normal"))
    return report_results(call, kUnspecified, std::nullopt);
  EvaluationResult result{.status = Status::kFailed, .message = format_raised_object(raised)};
  if (ConditionRef::matches(raised)) {
    result.notes = make_error_notes(call, ConditionRef(raised));
    if (const Value node = load_slot(raised, ConditionRef::kNode); is_symbol(node))
      result.node = get_symbol_name(node);
    if (backtrace.is_false()) result.notes.emplace_back("in a linked process");
    result.backtrace = list_backtrace_frames(load_slot(raised, ConditionRef::kBacktrace));
  } else {
    result.message.insert(0, backtrace.is_false() ? "the evaluation ended with the exit reason "
                                                  : "uncaught exception: ");
  }
  // An error from another process, or one that was raised again, also shows where this one was.
  const std::vector<BacktraceFrame> frames = list_backtrace_frames(backtrace);
  if (!frames.empty() && std::ranges::count(result.backtrace, frames[0]) == 0) {
    result.backtrace.insert(result.backtrace.end(), frames.begin(), frames.end());
  }
  return finish_evaluation(call, std::move(result));
}

Value exit_program(CallContext& call, std::optional<Value> status) {
  const Value code = status.value_or(kTrue);
  const bool is_success = code == kTrue || code == Value::from_fixnum(0);
  const int low_byte = code.is_fixnum() ? static_cast<int>(code.get_fixnum() & 0xFF) : 0;
  const int exit_code = is_success ? 0 : std::max(low_byte, 1);
  EvaluationChannel* channel = get_owner_channel();
  if (channel != nullptr && !get_current_owner().get_id().is_task() &&
      (is_success || get_node().get_options().is_client)) {
    EvaluationResult result{.status = Status::kExited, .exit_code = exit_code};
    if (!finish_program(call, result)) return call.suspend();
    channel->deliver_result(std::move(result));
  } else if (exit_code != 0) {
    return call.fail(make_condition(call.get_heap(),
                                    SchemeError("the process exited with the status", {code}),
                                    call.capture_backtrace()));
  }
  return call.finish(kUnspecified);
}

Value get_command_line(CallContext& call) {
  const Value job_binding = find_association(call.get_dynamic(DynamicRegister::kParameters),
                                             intern_symbol("%command-line"));
  if (job_binding.is_pair()) return get_cdr(job_binding);
  Heap& heap = call.get_heap();
  const EvaluationChannel* channel = get_owner_channel();
  if (!channel) {
    const NodeId client = get_current_owner().get_id().client;
    if (client != kNoNode && client != get_local_node_id())
      return get_standard_port(StandardStream::kOutput, client).get_value();
    return heap.make_list({heap.make_string("alate")});
  }
  ListBuilder list(heap);
  for (const std::string& argument : channel->get_command_line())
    list.append_element(heap.make_string(argument));
  return list.finish_list();
}

constexpr Builtin kProgramBuiltins[] = {
    {"(%get-command-line)", "Returns a list of strings, or a port of the client that has it.",
     invoke_builtin<get_command_line>},
    {"(emergency-exit [status])", "As `exit`, but calls no `after` thunk of `dynamic-wind`.",
     invoke_builtin<exit_program>},
    {"(%await-evaluation)", "", invoke_builtin<await_evaluation>},
    {"(%compile-evaluation)", "", invoke_builtin<compile_evaluation>},
    {"(%report-evaluation-results values [rendering])", "", invoke_builtin<report_results>},
    {"(%read-python-arguments table)", "", invoke_builtin<read_python_arguments>},
    {"(%report-python-result values table)", "", invoke_builtin<report_python_result>},
    {"(%report-evaluation-error object backtrace)", "", invoke_builtin<report_error>},
};

const BuiltinTopic kTopic("System", kProgramBuiltins);

}  // namespace

void EvaluationChannel::install(EvaluationChannel* channel) { installed_channel = channel; }

}  // namespace alate
