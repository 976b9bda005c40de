#include "builtins/sharing/outdated_procedures.h"

#include <fmt/format.h>

#include <boost/unordered/unordered_flat_set.hpp>

#include "base/mix_bits.h"
#include "builtins/language/top_level.h"
#include "codec/flat_graph.h"
#include "codec/segments/segment_instance.h"
#include "codec/variable_names.h"
#include "data/equality.h"
#include "data/hash_table.h"
#include "objects/shared_cell.h"
#include "value/symbol.h"

namespace alate {
namespace {

constexpr size_t kMaxCachedCellCount = 4096;
constexpr size_t kMaxKeyCount = 32;

/// The slots of the process-local state, which are hash tables.
enum Slot : uint8_t {
  kDefinitionTimes,  ///< From a binding index to the time of its record_stored_redefinition.
  kCurrentContents,  ///< From the key of a cell to list_top_keys of its latest valid content.
};

Value get_state_key() {
  static const Value key = intern_permanent_symbol("%stored-redefinitions");
  return key;
}

int64_t count_microseconds(Instant time) {
  return time.time_since_epoch() / std::chrono::microseconds(1);
}

Value make_hash_key(uint64_t first, uint64_t second) {
  return Value::from_fixnum(static_cast<int64_t>(mix_bits(mix_bits(first) + second) >> 12));
}

/// Identifies `object`, which is in a segment, without keeping that alive.
Value make_content_key(Value object) {
  return make_hash_key(SegmentInstance::find_containing(object)->id, object.get_bits());
}

bool may_reach_cell(Value object) {
  if (!is_in_shared_space(object)) return true;
  const SegmentInstance* segment = SegmentInstance::find_containing(object);
  return segment != nullptr && segment->get_reach().has_shared_cell;
}

/// Frames, datasets and the results of `freeze` keep their definitions.
bool may_reach_outdated_procedure(Value object) {
  const SegmentInstance* segment = SegmentInstance::find_containing(object);
  return segment != nullptr && segment->get_kind() != SegmentKind::kFrozen &&
         segment->get_kind() != SegmentKind::kDataset && segment->get_reach().has_environment &&
         !has_type(object, ObjectType::kFrames);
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

/// Returns the name of a variable that has got another value since `environment` was copied into
/// its segment, or #f.
Value find_replaced_name(CallContext& call, EnvironmentRef environment, Value state,
                         const BoundObject& cell) {
  const CodeLinkage* linkage = CodeLinkage::find_attached(environment.get_code());
  if (linkage == nullptr) return kFalse;
  Heap& heap = call.get_heap();
  const HashTableRef definition_times(load_slot(state, kDefinitionTimes));
  const Instant copy_time =
      SegmentInstance::find_containing(environment)->get_primary().creation_time;
  for (size_t index = 0; index < linkage->binding_indexes.size(); ++index) {
    const size_t binding_index = linkage->binding_indexes[index];
    const Value time =
        definition_times.find_value(heap, Value::from_fixnum(static_cast<int64_t>(binding_index)));
    if (time == kAbsent || time.get_fixnum() < count_microseconds(copy_time)) continue;
    // A variable that was unbound gives no outdated result: its use raises.
    if (get_sent_slots(environment)[index] == kUnbound) continue;
    const ProcessTopLevel top_level(call);
    if (linkage->namespace_id != top_level.get_id()) break;
    const BindingRef binding = top_level.get_bindings().get_binding(heap, binding_index);
    if (!is_equal(heap, get_sent_slots(environment)[index], binding.get_content()))
      return environment.get_code().get_definition().global_names[index];
    // The next definition must be recorded too.
    binding.set_storing_cell(heap, intern_symbol(cell.get_subject()));
  }
  return kFalse;
}

}  // namespace

void record_stored_redefinition(CallContext& call, size_t binding_index) {
  Heap& heap = call.get_heap();
  has_stored_redefinition = true;
  const auto create_table = [&] { return HashTableRef::create(heap, KeyEquivalence::kEqv); };
  const Value state = call.ensure_process_local(get_state_key(), [&] {
    return heap.make_object(ObjectType::kVector, {create_table(), kFalse});
  });
  heap.store_slot(state, kCurrentContents, create_table());
  HashTableRef(load_slot(state, kDefinitionTimes))
      .store_value(heap, Value::from_fixnum(static_cast<int64_t>(binding_index)),
                   Value::from_fixnum(count_microseconds(Clock::now())));
}

Value require_current_procedures(CallContext& call, const BoundObject& cell, Value content) {
  if (!has_stored_redefinition.load(std::memory_order_relaxed)) return content;
  const Value state = call.get_process_local(get_state_key());
  if (state.is_false() || !may_reach_outdated_procedure(content)) return content;
  Heap& heap = call.get_heap();
  const HashTableRef current_contents(load_slot(state, kCurrentContents));
  const Value cell_key = make_hash_key(cell.get_id().node, cell.get_id().serial);
  const Value entry = current_contents.find_value(heap, cell_key);
  const auto valid_keys =
      entry == kAbsent ? std::span<const Value>() : VectorRef(entry).get_slots();
  if (!valid_keys.empty() && valid_keys.front() == make_content_key(content)) return content;
  visit_with_variable_names(content, [&](Value object, Value) {
    // What a `cons` or `cdr` has kept of the previous content is not searched again.
    if (!may_reach_outdated_procedure(object) ||
        std::ranges::count(valid_keys, make_content_key(object)) != 0)
      return false;
    if (!EnvironmentRef::matches(object)) return true;
    const Value name = find_replaced_name(call, EnvironmentRef(object), state, cell);
    if (name.is_false()) return true;
    throw SchemeError(
        fmt::format("{} is shared, so a procedure in it keeps the previous definition of {}; "
                    "replace the content with one that has new procedures. It is now",
                    cell.get_subject(), get_symbol_name(name)),
        {content});
  });
  if (current_contents.get_size() >= kMaxCachedCellCount) current_contents.delete_all(heap);
  current_contents.store_value(heap, cell_key, list_top_keys(heap, content));
  return content;
}

void check_reached_cells(CallContext& call, Value value) {
  if (call.get_process_local(get_state_key()).is_false()) return;
  boost::unordered_flat_set<Value> visited;
  std::vector<Value> pending;
  const auto add_pending = [&](Value object) {
    if (object.is_pointer() && (is_shared_cell(object) || may_reach_cell(object)) &&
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
      add_pending(
          require_current_procedures(call, cell, static_cast<SharedCell&>(cell).get_content()));
    }
  }
  call.get_heap().charge_fuel(visited.size());
}

}  // namespace alate
