// The tasks of one map on a node reuse the result of a memoized call that depended only on its key:
// the map, the procedure, the arguments and the parameter bindings.

#include "builtins/tasks/shared_memos.h"

#include <boost/container_hash/hash.hpp>

#include "builtins/tasks/memo_table.h"
#include "codec/wire/wire.h"
#include "data/hashing.h"
#include "node/proxy/cell_reads.h"
#include "process/messaging/request.h"
#include "process/runtime.h"
#include "value/symbol.h"
#include "vm/invoke_builtin.h"

namespace alate {
namespace {

constexpr size_t kMaxKeyWordCount = 1 << 14;
constexpr size_t kMaxResultWordCount = 1 << 21;
/// A process that has missed this often is running a recurrence, whose steps cost less than
/// sharing.
constexpr int64_t kMaxMissCount = 4096;
constexpr Duration kProducerPollInterval = std::chrono::milliseconds(1);

/// The slots of a task's process-local vector.
enum StateSlot : uint8_t { kGroupRef, kInitialFingerprint, kMissCount, kHasImpureEntry };

Value get_state_key() {
  static const Value key = intern_permanent_symbol("%memo-group");
  return key;
}

/// Changes when the process interacts, reads a shared cell, starts a task or draws from the default
/// random source.
Value compute_fingerprint(CallContext& call) {
  static const Value generator_key = intern_permanent_symbol("%default-rng");
  const Value generator = call.get_process_local(generator_key);
  const size_t hash = boost::hash_value(
      std::tuple(call.count_interactions(),
                 call.get_dynamic(DynamicRegister::kReadClock).get_bits(), peek_child_lineage(),
                 generator.is_false() ? 0 : compute_bytes_hash(get_raw_bytes(generator))));
  return Value::from_fixnum(hash & Value::kMaxFixnum);
}

/// Returns nothing if `root` is too large, or if sending it would share or export anything.
std::optional<Payload> encode_plain_data(Heap& heap, Value root, size_t max_word_count) {
  size_t word_count = 0;
  for (std::vector pending{root}; !pending.empty();) {
    const Value value = pending.back();
    pending.pop_back();
    if (!value.is_pointer() || is_in_shared_space(value)) continue;
    const std::span words(value.get_address(),
                          value.is_pair() ? 2 : get_header(value).get_word_count());
    word_count += words.size();
    if (word_count > max_word_count || is_private_bound_value(value) ||
        has_type(value, ObjectType::kEnvironment) || has_type(value, ObjectType::kFrames)) {
      return std::nullopt;
    }
    scan_slots(words, [&](Value slot) { pending.push_back(slot); });
  }
  Payload payload =
      encode_value(heap, root, {.keeps_read_only = true, .moves_large_graphs = false});
  return payload.dependencies.references.empty() ? std::optional(std::move(payload)) : std::nullopt;
}

/// Returns an empty key for a call that cannot be shared.
Bytes compute_key(CallContext& call, Value state, PairRef owner, Value arguments) {
  Heap& heap = call.get_heap();
  const Value inputs = heap.make_list({load_slot(state, kGroupRef), owner.get_car(), arguments,
                                       call.get_dynamic(DynamicRegister::kParameters)});
  Payload key = encode_plain_data(heap, inputs, kMaxKeyWordCount).value_or(Payload());
  for (const BlobPtr& blob : key.dependencies.blobs) key.bytes += view_as_bytes(&blob->get_hash());
  return std::move(key.bytes);
}

/// A producer that is blocked in an interaction may be waiting for the caller.
bool is_worth_waiting_for(Value producer) {
  if (!producer.is_pid() || producer == get_current_pid() || is_in_critical_section()) return false;
  const LockedProcess process = get_runtime().processes.find_process(producer);
  return process && (process->flags.is_claimed || process->flags.is_queued ||
                     !process->fiber.has_interacted());
}

Value begin_call(CallContext& call, PairRef owner, Value arguments) {
  if (has_started_request() && !take_answer()) return call.suspend();
  const Value state = call.get_process_local(get_state_key());
  if (state.is_false()) return kFalse;
  Heap& heap = call.get_heap();
  const Value fingerprint = compute_fingerprint(call);
  const int64_t miss_count = load_slot(state, kMissCount).get_fixnum();
  // Only a captured procedure is read-only, and so the same in every task.
  const Bytes key = is_in_shared_space(owner) && miss_count < kMaxMissCount
                        ? compute_key(call, state, owner, arguments)
                        : "";
  if (!key.empty()) {
    const MemoTable::Entry entry = MemoTable::get_instance().ensure_entry(key, get_current_pid());
    if (entry.result) {
      observe_revision(call, entry.observed_revision);
      return heap.make_pair(decode_value(heap, *entry.result), kNull);
    }
    if (is_worth_waiting_for(entry.producer)) {
      begin_request({.timeout = kProducerPollInterval, .is_restartable = true});
      return take_answer() ? call.yield_and_retry() : call.suspend();
    }
    heap.store_slot(state, kMissCount, Value::from_fixnum(miss_count + 1));
  }
  return heap.make_object(ObjectType::kVector, {fingerprint, heap.make_bytevector(key)});
}

/// Whether an earlier memoized call or `force` may have stored a value that is particular to this
/// task, and that a later call could return unnoticed.
bool has_impure_state(const CallContext& call, Value state, Value fingerprint) {
  static const Value promises_key = intern_permanent_symbol("%promise-copies");
  return !load_slot(state, kHasImpureEntry).is_false() ||
         (!call.get_process_local(promises_key).is_false() &&
          fingerprint != load_slot(state, kInitialFingerprint));
}

void stop_sharing(CallContext& call) {
  const Value state = call.get_process_local(get_state_key());
  if (!state.is_false()) call.get_heap().store_slot(state, kHasImpureEntry, kTrue);
}

void end_call(CallContext& call, PairRef owner, Value arguments, Value fingerprint,
              BytevectorRef key_bytes, Value result) {
  const auto state = convert_argument<VectorRef>(call.get_process_local(get_state_key()));
  if (fingerprint != compute_fingerprint(call)) stop_sharing(call);
  const Bytes key(get_bytes(key_bytes));
  if (key.empty()) return;
  // A different key means that the call has mutated an argument or the value of a parameter.
  const bool is_pure = !has_impure_state(call, state, fingerprint) &&
                       key == compute_key(call, state, owner, arguments);
  auto payload =
      is_pure ? encode_plain_data(call.get_heap(), result, kMaxResultWordCount) : std::nullopt;
  MemoTable::get_instance().complete_entry(
      key, payload ? std::make_shared<Payload>(std::move(*payload)) : nullptr,
      get_process_revision(call));
}

constexpr Builtin kSharedMemoBuiltins[] = {
    {"(%begin-memoized-call owner arguments)",
     "Returns a list of another task's result, or #(fingerprint key), or #f outside a task.",
     invoke_builtin<begin_call>},
    {"(%stop-sharing-memos!)", "Keeps this task's later results from other tasks.",
     invoke_builtin<stop_sharing>},
    {"(%end-memoized-call owner arguments fingerprint key result)",
     "Offers `result` to other tasks.", invoke_builtin<end_call>},
};
const BuiltinTopic kTopic("Hash tables", kSharedMemoBuiltins, BuiltinEffect::kComputes);

}  // namespace

void join_memo_group(CallContext& call, Value group_ref) {
  call.set_process_local(
      get_state_key(),
      call.get_heap().make_object(ObjectType::kVector, {group_ref, compute_fingerprint(call),
                                                        Value::from_fixnum(0), kFalse}));
}

}  // namespace alate
