#include "builtins/sharing/cached_reads.h"

#include "builtins/sharing/view_transfer.h"
#include "codec/segments/receipts.h"
#include "node/proxy/operations.h"
#include "node/race_checks/cell_access_log.h"
#include "process/speculation/speculation.h"
#include "vm/invoke_builtin.h"

namespace alate {
namespace {

/// One read by a compiled loop serves about this many iterations.
constexpr int64_t kReadsPerBatch = 64;

[[gnu::noinline]] Value read_without_cache(CallContext& call, BoundObject& cell, bool is_logged) {
  if (Speculation::request_checkpoint(cell)) return call.suspend();
  std::optional<CellAccessLog> log;
  if (is_logged) log.emplace(call, cell);
  const CellState state = read_cell_at_home(call, cell);
  switch_receipts_for_read(call.get_heap(), state.content);
  if (log && state.content != kSignal) log->record_read(state.version);
  return apply_message_views(call, cell.get_value(), state.content);
}

[[gnu::noinline]] void log_first_read(CallContext& call, CachedRead& read) {
  CellAccessLog log(call, *read.cell);
  switch_receipts_for_read(call.get_heap(), read.state.content);
  log.record_read(read.state.version);
  read.log = std::make_shared<CellAccessLog>(log);
  read.log_epoch = call.get_heap().get_young_epoch();
}

Value use_cached_read(CallContext& call, CachedRead& read, int64_t read_count) {
  if (read.log_epoch != call.get_heap().get_young_epoch() ||
      !static_cast<CellAccessLog*>(read.log.get())->try_repeat_read())
    log_first_read(call, read);
  read.read_count += read_count;
  const Value content = read.state.content;
  return content.is_pointer() ? apply_message_views(call, read.cell->get_value(), content)
                              : content;
}

/// Returns null if a compiled loop must leave the read to the scalar tier.
CachedRead* obtain_batch_read(CallContext& call, Value cell) {
  CachedRead* read = is_shared_cell(cell)
                         ? Speculation::obtain_cached_read(BoundObject::from_value(cell))
                         : nullptr;
  if (read == nullptr || read->state.content == kUnbound ||
      (read->state.content.is_pointer() && may_switch_for_read(call.get_heap())))
    return nullptr;
  return read;
}

/// A compiled loop leaves the iteration to the scalar tier after kSignal, and ignores any request.
Value read_cell_for_batch(CallContext& call, Value cell) {
  CachedRead* read = obtain_batch_read(call, cell);
  return read == nullptr ? kSignal : use_cached_read(call, *read, kReadsPerBatch);
}

bool is_cached_cell_read(CallContext& call, Value cell) {
  const CachedRead* read = obtain_batch_read(call, cell);
  return read != nullptr && read->log != nullptr;
}

/// No iteration may reach the read, so this only repeats one that the process has made.
Value preload_cell_for_batch(CallContext& call, Value cell) {
  CachedRead* read = obtain_batch_read(call, cell);
  if (read == nullptr) return kSignal;
  return read->log != nullptr ? use_cached_read(call, *read, kReadsPerBatch)
                              : apply_message_views(call, cell, read->state.content);
}

Value end_process(CallContext& call, Value value, bool has_failed) {
  return has_failed ? call.fail(value) : call.finish(value);
}

/// Only the runtime calls these.
constexpr Builtin kCachedReadBuiltins[] = {
    {"(%read-cached-cell cell)", "Reads a shared cell for one batch of a compiled loop.",
     invoke_builtin<read_cell_for_batch>, BuiltinEffect::kObserves},
    {"(%preload-cached-cell cell)", "As %read-cached-cell, but it logs no first read.",
     invoke_builtin<preload_cell_for_batch>, BuiltinEffect::kObserves},
    {"(%cached-cell-read? cell)", "Whether the process has read its cached content of `cell`.",
     invoke_builtin<is_cached_cell_read>, BuiltinEffect::kObserves},
    {"(%end-process value failed?)", "Ends the process, which has returned or raised `value`.",
     invoke_builtin<end_process>},
};

const BuiltinTopic kTopic("Boxes", kCachedReadBuiltins);

}  // namespace

[[gnu::flatten]] Value read_shared_cell(CallContext& call, Value cell) {
  BoundObject& object = BoundObject::from_value(cell);
  CachedRead* read = Speculation::obtain_cached_read(object);
  return read != nullptr ? use_cached_read(call, *read, 1)
                         : read_without_cache(call, object, /*is_logged=*/true);
}

Value peek_shared_cell(CallContext& call, Value cell) {
  BoundObject& object = BoundObject::from_value(cell);
  CachedRead* read = Speculation::obtain_cached_read(object);
  if (read == nullptr) return read_without_cache(call, object, /*is_logged=*/false);
  switch_receipts_for_read(call.get_heap(), read->state.content);
  ++read->read_count;
  return apply_message_views(call, cell, read->state.content);
}

}  // namespace alate
