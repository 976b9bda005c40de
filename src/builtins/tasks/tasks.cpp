// The primitives under lib/tasks.scm that submit tasks and take their results.
#include <memory>
#include <vector>

#include "base/utf8_prefix.h"
#include "builtins/data/random.h"
#include "builtins/sharing/view_transfer.h"
#include "builtins/tasks/task_support.h"
#include "bytecode/closure.h"
#include "codec/segments/large_graph.h"
#include "codec/sums/partial_sum.h"
#include "codec/wire/deferred_message.h"
#include "codec/wire/node_blob.h"
#include "codec/wire/wire.h"
#include "data/lists.h"
#include "heap/condition.h"
#include "node/components/scope_component.h"
#include "node/profiling/sampler.h"
#include "node/proxy/home_call.h"
#include "node/proxy/operations.h"
#include "node/race_checks/cell_access_log.h"
#include "node/storage/storage_component.h"
#include "node/task_indexes.h"
#include "objects/bound_object.h"
#include "process/accounting/memory_quota.h"
#include "process/accounting/memory_review.h"
#include "process/file_flush.h"
#include "process/migration.h"
#include "process/symbols.h"
#include "process/workers/task_batching.h"
#include "value/identity.h"

namespace alate {
namespace {

/// Roughly what the dispatcher and the executor keep for one group.
constexpr size_t kTaskOverheadBytes = 2048;

struct AwaitedGroup : TaskGroup {
  /// Charges the caller for a result that has arrived.
  void charge_result(const Task& task) {
    // The dispatcher merges the parts of a sum, so they do not accumulate.
    *held_bytes += (is_sum ? 0 : task.result.bytes.size()) - task.argument.bytes.size();
    uncharged_bytes += task.result.bytes.size();
    for (const BlobPtr& blob : task.result.dependencies.blobs) {
      if (NodeBlob::from_pointer(blob).get_owner().replace_payer(kNoPayer, share->get_payer())) {
        uncharged_bytes += blob->get_memory_size();
      }
    }
    if (tasks.size() == 1 || uncharged_bytes > kMaxUnchargedSharedBytes) {
      charge_shared_allocation(get_runtime(), *share, caller, std::exchange(uncharged_bytes, 0));
    }
  }

  /// Moves the trailers of the results to `reads`, once the group is done.
  void extract_reads() {
    if (std::exchange(has_reads, true)) return;
    for (Task& task : tasks) {
      Bytes& bytes = task.result.bytes;
      if (!bytes.empty()) bytes.resize(parse_read_trailer(bytes, reads).size());
    }
  }

  /// A pin would keep a cycle through the handle of a finished `async` alive for ever.
  void unpin_result() {
    if (tasks[0].result.dependencies.is_empty()) return;
    result_message = defer_payload(std::exchange(tasks[0].result, {}));
    has_result_message = true;
  }

  Value decode_result(Heap& heap, size_t index) const {
    return has_result_message ? unpack_message(heap, *result_message)
                              : decode_value(heap, tasks[index].result);
  }

  /// For an `async`. A process that has started further tasks probably collects all results before
  /// it uses any, and each collection would copy them.
  Value decode_awaited_result(Heap& heap, const Process& process) const {
    constexpr size_t kMaxExpectedLiveSize = 16 << 20;
    if (has_result_message || process.get_pid() != caller || process.child_count <= child_count)
      return decode_result(heap, 0);
    size_t live_size =
        std::min<size_t>(2 * tasks[0].result.bytes.size() * (process.child_count - child_count),
                         kMaxExpectedLiveSize);
    return decode_surviving_value(heap, tasks[0].result, live_size);
  }

  uint64_t child_count = 0;                ///< Of the caller, including this group.
  std::atomic<bool> has_finished = false;  ///< `is_done`, for readers without the NodeLock.
  TaskReads reads;
  bool has_reads = false;
  MessagePtr result_message;  ///< Only the handle traces it.
  std::atomic<bool> has_result_message = false;
  MemorySharePtr share = get_current_owner().get_account().get_share().shared_from_this();
  Value caller = get_current_pid();
  /// The size of the group without its blobs. The node collector may read it after the group is
  /// gone.
  std::shared_ptr<std::atomic<size_t>> held_bytes = std::make_shared<std::atomic<size_t>>();
  size_t uncharged_bytes = 0;
  size_t decoded_bytes = 0;
  std::vector<RequestToken> waiters;   // Guarded by the NodeLock once submitted.
  std::optional<MemoryCharge> charge;  // For an `async` that has not finished.
};

bool is_task(Value value) { return has_type(value, ObjectType::kTask); }
bool is_task_proxy(Value value) {
  return is_task(value) && BoundObject::from_value(value).is_proxy();
}

/// A group at its home, which is the node that submits it.
class TaskHandle final : public BoundObject {
 public:
  static constexpr std::string_view kTypeName = "a task";
  static bool matches(Value value) { return is_task(value) && !is_task_proxy(value); }

  explicit TaskHandle(std::shared_ptr<AwaitedGroup> tasks)
      : BoundObject(ObjectType::kTask, 0, {}),
        group(std::move(tasks)),
        held_bytes_(group->held_bytes) {}

  size_t get_memory_size() const override { return BoundObject::get_memory_size() + *held_bytes_; }
  void trace() const override {
    if (is_async && group->has_result_message) group->result_message->trace();
  }
  void release_group() {
    group.reset();
    *held_bytes_ = 0;
  }

  std::shared_ptr<AwaitedGroup> group;
  std::atomic<bool> is_async = false;  ///< If so, `group` is never released.

 private:
  const std::shared_ptr<std::atomic<size_t>> held_bytes_;
};

Value wait_for_task_room(CallContext& call) {
  TaskPacer& pacer = get_task_component().get_pacer();
  // A loop of `async` would otherwise wait at each call for the thread that receives its results.
  if (!has_started_request() && !pacer.may_be_congested()) return kUnspecified;
  const TaskLevel level = get_task_level(get_current_owner().get_id());
  if (const NodeLock lock;
      !has_started_request() && (is_in_critical_section() || !pacer.is_congested(level))) {
    return kUnspecified;
  }
  const auto result = await_result<bool>(
      [&](auto on_done) { pacer.call_when_uncongested(level, [on_done] { on_done(true); }); },
      {.is_restartable = true});
  return result ? kUnspecified : call.suspend();
}

/// See TaskGroup::code_key.
uint64_t compute_code_key(Value procedure) {
  if (!procedure.is_closure()) return 0;
  const auto& instructions = ClosureRef(procedure).get_code().get_definition().instructions;
  if (instructions.empty()) return 0;
  return std::hash<ByteView>()(view_as_bytes(instructions.data(), instructions.size()));
}

/// See TaskGroup::procedure_name. A result of `idempotent` has the name of its argument.
std::string format_procedure_name(Value procedure, bool is_idempotent) {
  constexpr size_t kMaxNameSize = 200;
  if (is_idempotent) procedure = ClosureRef(procedure).get_free_variable(0);
  if (!procedure.is_closure()) return "a procedure";
  std::string name = format_code_location(ClosureRef(procedure).get_code(), 0);
  name.resize(get_utf8_prefix(name, kMaxNameSize).size());
  return name;
}

Value create_group(CallContext& call, Value procedure, Value node, bool is_idempotent) {
  const auto group = std::make_shared<AwaitedGroup>();
  if (!node.is_false()) group->pinned_node = resolve_node_name(convert_argument<NodeNameRef>(node));
  group->procedure =
      encode_task_procedure(call, procedure, call.get_dynamic(DynamicRegister::kParameters));
  count_external_allocation(kTaskOverheadBytes + group->procedure.bytes.size());
  group->lineage = take_child_lineage();
  group->child_count = get_process(call).child_count;
  group->is_idempotent = is_idempotent;
  group->procedure_name = format_procedure_name(procedure, is_idempotent);
  // All results of `idempotent` have the same code.
  if (!is_idempotent) group->code_key = compute_code_key(procedure);
  *group->held_bytes = kTaskOverheadBytes / 2 + group->procedure.bytes.size();
  group->on_result = [&target = *group](const Task& task) { target.charge_result(task); };
  group->on_done = [&done = *group] {
    done.on_result = nullptr;
    done.share.reset();
    // Only the node collector frees the result of an `async`.
    if (done.tasks.size() == 1)
      count_external_allocation(sizeof(done) + done.tasks[0].result.bytes.size());
    if (done.charge) {
      done.extract_reads();
      done.unpin_result();
    }
    done.charge.reset();
    done.has_finished = true;
    for (const RequestToken& waiter : std::exchange(done.waiters, {})) waiter.complete();
  };
  set_migration_deferred(true);
  return adopt_object(*new TaskHandle(group));
}

void share_arguments(Heap& heap, Value elements) {
  move_common_parts(heap, get_list_elements(elements));
}

/// The task of a seeded process gets #(seed arguments) in place of the list. Either may be the
/// cdr of #((views . arguments)); see export_cell_views.
void add_task(CallContext& call, TaskHandle& handle, Value arguments,
              std::optional<Value> dataset_name) {
  Heap& heap = call.get_heap();
  if (const Value seed = peek_child_seed(call); !seed.is_false())
    arguments = heap.make_object(ObjectType::kVector, {seed, arguments});
  try {
    if (const Value views = export_cell_views(call, arguments); !views.is_null())
      arguments = heap.make_vector(1, heap.make_pair(views, arguments));
    handle.group->add_task(arguments.is_null() ? Payload() : encode_value(heap, arguments),
                           dataset_name ? format_datum_name(*dataset_name) : "");
  } catch (const SchemeError&) {
    set_migration_deferred(false);
    throw;
  }
  advance_child_seed(call);
  const size_t byte_count = sizeof(Task) + handle.group->tasks.back().argument.bytes.size();
  *handle.group->held_bytes += byte_count;
  uncharged_shared_bytes += byte_count;
}

void submit_group(TaskHandle& handle) {
  flush_recent_writes();
  post_to_node([group = handle.group, caller = get_current_owner().shared_from_this()] {
    get_task_component().submit_group(group, caller);
  });
}

Value start_group(CallContext& call, TaskHandle& handle) {
  if (wait_for_heap_collection(get_worker(call))) return call.yield_and_retry();
  set_migration_deferred(false);  // In case the check raises.
  if (!check_memory_quota(get_worker(call))) {
    set_migration_deferred(true);
    return call.collect_and_retry(CollectionKind::kMajor);
  }
  handle.group->charge.emplace(get_process(call).get_account(),
                               kTaskOverheadBytes + handle.group->procedure.bytes.size());
  handle.is_async = handle.group->has_handle = true;
  call.get_heap().charge_fuel(kFuelPerTask);
  TaskBatching::get_current().record_task();
  submit_group(handle);
  return kUnspecified;
}

void cancel_group(const std::shared_ptr<AwaitedGroup>& group) {
  if (group->has_finished) return;
  const NodeLock lock;
  get_task_component().get_dispatcher().cancel_group(group);
}

/// Returns `marker`, unless this node is a later incarnation of the home of `task`.
Value report_proxy(Value task, Value marker) {
  const std::string home(get_node().get_node_name(BoundObject::from_value(task).get_id().node));
  if (home == get_symbol_name(get_local_node_name()))
    throw_node_down_error(home, ErrorOutcome::kUnknown);
  return marker;
}

Value cancel_task(CallContext& call, Value task, Value proxy_marker) {
  if (is_task(task) && !may_change(BoundObject::from_value(task))) return call.suspend();
  if (is_task_proxy(task)) return report_proxy(task, proxy_marker);
  const TaskGroupPtr group = convert_argument<TaskHandle&>(task).group;
  const NodeLock lock;
  get_task_component().get_dispatcher().cancel_async(group);
  return kUnspecified;
}

void add_waiter(AwaitedGroup& group, RequestToken token) {
  if (group.has_finished) {
    token.complete();
    return;
  }
  const NodeLock lock;
  std::erase_if(group.waiters, std::not_fn(&RequestToken::is_pending));
  if (group.is_done) {
    token.complete();
  } else {
    group.waiters.push_back(token);
  }
}

struct TaskError {
  Value raised;
  Value index = kFalse;  ///< Its `error-task-index` inside the task.
};

/// What the failed task of `group` raised, or an error object for its failure.
TaskError get_task_error(CallContext& call, const AwaitedGroup& group) {
  Heap& heap = call.get_heap();
  TaskError error;
  if (group.failure) {
    error.raised =
        make_condition(heap, make_failure_error(*group.failure), call.capture_backtrace());
  } else {
    const auto pair = convert_argument<PairRef>(group.decode_result(heap, *group.failed_index));
    error = {pair.get_car(), pair.get_cdr()};
  }
  if (group.may_have_caused_effects) error.raised = make_outcome_unknown(heap, error.raised);
  return error;
}

bool is_cancelled(const Owner& owner) {
  if (owner.is_killed() || get_runtime().owners.is_fenced(owner.get_id())) return true;
  if (!find_parent_attempt(owner.get_id())) return false;
  const NodeLock lock;
  return get_scope_component().is_cancelled(owner.get_id());
}

/// A cancellation kills one process at a time, and one that it covers must not see the kill of its
/// tasks.
bool kill_if_cancelled(Process& process) {
  if (!is_cancelled(*process.owner)) return false;
  const std::lock_guard guard(process.lock);
  if (process.can_recover()) return false;
  get_runtime().request_kill(process);
  return true;
}

Value raise_for_task(CallContext& call, Value raised, Value index) {
  record_task_index(call, raised, index);
  return call.raise(raised);
}

Value call_at_object_home(CallContext& call, Value object, ProcedureRef thunk,
                          std::optional<Value> deadline) {
  if (!BoundObject::matches(object)) throw_type_error("a node-bound object", object);
  Value start = thunk;
  // A migration repeats the request.
  if (deadline && deadline->is_fixnum()) {
    const Instant now = Clock::now() + get_process(call).get_clock_offset();
    const std::chrono::duration<double> timeout =
        std::max(Instant(Duration(deadline->get_fixnum())), now) - now;
    Heap& heap = call.get_heap();
    start = heap.make_list({thunk, kNull, heap.make_float(timeout.count())});
  }
  return call_at_home(call, BoundObject::from_value(object), start);
}

Value await_task(CallContext& call, Value task, Value timeout, Value remaining_timeout,
                 Value proxy_marker) {
  if (is_task_proxy(task)) return report_proxy(task, proxy_marker);
  RequestOptions options;
  if (!timeout.is_false()) options.timeout = convert_seconds(remaining_timeout);
  AwaitedGroup& group = *convert_argument<TaskHandle&>(task).group;
  const auto answer = await_request(
      [&](RequestToken token) {
        get_process(call).request->awaits_tasks = true;
        add_waiter(group, token);
      },
      options);
  if (!answer) return call.suspend();
  if (answer->has_timed_out) {
    throw SchemeError(ErrorKind::kTimeout, "the task is still running after the timeout",
                      {timeout});
  }
  CellAccessLog::import_reads(call, group.reads);
  if (!group.failed_index) return group.decode_awaited_result(call.get_heap(), get_process(call));
  if (kill_if_cancelled(get_process(call))) return call.suspend();
  const auto [raised, index] = get_task_error(call, group);
  return raise_for_task(call, raised, index);
}

Value get_task_index(CallContext& call, Value raised) { return find_task_index(call, raised); }

Value run_group(CallContext& call, TaskHandle& handle, bool is_sum) {
  if (is_in_critical_section()) set_migration_deferred(false);  // The request raises.
  const auto answer = await_request([&](RequestToken token) {
    // The tasks of a map end with their caller.
    set_request_state({nullptr, [group = handle.group](void*) { cancel_group(group); }});
    get_process(call).request->awaits_tasks = true;
    handle.group->is_sum = is_sum;
    handle.group->ends_with_caller = true;
    handle.group->waiters.push_back(token);
    submit_group(handle);
  });
  if (!answer) return call.suspend();
  handle.group->extract_reads();
  CellAccessLog::import_reads(call, handle.group->reads);
  const std::optional<size_t> failed_index = handle.group->failed_index;
  set_migration_deferred(!failed_index && !handle.group->tasks.empty());
  if (!failed_index) return kUnspecified;
  if (kill_if_cancelled(get_process(call))) return call.suspend();
  const Value raised = get_task_error(call, *handle.group).raised;
  handle.release_group();
  return raise_for_task(call, raised, Value::from_fixnum(*failed_index));
}

// A map frees each result as it goes, because a handle lives until the next node collection.
Value take_last_result(Heap& heap, TaskHandle& handle) {
  std::vector<Task>& tasks = handle.group->tasks;
  set_migration_deferred(false);  // In case decoding raises.
  const Value result =
      decode_surviving_value(heap, tasks.back().result, handle.group->decoded_bytes);
  if (tasks.size() > 1) set_migration_deferred(true);
  *handle.group->held_bytes -= tasks.back().result.bytes.size();
  tasks.pop_back();
  if (tasks.empty()) handle.release_group();
  return result;
}

Value take_sum(Heap& heap, TaskHandle& handle) {
  set_migration_deferred(false);
  std::vector<Task> tasks = std::move(handle.group->tasks);
  handle.release_group();
  std::vector<Payload> parts;
  for (Task& task : tasks) {
    if (!task.result.bytes.empty()) parts.push_back(std::move(task.result));
  }
  return finish_sum(heap, parts);
}

Value export_reads(CallContext& call) {
  Bytes trailer;
  append_read_trailer(trailer, CellAccessLog::export_reads(call));
  return call.get_heap().make_bytevector(trailer);
}

void import_reads(CallContext& call, BytevectorRef trailer) {
  TaskReads reads;
  parse_read_trailer(view_as_bytes(trailer.get_elements().data(), trailer.get_length()), reads);
  CellAccessLog::import_reads(call, reads);
}

bool have_same_code(Value first, Value second) {
  return first.is_closure() && second.is_closure() &&
         &ClosureRef(first).get_code() == &ClosureRef(second).get_code();
}

constexpr Builtin kTaskBuiltins[] = {
    {"(%await task timeout remaining-timeout proxy-marker)",
     "Returns `proxy-marker` away from the task's home.", invoke_builtin<await_task>},
    {"(%task-cancel! task proxy-marker)", "Returns `proxy-marker` away from the task's home.",
     invoke_builtin<cancel_task>},
    {"(error-task-index raised)",
     "Returns the index of the element of `parallel-map` or `dataset-map` that raised the object, "
     "or #f.",
     invoke_builtin<get_task_index>},
    {"(%raise-for-task object index)", "Raises `object` with this `error-task-index`.",
     invoke_builtin<raise_for_task>},
    {"(%track-handler-call! object)",
     "Ends the `error-task-index` of an object that is raised anew.",
     invoke_builtin<track_handler_call>, BuiltinEffect::kObserves},
    {"(%call-at-home object proc [deadline])",
     "Calls `proc` at the home of a node-bound object, with the seconds until any `deadline`.",
     invoke_builtin<call_at_object_home>},
    {"(task? value)", "Returns whether `value` is a result of `async`.", invoke_builtin<is_task>},
    {"(%wait-for-task-room)", "Blocks while many tasks of the caller's level are unplaced.",
     invoke_builtin<wait_for_task_room>},
    {"(%make-task-group proc node idempotent?)", "Returns an empty group. `node` may be #f.",
     invoke_builtin<create_group>},
    {"(%add-task! group arguments [dataset-name])", "Adds a task to a group before it is started.",
     invoke_builtin<add_task>},
    {"(%share-task-arguments! elements)", "Lets what consecutive elements share be encoded once.",
     invoke_builtin<share_arguments>},
    {"(%start-task-group! group)", "Starts the tasks.", invoke_builtin<start_group>},
    {"(%run-task-group! group sum?)",
     "Starts the tasks, waits for them and raises the first error.", invoke_builtin<run_group>},
    {"(%take-last-task-result! group)", "Removes the last task of a group and returns its result.",
     invoke_builtin<take_last_result>},
    {"(%take-task-sum! group)", "Returns the argument for `%complete-sum`.",
     invoke_builtin<take_sum>},
    {"(%export-reads)", "Encodes the process's reads of shared cells.",
     invoke_builtin<export_reads>},
    {"(%import-reads! reads)", "Counts a result of `%export-reads` as reads of this process.",
     invoke_builtin<import_reads>},
    {"(%same-code? first second)", "Returns whether two values are closures of one lambda.",
     invoke_builtin<have_same_code>},
};
const BuiltinTopic kTopic("Tasks", kTaskBuiltins);

}  // namespace
}  // namespace alate
