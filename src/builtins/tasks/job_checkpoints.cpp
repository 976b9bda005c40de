// The primitives under `%run-job-map` and `%resume-job`. See node/components/job_process.h.
#include "builtins/data/random.h"
#include "builtins/tasks/task_support.h"
#include "node/components/job_process.h"
#include "objects/console_port.h"
#include "process/workers/worker.h"

namespace alate {
namespace {

/// A position is (child count . child seeds), which determine the random streams of a map's tasks.
Value get_job_position(CallContext& call) {
  if (call.get_process_local(get_job_log_key()).is_false()) return kFalse;
  return call.get_heap().make_pair(Value::from_fixnum(get_process(call).child_count),
                                   copy_child_seeds(call));
}

void begin_job_map(CallContext& call, Value group) {
  call.set_process_local(get_job_map_key(), group);
}

bool end_job_map(CallContext& call, PairRef position) {
  const bool is_resumed = call.get_process_local(get_job_map_key()) == kTrue;
  call.set_process_local(get_job_map_key(), kFalse);
  if (!is_resumed) return false;
  get_process(call).child_count = convert_argument<size_t>(position.get_car());
  restore_child_seeds(call, position.get_cdr());
  return true;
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
