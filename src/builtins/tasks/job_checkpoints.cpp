// The primitives under `%run-job-map` and `%resume-job`, and the position among a process's
// children that they restore. See node/components/job_process.h.
#include "builtins/data/random.h"
#include "builtins/tasks/task_support.h"
#include "node/components/job_process.h"
#include "objects/console_port.h"
#include "process/workers/worker.h"

namespace alate {
namespace {

/// A position is (child count . child seeds), which determine the random streams of a map's tasks.
Value get_child_position(CallContext& call) {
  return call.get_heap().make_pair(Value::from_fixnum(get_process(call).child_count),
                                   copy_child_seeds(call));
}

void restore_child_position(CallContext& call, PairRef position) {
  get_process(call).child_count = convert_argument<size_t>(position.get_car());
  restore_child_seeds(call, position.get_cdr());
}

void skip_child(CallContext& call, PairRef position) {
  restore_child_position(call, position);
  restore_child_seeds(call, copy_child_seeds(call));  // So that `position` can be used again.
  take_child_lineage();
  advance_child_seed(call);
}

Value get_job_position(CallContext& call) {
  return call.get_process_local(get_job_log_key()).is_false() ? kFalse : get_child_position(call);
}

void begin_job_map(CallContext& call, Value group) {
  call.set_process_local(get_job_map_key(), group);
}

bool end_job_map(CallContext& call, PairRef position) {
  const bool is_resumed = call.get_process_local(get_job_map_key()) == kTrue;
  call.set_process_local(get_job_map_key(), kFalse);
  if (is_resumed) restore_child_position(call, position);
  return is_resumed;
}

Value restore_job_process(CallContext& call, Value empty_group) {
  const Value log_port = call.get_process_local(get_job_log_key());
  if (!has_type(empty_group, ObjectType::kTask) || log_port.is_false())
    throw_type_error("a task group, in the main process of a job", empty_group);
  // No answer arrives: the import of the checkpoint cancels the request.
  await_request([&](RequestToken /*token*/) { resume_job_process(empty_group, log_port); });
  return call.suspend();
}

constexpr Builtin kCheckpointBuiltins[] = {
    {"(%get-child-position)", "Returns what determines the random streams of later children.",
     invoke_builtin<get_child_position>},
    {"(%skip-child! position)", "Counts the children since `position` as exactly one.",
     invoke_builtin<skip_child>},
    {"(%get-job-position)",
     "Returns what `%end-job-map!` needs to start the next map again, or #f unless the caller is "
     "the main process of a job.",
     invoke_builtin<get_job_position>},
    {"(%begin-job-map! group)", "Allows checkpoints while the caller waits for `group`.",
     invoke_builtin<begin_job_map>},
    {"(%end-job-map! position)",
     "Returns whether the caller has been resumed from a checkpoint, and must start its map again.",
     invoke_builtin<end_job_map>},
    {"(%restore-job-process empty-group)",
     "Continues from the running job's checkpoint, with `empty-group` in place of its map.",
     invoke_builtin<restore_job_process>},
};
const BuiltinTopic kTopic("Jobs", kCheckpointBuiltins);

}  // namespace
}  // namespace alate
