#include "builtins/sharing/remote_box_checks.h"

#include <map>

#include "builtins/language/top_level.h"
#include "builtins/sharing/outdated_remote_cells.h"
#include "builtins/sharing/outdated_support.h"
#include "bytecode/named_procedure.h"
#include "data/lists.h"
#include "node/proxy/home_call.h"
#include "node/proxy/operations.h"
#include "objects/shared_cell.h"
#include "process/workers/worker.h"
#include "vm/invoke_builtin.h"

namespace alate {
namespace {

constexpr Duration kCheckTimeout = std::chrono::seconds(1);

/// The slots of the process-local state.
enum Slot : uint8_t {
  /// A hash table from the key of a box to #t, or to (version . name of a variable) if that version
  /// is outdated. It also has the keys of the homes that have been asked.
  kResults,
  kRequestRef,   ///< Of the latest request.
  kPendingKeys,  ///< A list of the keys that it adds to kResults.
};

Value get_state_key() {
  static const Value key = intern_permanent_symbol("%box-checks");
  return key;
}

/// Runs at the home of `boxes`. Returns a list of (entry of kResults . outdated code).
/// A first content, or a variable, is checked only if the process `caller_pid` has shared it.
Value list_outdated_boxes(Heap& heap, Value boxes, Value checked_keys, Value caller_pid) {
  Value entries = kNull;
  for (const Value box : ListElements(boxes)) {
    if (!is_shared_cell(box)) throw_type_error("a shared cell", box);
    BoundObject& cell = BoundObject::from_value(box).resolve_moves();
    if (cell.is_proxy()) continue;
    const auto [content, version] = static_cast<SharedCell&>(cell).get_state();
    const bool is_written_box = version > 0 && cell.get_type() == ObjectType::kSharedBox;
    if ((!is_written_box && !static_cast<SharedCell&>(cell).was_shared_by(caller_pid)) ||
        !may_reach_outdated_procedure(content))
      continue;
    for (const auto& [name, code] : list_outdated_uses(content, checked_keys)) {
      const Value entry =
          heap.make_pair(make_cell_key(cell), heap.make_pair(Value::from_fixnum(version), name));
      entries = heap.make_pair(heap.make_pair(entry, code->get_value()), entries);
    }
  }
  return entries;
}

Value install_checks(CallContext& call, Value checks) {
  install_task_checks(call, checks);
  return kUnspecified;
}

constexpr Builtin kCheckBuiltins[] = {
    {"(%install-cell-checks! checks)", "", invoke_builtin<install_checks>},
    {"(%list-outdated-boxes boxes checked-keys caller-pid)", "",
     invoke_builtin<list_outdated_boxes>},
};
const BuiltinTopic kTopic("Processes", kCheckBuiltins);

/// Returns the entry of `key` in kResults, or kAbsent.
Value find_result(CallContext& call, Value key) {
  const Value state = call.get_process_local(get_state_key());
  return state.is_false()
             ? kAbsent
             : HashTableRef(load_slot(state, kResults)).find_value(call.get_heap(), key);
}

/// Another process may have a variable with the name and the value of a replaced definition.
bool may_be_own_code(CallContext& call, Value code) {
  if (!Code::matches(code)) throw_type_error("code", code);
  const ProcessTopLevel top_level(call);
  const CodeLinkage* linkage = CodeLinkage::find_attached(Code::from_value(code));
  return top_level.get_namespace().may_have_lost_linkage(Code::from_value(code)) ||
         (linkage != nullptr && linkage->namespace_id == top_level.get_id());
}

Value make_home_key(NodeId home) { return make_hash_key(0, home); }

using BoxesByHome = std::map<NodeId, std::vector<Value>>;

BoxesByHome list_unchecked_boxes(CallContext& call, std::span<BoundObject* const> proxies,
                                 bool repeats_failures) {
  BoxesByHome boxes;
  if (proxies.empty()) return boxes;
  bool has_new_home = false;
  // A migration leaves the variables that the process has shared on its previous node.
  const bool checks_variables = ProcessTopLevel(call).get_namespace().has_migrated();
  for (BoundObject* cell : proxies) {
    const Value result = find_result(call, make_cell_key(*cell));
    if (result.is_pair() ? !repeats_failures : result != kAbsent) continue;
    const bool is_new_home = find_result(call, make_home_key(cell->get_id().node)) == kAbsent;
    const bool may_be_own_variable =
        checks_variables && is_new_home && cell->get_type() != ObjectType::kSharedBox;
    if (!result.is_pair() && !may_be_own_variable && !is_top_level_box(call, *cell)) continue;
    boxes[cell->get_id().node].push_back(cell->get_value());
    has_new_home |= is_new_home;
  }
  if (!has_new_home) return boxes;
  // The first request to a home covers all of its boxes, so that a loop of sends waits only once.
  for (BoundObject* box : list_top_level_boxes(call, checks_variables)) {
    const auto entry = boxes.find(box->get_id().node);
    if (entry != boxes.end() && box->is_proxy() &&
        find_result(call, make_cell_key(*box)) == kAbsent)
      entry->second.push_back(box->get_value());
  }
  return boxes;
}

/// Sets kPendingKeys, and begins a request unless no definition is outdated.
void begin_checks(CallContext& call, const BoxesByHome& boxes_by_home, Duration timeout) {
  Heap& heap = call.get_heap();
  const Value state = call.ensure_process_local(get_state_key(), [&] {
    return heap.make_object(ObjectType::kVector,
                            {HashTableRef::create(heap, KeyEquivalence::kEqv), kFalse, kNull});
  });
  static const Value procedure = find_named_procedure("%list-outdated-boxes").value_or(kFalse);
  const Value checked_keys = list_checked_keys(call);
  std::vector<HomeCall> calls;
  Value keys = kNull;
  for (const auto& [home, boxes] : boxes_by_home) {
    keys = heap.make_pair(make_home_key(home), keys);
    for (const Value box : boxes)
      keys = heap.make_pair(make_cell_key(BoundObject::from_value(box)), keys);
    calls.push_back({&BoundObject::from_value(boxes.front()),
                     heap.make_list({procedure, kNull, heap.make_list(boxes), checked_keys,
                                     SharedCell::running_pid})});
  }
  heap.store_slot(state, kPendingKeys, keys);
  if (!checked_keys.is_null())
    heap.store_slot(state, kRequestRef, begin_home_calls(heap, calls, timeout));
}

/// Returns whether kResults is complete for `proxies`. If `repeats_failures`, a box that was
/// outdated is checked again, because its content may have been replaced.
bool await_results(CallContext& call, std::span<BoundObject* const> proxies, Duration timeout,
                   bool repeats_failures) {
  if (!is_checking_boxes(call)) {
    const BoxesByHome boxes = list_unchecked_boxes(call, proxies, repeats_failures);
    if (boxes.empty()) return true;
    begin_checks(call, boxes, timeout);
  }
  Heap& heap = call.get_heap();
  const auto replies = is_checking_boxes(call) ? take_home_results(heap) : std::vector<Value>();
  if (!replies) return false;
  const Value state = call.get_process_local(get_state_key());
  const HashTableRef results(load_slot(state, kResults));
  for (const Value key : ListElements(load_slot(state, kPendingKeys)))
    results.store_value(heap, key, kTrue);
  heap.store_slot(state, kPendingKeys, kNull);
  for (const Value reply : *replies) {
    for (const Value element : ListElements(reply)) {
      const auto use = convert_argument<PairRef>(element);
      if (!may_be_own_code(call, use.get_cdr())) continue;
      const auto entry = convert_argument<PairRef>(use.get_car());
      results.store_value(heap, entry.get_car(), entry.get_cdr());
    }
  }
  return true;
}

}  // namespace

void discard_box_checks(CallContext& call) {
  if (!call.get_process_local(get_state_key()).is_false())
    call.set_process_local(get_state_key(), kFalse);
}

bool is_checking_boxes(CallContext& call) {
  const Value state = call.get_process_local(get_state_key());
  return !state.is_false() && has_started_request() &&
         Worker::get_current().get_process().request->ref == load_slot(state, kRequestRef);
}

bool await_box_checks(CallContext& call, std::span<BoundObject* const> proxies,
                      std::optional<Duration> timeout) {
  if (!await_results(call, proxies, std::min(kCheckTimeout, timeout.value_or(kCheckTimeout)),
                     /*repeats_failures=*/true))
    return false;
  for (BoundObject* cell : proxies) {
    if (const Value result = find_result(call, make_cell_key(*cell)); result.is_pair())
      throw_outdated_error(*cell, get_cdr(result));
  }
  return true;
}

std::optional<Value> await_outdated_versions(CallContext& call,
                                             std::span<BoundObject* const> proxies) {
  if (!await_results(call, proxies, kCheckTimeout, /*repeats_failures=*/false)) return std::nullopt;
  Heap& heap = call.get_heap();
  Value checks = kNull;
  for (BoundObject* cell : proxies) {
    const Value key = make_cell_key(*cell);
    if (const Value result = find_result(call, key); result.is_pair())
      checks = heap.make_pair(heap.make_pair(key, result), checks);
  }
  return checks;
}

}  // namespace alate
