#include "builtins/sharing/outdated_procedures.h"

#include <fmt/format.h>

#include <boost/unordered/unordered_flat_set.hpp>

#include "base/mix_bits.h"
#include "builtins/language/top_level.h"
#include "builtins/processes/process_support.h"
#include "codec/flat_graph.h"
#include "codec/graph_substitution.h"
#include "codec/segments/segment_instance.h"
#include "data/equality.h"
#include "data/hash_table.h"
#include "data/lists.h"
#include "node/cell_access_log.h"
#include "node/proxy/messages.h"
#include "objects/shared_cell.h"
#include "value/identity.h"
#include "value/symbol.h"

namespace alate {
namespace {

constexpr size_t kMaxCachedCellCount = 4096;

/// The slots of the process-local state.
enum Slot : uint8_t {
  kBindingIndexes,  ///< A list of those that were passed to record_stored_redefinition.
  /// A hash table from the hash of a cell to a pair of the key of its latest content that was
  /// searched, and the updated copy, or #f if it needs none.
  kCache,
};

/// Frames and the results of `freeze` keep their definitions.
bool may_reach_outdated_procedure(Value object) {
  const SegmentInstance* segment = SegmentInstance::find_containing(object);
  return segment != nullptr && segment->get_kind() != SegmentKind::kFrozen &&
         segment->get_kind() != SegmentKind::kDataset && segment->may_reach_closure_or_cell() &&
         !has_type(object, ObjectType::kFrames);
}

Value make_hash_key(uint64_t hash) { return Value::from_fixnum(static_cast<int64_t>(hash >> 12)); }

/// Identifies `object`, which is in a segment, without keeping that alive.
Value make_content_key(Value object) {
  return make_hash_key(mix_bits(SegmentInstance::find_containing(object)->id + object.get_bits()));
}

/// Returns the updated form of `object` according to `cache_entry`, which may be kAbsent.
std::optional<Value> find_cached_update(Value cache_entry, Value object) {
  if (cache_entry == kAbsent || !may_reach_outdated_procedure(object)) return std::nullopt;
  const Value updated = get_cdr(cache_entry);
  if (object != updated && make_content_key(object) != get_car(cache_entry)) return std::nullopt;
  return updated.is_false() ? object : updated;
}

Value get_state_key() {
  static const Value key = intern_permanent_symbol("%stored-redefinitions");
  return key;
}

bool may_reach_closure_or_cell(Value object) {
  if (!is_in_shared_space(object)) return true;
  const SegmentInstance* segment = SegmentInstance::find_containing(object);
  return segment != nullptr && segment->may_reach_closure_or_cell();
}

/// Returns the binding that `slot` of the read-only `environment` mirrored, if it is one of
/// `binding_indexes`.
std::optional<BindingRef> find_redefined_binding(CallContext& call, EnvironmentRef environment,
                                                 const Value& slot, Value binding_indexes) {
  const CodeLinkage* linkage = CodeLinkage::find_attached(environment.get_code());
  const auto global_index = static_cast<size_t>(&slot - get_sent_slots(environment).data());
  if (linkage == nullptr || global_index >= linkage->binding_indexes.size()) return std::nullopt;
  const size_t index = linkage->binding_indexes[global_index];
  for (const Value redefined_index : ListElements(binding_indexes)) {
    if (static_cast<size_t>(redefined_index.get_fixnum()) != index) continue;
    const ProcessTopLevel top_level(call);
    if (linkage->namespace_id != top_level.get_id()) break;
    return top_level.get_bindings().get_binding(call.get_heap(), index);
  }
  return std::nullopt;
}

Value compute_updated_content(CallContext& call, Value state, const BoundObject& cell,
                              Value content, Value cache_entry) {
  Heap& heap = call.get_heap();
  // After a `cons` onto the previous content, only the new element has to be searched.
  const auto is_searched = [&](Value object) {
    return may_reach_outdated_procedure(object) && !find_cached_update(cache_entry, object);
  };
  const auto substitute_slot = [&](Value object, const Value& slot) {
    if (EnvironmentRef::matches(object)) {
      if (const auto binding = find_redefined_binding(call, EnvironmentRef(object), slot,
                                                      load_slot(state, kBindingIndexes))) {
        binding->set_storing_cell(heap, intern_symbol(cell.get_subject()));
        if (!is_equal(heap, slot, binding->get_content())) return binding->get_content();
      }
    }
    return find_cached_update(cache_entry, slot).value_or(slot);
  };
  const Value updated = substitute_slots(heap, content, {is_searched, substitute_slot});
  return updated == content ? content : freeze_content(heap, updated, cell);
}

/// Whether the running process is a client's main process that has given values only to tasks,
/// all of which have finished.
bool is_only_process(CallContext& call) {
  const Process& process = get_process(call);
  return !process.can_migrate() && process.owner->get_id().client == get_local_node_id() &&
         !process.flags.has_spawned_or_sent && unfinished_async_count == 0;
}

[[noreturn]] void throw_outdated_cell_error(const BoundObject& cell) {
  throw SchemeError(fmt::format(
      "{} has a procedure that uses a replaced definition, which running processes keep; to give "
      "every process the new one, store the content again with {}",
      cell.get_subject(),
      cell.get_type() == ObjectType::kSharedBox ? "(set-box! box (unbox box))"
                                                : fmt::format("(set! {0} {0})", cell.get_name())));
}

/// Returns the content that the receiver of `cell` will read.
Value update_sent_cell(CallContext& call, SharedCell& cell) {
  const CellState state = cell.get_state();
  const Value updated = update_outdated_procedures(call, cell, state.content);
  if (updated == state.content) return updated;
  CellAccessLog log(call, cell);
  if (!is_only_process(call) || !cell.try_begin_update()) throw_outdated_cell_error(cell);
  const bool is_unchanged = cell.get_state().version == state.version;
  if (is_unchanged) cell.store_state({updated, state.version + 1});
  cell.end_update();
  if (!is_unchanged) throw_outdated_cell_error(cell);
  log.record_write(state.version + 1);
  return updated;
}

}  // namespace

void record_stored_redefinition(CallContext& call, size_t binding_index) {
  Heap& heap = call.get_heap();
  has_stored_redefinition = true;
  const Value state = call.ensure_process_local(get_state_key(), [&] {
    return heap.make_object(ObjectType::kVector, {kNull, kFalse});
  });
  heap.store_slot(state, kCache, HashTableRef::create(heap, KeyEquivalence::kEqv));
  const Value index = Value::from_fixnum(static_cast<int64_t>(binding_index));
  const Value indexes = load_slot(state, kBindingIndexes);
  if (std::ranges::count(get_list_elements(indexes), index) == 0)
    heap.store_slot(state, kBindingIndexes, heap.make_pair(index, indexes));
}

Value update_outdated_procedures(CallContext& call, const BoundObject& cell, Value content) {
  if (!has_stored_redefinition.load(std::memory_order_relaxed)) return content;
  const Value state = call.get_process_local(get_state_key());
  if (state.is_false() || !may_reach_outdated_procedure(content)) return content;
  Heap& heap = call.get_heap();
  const HashTableRef cache(load_slot(state, kCache));
  const Value cell_key =
      make_hash_key(mix_bits(cell.get_id().node) + mix_bits(cell.get_id().serial));
  const Value cache_entry = cache.find_value(heap, cell_key);
  if (const auto cached = find_cached_update(cache_entry, content)) return *cached;
  const Value updated = compute_updated_content(call, state, cell, content, cache_entry);
  if (cache.get_size() >= kMaxCachedCellCount) cache.delete_all(heap);
  cache.store_value(
      heap, cell_key,
      heap.make_pair(make_content_key(content), updated == content ? kFalse : updated));
  return updated;
}

void update_reached_cells(CallContext& call, Value value) {
  if (call.get_process_local(get_state_key()).is_false()) return;
  boost::unordered_flat_set<Value> visited;
  std::vector<Value> pending;
  const auto add_pending = [&](Value object) {
    if (object.is_pointer() && (is_shared_cell(object) || may_reach_closure_or_cell(object)) &&
        visited.insert(object).second)
      pending.push_back(object);
  };
  for (add_pending(value); !pending.empty();) {
    const Value object = pending.back();
    pending.pop_back();
    if (!is_shared_cell(object)) {
      std::ranges::for_each(get_sent_slots(object), add_pending);
    } else if (BoundObject& cell = BoundObject::from_value(object).resolve_moves();
               !cell.is_proxy()) {
      add_pending(update_sent_cell(call, static_cast<SharedCell&>(cell)));
    }
  }
  call.get_heap().charge_fuel(visited.size());
}

}  // namespace alate
