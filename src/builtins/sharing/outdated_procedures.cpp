#include "builtins/sharing/outdated_procedures.h"

#include <boost/unordered/unordered_flat_set.hpp>

#include "builtins/language/top_level.h"
#include "builtins/sharing/outdated_remote_cells.h"
#include "builtins/sharing/outdated_support.h"
#include "builtins/sharing/remote_box_checks.h"
#include "codec/flat_graph.h"
#include "codec/segments/cell_sharing.h"
#include "codec/segments/freeze.h"
#include "codec/segments/segment_instance.h"
#include "codec/segments/snapshot.h"
#include "codec/variable_names.h"
#include "codec/wire/segment_blob.h"
#include "compiler/top_level/bound_copies.h"
#include "data/equality.h"
#include "data/hash_table.h"
#include "data/hashing.h"
#include "data/lists.h"
#include "objects/shared_cell.h"
#include "process/workers/worker.h"
#include "value/identity.h"
#include "value/symbol.h"

namespace alate {
namespace {

constexpr size_t kMaxKeyCount = 32;
constexpr size_t kMaxReplacedHashCount = 64;
/// The search for cells first tries the exits of a segment of this size.
constexpr size_t kMinSummarizedSize = 4096;

/// The slots of the process-local state, which are hash tables.
enum Slot : uint8_t {
  /// From the binding index, and the name, of a redefined variable to a vector of RecordSlot. Any
  /// receiver may have stored its copy, so this applies to the cells that the process has shared,
  /// and to each that satisfies is_top_level_box and has been written.
  kSentDefinitions,
  /// The same for definitions that the process itself has stored. It applies to other cells.
  kStoredDefinitions,
  /// From the key of a cell to list_top_keys of its latest valid content, and from that of a large
  /// segment to the SharedCell::get_link_store_count at which all of its cells were valid.
  kCurrentContents,
  /// From make_portable_key of a detached object to the name of the redefined variable.
  kDetachedData,
};

enum RecordSlot : uint8_t {
  kBindingIndex,
  kClockKey,        ///< See get_clock_key.
  kDefinitionTime,  ///< Of the latest redefinition.
  kReplacedHashes,  ///< A list of hash_definition of the previous values, newest first.
};

Value get_state_key() {
  static const Value key = intern_permanent_symbol("%stored-redefinitions");
  return key;
}

int64_t count_microseconds(Instant time) {
  return time.time_since_epoch() / std::chrono::microseconds(1);
}

/// Returns a vector of the keys of the objects nearest to `content`, starting with its own.
Value list_top_keys(Heap& heap, Value content) {
  std::vector<Value> keys;
  visit_with_variable_names(content, [&](Value object, Value) {
    if (keys.size() == kMaxKeyCount || !may_reach_outdated_procedure(object)) return false;
    keys.push_back(make_content_key(object));
    return true;
  });
  return heap.make_object(ObjectType::kVector, keys);
}

/// The times of different nodes are not comparable.
Value get_clock_key() { return make_hash_key(get_local_node_id(), 0); }

Value hash_definition(Value value) { return make_hash_key(compute_equal_hash(value), 0); }

Value make_index_key(size_t index) { return Value::from_fixnum(static_cast<int64_t>(index)); }

/// As make_content_key, but the same on every node.
Value make_portable_key(Value object) {
  const SegmentInstance& segment = *SegmentInstance::find_containing(object);
  return make_hash_key(obtain_origin_id(segment), segment.get_offset(object));
}

/// As find_detaching_name, also after a migration.
Value find_detaching_variable(CallContext& call, Value state, Value object) {
  const Value name = find_detaching_name(object);
  const HashTableRef table(load_slot(state, kDetachedData));
  if (!name.is_false() || table.get_size() == 0 ||
      std::ranges::none_of(get_sent_slots(object), &Value::is_closure))
    return name;
  const Value recorded_name = table.find_value(call.get_heap(), make_portable_key(object));
  return recorded_name == kAbsent ? kFalse : recorded_name;
}

/// Whether slot `index` of `environment` may be a copy of a definition that `record` has replaced.
/// Otherwise a difference from `binding` is attributed to writes to the data.
bool may_predate_definition(EnvironmentRef environment, size_t index, Value record,
                            BindingRef binding) {
  const Instant copy_time =
      SegmentInstance::find_containing(environment)->get_primary().creation_time;
  if (load_slot(record, kClockKey) == get_clock_key() &&
      load_slot(record, kDefinitionTime).get_fixnum() >= count_microseconds(copy_time))
    return true;
  // A later copy may have been fetched from another node, or stored by an older process.
  const Value copy = get_sent_slots(environment)[index];
  const Value hash = hash_definition(copy);
  if (std::ranges::count(get_list_elements(load_slot(record, kReplacedHashes)), hash) == 0)
    return false;
  const Value current = binding.get_content();
  if (!binding.is_sent() || is_frozen(current) || is_shared_cell(copy)) return true;
  return copy.is_closure() && current.is_closure() &&
         !is_equal(ClosureRef(copy).get_code().get_value(),
                   ClosureRef(current).get_code().get_value());
}

/// Returns the name of a variable that has got another value since `environment` was copied from
/// the running process, or #f.
Value find_replaced_name(CallContext& call, EnvironmentRef environment, Value state,
                         BoundObject& cell, int64_t version) {
  Heap& heap = call.get_heap();
  const ProcessTopLevel top_level(call);
  const CodeLinkage* linkage = CodeLinkage::find_attached(environment.get_code());
  const bool is_linked = linkage != nullptr && linkage->namespace_id == top_level.get_id();
  // Code that was compiled before a migration, or was freed and received again, has only the names.
  if (!is_linked && !top_level.get_namespace().may_have_lost_linkage(environment.get_code()))
    return kFalse;
  const BoundObject& target = cell.resolve_moves();
  const bool is_own_cell =
      (!target.is_proxy() &&
       static_cast<const SharedCell&>(target).was_shared_by_running_process()) ||
      (version > 0 && is_top_level_box(call, cell));
  const HashTableRef records(load_slot(state, is_own_cell ? kSentDefinitions : kStoredDefinitions));
  const std::vector<Value>& names = environment.get_code().get_definition().global_names;
  for (size_t index = 0; index < names.size(); ++index) {
    const Value copy = get_sent_slots(environment)[index];
    const Value record = records.find_value(
        heap, is_linked ? make_index_key(linkage->binding_indexes[index]) : names[index]);
    // A variable that was unbound gives no outdated result: its use raises.
    if (record == kAbsent || copy == kUnbound) continue;
    const BindingRef binding =
        top_level.get_bindings().get_binding(heap, load_slot(record, kBindingIndex).get_fixnum());
    if (!may_predate_definition(environment, index, record, binding) &&
        !is_replaced_definition(call, names[index], copy))
      continue;
    if (!is_equal(heap, copy, binding.get_content())) return names[index];
    // The cell has a copy of the new value too.
    binding.set_storing_cell(heap, intern_symbol(cell.get_subject()));
  }
  return kFalse;
}

void check_content(CallContext& call, Value state, BoundObject& cell, CellState cell_state) {
  const Value content = cell_state.content;
  Heap& heap = call.get_heap();
  const HashTableRef current_contents(load_slot(state, kCurrentContents));
  const Value cell_key = make_cell_key(cell);
  const Value entry = current_contents.find_value(heap, cell_key);
  const auto valid_keys =
      entry == kAbsent ? std::span<const Value>() : VectorRef(entry).get_slots();
  if (!valid_keys.empty() && valid_keys.front() == make_content_key(content)) return;
  visit_with_variable_names(content, [&](Value object, Value) {
    // What a `cons` or `cdr` has kept of the previous content is not searched again.
    if (!may_reach_outdated_procedure(object) ||
        std::ranges::count(valid_keys, make_content_key(object)) != 0)
      return false;
    if (is_bound_copy(object)) ProcessTopLevel(call).get_namespace().may_have_bound_copy = true;
    // Detached data is no longer `eq?` to the owner's, even if its definitions are equal.
    const Value name =
        EnvironmentRef::matches(object)
            ? find_replaced_name(call, EnvironmentRef(object), state, cell, cell_state.version)
            : find_detaching_variable(call, state, object);
    if (name.is_false()) return true;
    throw_outdated_error(cell, name, content);
  });
  store_cache_entry(heap, current_contents, cell_key, list_top_keys(heap, content));
}

bool has_migrated(CallContext& call) {
  return ProcessTopLevel(call).get_namespace().has_migrated();
}

/// Checks the cells of this node that `value` reaches. If `is_exact` is false, any object of a
/// large segment counts as reaching all that the segment does. Returns the proxies that
/// satisfy is_watched_cell, or all of them if the running process has migrated.
std::vector<BoundObject*> check_reached_cells(CallContext& call, Value value, bool is_exact) {
  Heap& heap = call.get_heap();
  const HashTableRef cache(load_slot(call.get_process_local(get_state_key()), kCurrentContents));
  const Value store_count = Value::from_fixnum(SharedCell::get_link_store_count());
  std::vector<Value> segment_keys;
  std::vector<BoundObject*> proxies;
  boost::unordered_flat_set<Value> visited;
  std::vector<Value> pending;
  const auto add_pending = [&](Value object) {
    if (!object.is_pointer()) return;
    if (!is_in_shared_space(object) && (object.is_closure() || EnvironmentRef::matches(object))) {
      const Value snapshot = find_snapshot(object, get_snapshot_epoch());
      if (!snapshot.is_false()) object = snapshot;
    }
    if (!is_shared_cell(object) && !may_reach_cell(object)) return;
    const SegmentInstance* segment = is_exact ? nullptr : SegmentInstance::find_containing(object);
    if (segment != nullptr && !segment->is_writable() && segment->get_size() >= kMinSummarizedSize)
      object = segment->get_value();
    if (visited.insert(object).second) pending.push_back(object);
  };
  for (add_pending(value); !pending.empty();) {
    const Value object = pending.back();
    pending.pop_back();
    if (has_type(object, ObjectType::kSegment)) {
      const Value key = make_content_key(object);
      if (cache.find_value(heap, key) == store_count) continue;
      segment_keys.push_back(key);
      std::ranges::for_each(SegmentInstance::find_containing(object)->get_cell_exits(),
                            add_pending);
    } else if (!is_shared_cell(object)) {
      std::ranges::for_each(get_sent_slots(object), add_pending);
    } else if (BoundObject& cell = BoundObject::from_value(object).resolve_moves();
               !cell.is_proxy()) {
      add_pending(
          require_current_procedures(call, cell, static_cast<SharedCell&>(cell).get_state()));
    } else if (has_migrated(call) || is_watched_cell(call, cell)) {
      proxies.push_back(&cell);
    }
  }
  if (!proxies.empty()) segment_keys.clear();
  for (const Value key : segment_keys) store_cache_entry(heap, cache, key, store_count);
  heap.charge_fuel(visited.size());
  return proxies;
}

std::vector<BoundObject*> check_cells(CallContext& call, Value value, bool checks_remote_stores) {
  if (call.get_process_local(get_state_key()).is_false()) return {};
  const auto check_value = [&](bool is_exact) {
    std::vector<BoundObject*> proxies = check_reached_cells(call, value, is_exact);
    if (checks_remote_stores) check_remote_stores(call, proxies);
    return proxies;
  };
  try {
    return check_value(/*is_exact=*/false);
  } catch (const SchemeError&) {
    return check_value(/*is_exact=*/true);
  }
}

/// As check_sent_cells. Another process may outdate a cell while the caller awaits the box checks.
std::vector<BoundObject*> list_sent_proxies(CallContext& call, Value value) {
  try {
    return check_cells(call, value, /*checks_remote_stores=*/true);
  } catch (const SchemeError&) {
    if (is_checking_boxes(call)) cancel_request();
    throw;
  }
}

}  // namespace

void record_redefinition(CallContext& call, size_t binding_index, Value value) {
  Heap& heap = call.get_heap();
  const BindingRef binding = ProcessTopLevel(call).get_bindings().get_binding(heap, binding_index);
  if (binding.get_content() == kUnbound) return;
  const bool is_stored = is_symbol(binding.get_storing_cell());
  const bool is_sent = is_stored || (binding.is_sent() && (heap.get_segment_use().has_shared_cell ||
                                                           BoundObject::has_had_shared_box));
  if (!is_sent && call.get_process_local(get_state_key()).is_false()) return;
  const auto create_table = [&] { return HashTableRef::create(heap, KeyEquivalence::kEqv); };
  const Value state = call.ensure_process_local(get_state_key(), [&] {
    return heap.make_object(ObjectType::kVector,
                            {create_table(), create_table(), create_table(), create_table()});
  });
  const Value key = make_index_key(binding_index);
  const bool was_sent =
      binding.is_sent() ||
      HashTableRef(load_slot(state, kSentDefinitions)).find_value(heap, key) != kAbsent;
  record_replaced_definition(call, binding_index, value, was_sent);
  if (was_sent) discard_box_checks(call);
  for (const auto& [slot, has_copy] :
       {std::pair(kSentDefinitions, is_sent), std::pair(kStoredDefinitions, is_stored)}) {
    const HashTableRef records(load_slot(state, slot));
    // A copy of an earlier definition may be equal to the one that is now replaced.
    const Value previous = records.find_value(heap, key);
    if (!has_copy && previous == kAbsent) continue;
    std::vector<Value> hashes = {hash_definition(binding.get_content())};
    for (const Value hash :
         ListElements(previous == kAbsent ? kNull : load_slot(previous, kReplacedHashes))) {
      if (hash != hashes.front() && hashes.size() < kMaxReplacedHashCount) hashes.push_back(hash);
    }
    const Value record =
        heap.make_object(ObjectType::kVector, {key, get_clock_key(),
                                               Value::from_fixnum(count_microseconds(Clock::now())),
                                               heap.make_list(hashes)});
    records.store_value(heap, key, record);
    if (is_symbol(binding.get_name())) records.store_value(heap, binding.get_name(), record);
    heap.store_slot(state, kCurrentContents, create_table());
  }
}

Value find_detached_data_table(CallContext& call) {
  const Value state = call.get_process_local(get_state_key());
  return state.is_false() || !Worker::get_current().get_process().can_migrate()
             ? kFalse
             : load_slot(state, kDetachedData);
}

void record_detached_data(Heap& heap, Value table, std::span<const std::pair<Value, Value>> data) {
  if (table.is_false()) return;
  for (const auto& [object, name] : data)
    store_cache_entry(heap, HashTableRef(table), make_portable_key(object), name);
}

Value require_current_procedures(CallContext& call, BoundObject& cell, CellState cell_state) {
  const Value content = cell_state.content;
  if (content == kSignal) return content;
  apply_task_checks(call, cell, cell_state);
  const Value state = call.get_process_local(get_state_key());
  if (state.is_false()) return content;
  if (may_reach_outdated_procedure(content)) check_content(call, state, cell, cell_state);
  record_current_content(call, cell);
  return content;
}

void check_sent_cells(CallContext& call, Value value) {
  check_cells(call, value, /*checks_remote_stores=*/true);
}

bool await_sent_cells(CallContext& call, Value value, std::optional<Duration> timeout) {
  if (call.get_process_local(get_state_key()).is_false()) return true;
  // A later request of the same call shows that `value` has passed.
  if (has_started_request() && !is_checking_boxes(call)) return true;
  return await_box_checks(call, list_sent_proxies(call, value), timeout);
}

std::optional<Value> await_spawn_checks(CallContext& call, Value start) {
  const std::optional<Value> checks =
      call.get_process_local(get_state_key()).is_false()
          ? kNull
          : await_outdated_versions(call, list_sent_proxies(call, start));
  return checks ? std::optional(add_inherited_versions(call, *checks)) : std::nullopt;
}

Value check_task_cells(CallContext& call, Value value) {
  const std::vector<BoundObject*> proxies =
      check_cells(call, value, /*checks_remote_stores=*/false);
  if (proxies.empty()) return kFalse;
  // After a migration, any of `proxies` may be a cell that the running process has shared.
  const Value state = call.get_process_local(get_state_key());
  return make_task_checks(call, proxies,
                          has_migrated(call) ? load_slot(state, kStoredDefinitions) : kFalse);
}

}  // namespace alate
