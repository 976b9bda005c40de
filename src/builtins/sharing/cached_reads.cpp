// The built-in procedures that only the runtime calls, for process/speculation/speculation.h.

#include "builtins/sharing/view_transfer.h"
#include "codec/segments/receipts.h"
#include "node/race_checks/cell_access_log.h"
#include "process/speculation/speculation.h"
#include "vm/invoke_builtin.h"

namespace alate {
namespace {

/// One call serves a batch of about this many iterations.
constexpr int64_t kReadsPerBatch = 64;

/// A compiled loop treats kSignal as a case for the scalar tier, so this makes no request.
Value read_cached_cell(CallContext& call, Value cell) {
  if (!is_shared_cell(cell)) return kSignal;
  BoundObject& object = BoundObject::from_value(cell);
  const std::optional<CellState> state = Speculation::find_cached_state(object, kReadsPerBatch);
  if (!state || state->content == kUnbound ||
      (state->content.is_pointer() && may_switch_for_read(call.get_heap())))
    return kSignal;
  CellAccessLog(call, object).record_read(state->version);
  return apply_message_views(call, cell, state->content);
}

Value end_process(CallContext& call, Value value, bool has_failed) {
  return has_failed ? call.fail(value) : call.finish(value);
}

constexpr Builtin kCachedReadBuiltins[] = {
    {"(%read-cached-cell cell)", "Reads a shared cell for one batch of a compiled loop.",
     invoke_builtin<read_cached_cell>, BuiltinEffect::kObserves},
    {"(%end-process value failed?)", "Ends the process, which has returned or raised `value`.",
     invoke_builtin<end_process>},
};

const BuiltinTopic kTopic("Boxes", kCachedReadBuiltins);

}  // namespace
}  // namespace alate
