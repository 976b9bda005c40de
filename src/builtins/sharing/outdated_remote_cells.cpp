#include "builtins/sharing/outdated_remote_cells.h"

#include "builtins/language/top_level.h"
#include "builtins/sharing/definition_fingerprints.h"
#include "builtins/sharing/outdated_support.h"
#include "codec/flat_graph.h"
#include "codec/segments/cell_sharing.h"
#include "codec/variable_names.h"
#include "data/lists.h"
#include "objects/shared_cell.h"
#include "vm/invoke_builtin.h"

namespace alate {
namespace {

constexpr size_t kMaxFingerprintCount = 4096;

/// The slots of the process-local state, which are hash tables.
enum Slot : uint8_t {
  kReplacedDefinitions,  ///< From a fingerprint to (name . binding index).
  kRemoteStores,   ///< From the key of a proxy to such a table of the definitions stored in it.
  kTopLevelBoxes,  ///< Its keys are those of the cells. #f until it is needed.
};

Value get_state_key() {
  static const Value key = intern_permanent_symbol("%remote-definitions");
  return key;
}

/// The process-local hash table with the entries of make_task_checks.
Value get_checks_key() {
  static const Value key = intern_permanent_symbol("%task-checks");
  return key;
}

/// Whether `entry` of that table is from await_outdated_versions, and no list of fingerprints.
bool is_version_check(Value entry) { return entry.is_pair() && is_symbol(get_cdr(entry)); }

/// The key in that table of the check of the first content of `cell`.
Value make_first_content_key(BoundObject& cell) {
  return make_hash_key(make_cell_key(cell).get_bits(), 0);
}

HashTableRef create_table(Heap& heap) { return HashTableRef::create(heap, KeyEquivalence::kEqv); }

Value obtain_state(CallContext& call) {
  Heap& heap = call.get_heap();
  return call.ensure_process_local(get_state_key(), [&] {
    return heap.make_object(ObjectType::kVector, {create_table(heap), create_table(heap), kFalse});
  });
}

HashTableRef obtain_table(CallContext& call, Slot slot) {
  return HashTableRef(load_slot(obtain_state(call), slot));
}

std::vector<std::pair<Value, Value>> list_entries(Value table) {
  std::vector<std::pair<Value, Value>> entries;
  if (HashTableRef::matches(table))
    HashTableRef(table).visit_entries(
        [&](Value key, Value value) { entries.emplace_back(key, value); });
  return entries;
}

BindingRef get_binding(CallContext& call, size_t index) {
  return ProcessTopLevel(call).get_bindings().get_binding(call.get_heap(), index);
}

/// Whether `variable`, a (name . binding index), now has a value with `fingerprint`.
bool is_current_fingerprint(CallContext& call, Value fingerprint, Value variable) {
  const BindingRef binding = get_binding(call, get_cdr(variable).get_fixnum());
  return fingerprint == compute_fingerprint(get_car(variable), binding.get_content());
}

/// Writes may have made the current value equal to a replaced one.
bool is_replaced_fingerprint(CallContext& call, Value fingerprint) {
  const Value variable =
      obtain_table(call, kReplacedDefinitions).find_value(call.get_heap(), fingerprint);
  return variable != kAbsent && !is_current_fingerprint(call, fingerprint, variable);
}

/// Another variable, such as a library's, may have the name and value of a replaced definition.
/// Returns `fingerprints` together with an exemption for each procedure that uses such a variable.
Value add_exemptions(CallContext& call, Value fingerprints,
                     const std::multimap<std::string_view, Value>& fingerprints_by_name) {
  const ProcessTopLevel top_level(call);
  const std::span<const Value> bindings = top_level.get_bindings().get_elements();
  for (size_t index = 0; index < bindings.size(); ++index) {
    if (bindings[index].is_false()) continue;
    const std::string_view name = top_level.get_namespace().get_variable_name(index);
    const auto [first, last] = fingerprints_by_name.equal_range(name);
    if (first == last) continue;
    const BindingRef binding(bindings[index]);
    const Value fingerprint = compute_fingerprint(intern_symbol(name), binding.get_content());
    if (std::none_of(first, last, [&](const auto& entry) { return entry.second == fingerprint; }))
      continue;
    for (const Value environment : binding.list_dependents()) {
      fingerprints = call.get_heap().make_pair(
          make_exemption(fingerprint, EnvironmentRef(environment)), fingerprints);
    }
  }
  return fingerprints;
}

bool follows_definitions(Value environment) {
  return EnvironmentRef::matches(environment) &&
         (!load_slot(environment, EnvironmentRef::kBindingsSlot).is_false() ||
          is_bound_copy(environment));
}

/// Returns kAbsent, or the entry of `cell` in kRemoteStores.
Value find_remote_store(CallContext& call, BoundObject& cell) {
  if (call.get_process_local(get_state_key()).is_false()) return kAbsent;
  return obtain_table(call, kRemoteStores).find_value(call.get_heap(), make_cell_key(cell));
}

void add_stored_definitions(CallContext& call, BoundObject& cell, EnvironmentRef environment) {
  Heap& heap = call.get_heap();
  const CodeLinkage* linkage = CodeLinkage::find_attached(environment.get_code());
  if (linkage == nullptr || linkage->namespace_id != ProcessTopLevel(call).get_id()) return;
  const std::vector<Value>& names = environment.get_code().get_definition().global_names;
  for (size_t index = 0; index < names.size(); ++index) {
    const Value content = get_sent_slots(environment)[index];
    if (content == kUnbound || is_private_cell(content))
      continue;  // The store is retried once it is shared.
    if (find_remote_store(call, cell) == kAbsent)
      store_cache_entry(heap, obtain_table(call, kRemoteStores), make_cell_key(cell),
                        create_table(heap));
    const Value fingerprint = compute_fingerprint(names[index], content);
    obtain_table(call, kReplacedDefinitions).delete_key(heap, fingerprint);
    HashTableRef(find_remote_store(call, cell))
        .store_value(
            heap, fingerprint,
            heap.make_pair(names[index], convert_result(heap, linkage->binding_indexes[index])));
  }
}

}  // namespace

std::vector<OutdatedUse> list_outdated_uses(Value content, Value checked_keys) {
  const std::vector<Value> keys = get_list_elements(checked_keys);
  std::vector<OutdatedUse> uses;
  boost::unordered_flat_set<const Code*> listed_codes;
  visit_with_variable_names(content, [&](Value object, Value) {
    if (!may_reach_outdated_procedure(object)) return false;
    if (!EnvironmentRef::matches(object)) return true;
    const EnvironmentRef environment(object);
    const std::vector<Value>& names = environment.get_code().get_definition().global_names;
    for (size_t index = 0; index < names.size(); ++index) {
      const Value fingerprint = compute_fingerprint(names[index], get_sent_slots(object)[index]);
      if (std::ranges::count(keys, fingerprint) != 0 &&
          std::ranges::count(keys, make_exemption(fingerprint, environment)) == 0 &&
          listed_codes.insert(&environment.get_code()).second)
        uses.push_back({names[index], &environment.get_code()});
    }
    return true;
  });
  return uses;
}

std::vector<BoundObject*> list_top_level_boxes(CallContext& call, bool includes_variables) {
  Heap& heap = call.get_heap();
  std::vector<BoundObject*> boxes;
  boost::unordered_flat_set<Value> visited_cells;
  std::vector<Value> roots;
  for (const Value binding : ProcessTopLevel(call).get_bindings().get_elements()) {
    if (!binding.is_false()) roots.push_back(BindingRef(binding).get_content());
  }
  while (!roots.empty()) {
    visit_with_variable_names(heap.make_list(std::exchange(roots, {})), [&](Value object, Value) {
      if (object.is_closure()) return follows_definitions(ClosureRef(object).get_environment());
      if (!is_shared_cell(object)) return may_reach_cell(object);
      BoundObject& cell = BoundObject::from_value(object).resolve_moves();
      if (includes_variables || has_type(object, ObjectType::kSharedBox)) boxes.push_back(&cell);
      if (!cell.is_proxy() && visited_cells.insert(object).second)
        roots.push_back(static_cast<SharedCell&>(cell).get_content());
      return false;
    });
  }
  return boxes;
}

void record_replaced_definition(CallContext& call, size_t binding_index, Value value,
                                bool was_sent) {
  Heap& heap = call.get_heap();
  const HashTableRef replaced = obtain_table(call, kReplacedDefinitions);
  heap.store_slot(obtain_state(call), kTopLevelBoxes, kFalse);
  const Value name =
      intern_symbol(ProcessTopLevel(call).get_namespace().get_variable_name(binding_index));
  const Value variable = heap.make_pair(name, convert_result(heap, binding_index));
  if (const BindingRef binding = get_binding(call, binding_index); was_sent)
    replaced.store_value(heap, compute_fingerprint(name, binding.get_content()), variable);
  // The data may have been written since it was stored.
  for (const auto& [cell_key, definitions] : list_entries(obtain_table(call, kRemoteStores))) {
    for (const auto& [fingerprint, stored_variable] : list_entries(definitions)) {
      if (get_cdr(stored_variable) == get_cdr(variable))
        replaced.store_value(heap, fingerprint, stored_variable);
    }
  }
  // A copy of an equal constant does not follow the assignments of a new cell.
  if (!get_binding(call, binding_index).is_always_cell())
    replaced.delete_key(heap, compute_fingerprint(name, value));
  if (replaced.get_size() <= kMaxFingerprintCount) return;
  for (const auto& [fingerprint, oldest_variable] : list_entries(replaced)) {
    if (replaced.get_size() > kMaxFingerprintCount / 2) replaced.delete_key(heap, fingerprint);
  }
}

bool is_replaced_definition(CallContext& call, Value name, Value copy) {
  return is_replaced_fingerprint(call, compute_fingerprint(name, copy));
}

bool is_top_level_box(CallContext& call, BoundObject& cell) {
  if (cell.get_type() != ObjectType::kSharedBox) return false;
  if (const Value state = obtain_state(call); load_slot(state, kTopLevelBoxes).is_false()) {
    Heap& heap = call.get_heap();
    const HashTableRef boxes = create_table(heap);
    for (BoundObject* box : list_top_level_boxes(call))
      boxes.store_value(heap, make_cell_key(*box), kTrue);
    heap.store_slot(state, kTopLevelBoxes, boxes);
  }
  return obtain_table(call, kTopLevelBoxes).find_value(call.get_heap(), make_cell_key(cell)) !=
         kAbsent;
}

bool is_watched_cell(CallContext& call, BoundObject& cell) {
  return find_remote_store(call, cell) != kAbsent || is_top_level_box(call, cell);
}

void record_remote_store(CallContext& call, BoundObject& cell, const Operation& operation) {
  if (!cell.resolve_moves().is_proxy() || !ProcessTopLevel::exists(call)) return;
  const bool may_keep_content =
      operation.kind == OperationKind::kCombine || operation.kind == OperationKind::kCompareAndSwap;
  if (!may_keep_content && find_remote_store(call, cell) != kAbsent)
    obtain_table(call, kRemoteStores).delete_key(call.get_heap(), make_cell_key(cell));
  const Value content = may_keep_content ? operation.second : operation.first;
  if (!content.is_pointer()) return;
  visit_with_variable_names(content, [&](Value object, Value) {
    if (is_in_shared_space(object) ? !may_reach_outdated_procedure(object)
                                   : has_type(object, ObjectType::kFrames))
      return false;
    if (follows_definitions(object)) add_stored_definitions(call, cell, EnvironmentRef(object));
    return true;
  });
}

void record_current_content(CallContext& call, BoundObject& cell) {
  if (!cell.resolve_moves().is_proxy()) return;
  const Value definitions = find_remote_store(call, cell);
  for (const auto& [fingerprint, variable] : list_entries(definitions)) {
    if (is_replaced_fingerprint(call, fingerprint))
      HashTableRef(definitions).delete_key(call.get_heap(), fingerprint);
  }
}

void check_remote_stores(CallContext& call, std::span<BoundObject* const> proxies) {
  for (BoundObject* cell : proxies) {
    for (const auto& [fingerprint, variable] : list_entries(find_remote_store(call, *cell))) {
      if (!is_replaced_fingerprint(call, fingerprint) ||
          is_current_fingerprint(call, fingerprint, variable))
        continue;
      throw SchemeError(fmt::format(
          "a procedure that this process stored in {} keeps the previous definition of {}; store a "
          "new one, or read the cell if another process has replaced its content",
          cell->get_subject(), get_symbol_name(get_car(variable))));
    }
  }
}

Value list_checked_keys(CallContext& call, Value binding_indexes) {
  Heap& heap = call.get_heap();
  Value fingerprints = kNull;
  std::multimap<std::string_view, Value> fingerprints_by_name;
  for (const auto& [fingerprint, variable] :
       list_entries(obtain_table(call, kReplacedDefinitions))) {
    if (!is_replaced_fingerprint(call, fingerprint) ||
        (!binding_indexes.is_false() &&
         HashTableRef(binding_indexes).find_value(heap, get_cdr(variable)) == kAbsent))
      continue;
    fingerprints = heap.make_pair(fingerprint, fingerprints);
    fingerprints_by_name.emplace(get_symbol_name(get_car(variable)), fingerprint);
  }
  return fingerprints.is_null() ? kNull : add_exemptions(call, fingerprints, fingerprints_by_name);
}

Value make_task_checks(CallContext& call, std::span<BoundObject* const> proxies,
                       Value stored_indexes) {
  const Value fingerprints = proxies.empty() ? kNull : list_checked_keys(call);
  if (fingerprints.is_null()) return kFalse;
  const Value stored_fingerprints =
      stored_indexes.is_false() ? kNull : list_checked_keys(call, stored_indexes);
  Heap& heap = call.get_heap();
  Value checks = kNull;
  const auto add_check = [&](Value key, Value checked_keys) {
    if (!checked_keys.is_null()) checks = heap.make_pair(heap.make_pair(key, checked_keys), checks);
  };
  for (BoundObject* cell : proxies) {
    add_check(make_cell_key(*cell),
              is_watched_cell(call, *cell) ? fingerprints : stored_fingerprints);
    add_check(make_first_content_key(*cell), stored_fingerprints);
  }
  return checks.is_null() ? kFalse : checks;
}

Value add_inherited_checks(CallContext& call, Value checks) {
  Heap& heap = call.get_heap();
  for (const auto& [cell_key, fingerprints] :
       list_entries(call.get_process_local(get_checks_key())))
    checks =
        heap.make_pair(heap.make_pair(cell_key, fingerprints), checks.is_false() ? kNull : checks);
  return checks;
}

Value add_inherited_versions(CallContext& call, Value checks) {
  Heap& heap = call.get_heap();
  for (const auto& [cell_key, entry] : list_entries(call.get_process_local(get_checks_key()))) {
    if (is_version_check(entry)) checks = heap.make_pair(heap.make_pair(cell_key, entry), checks);
  }
  return checks;
}

void install_task_checks(CallContext& call, Value checks) {
  Heap& heap = call.get_heap();
  const HashTableRef table(
      call.ensure_process_local(get_checks_key(), [&] { return create_table(heap); }));
  for (const Value element : ListElements(checks)) {
    const auto check = convert_argument<PairRef>(element);
    table.store_value(heap, check.get_car(), check.get_cdr());
  }
}

void apply_task_checks(CallContext& call, BoundObject& cell, CellState cell_state) {
  const auto [content, version] = cell_state;
  const Value table = call.get_process_local(get_checks_key());
  if (table.is_false() || !may_reach_outdated_procedure(content)) return;
  Value key = make_cell_key(cell);
  Value entry = HashTableRef(table).find_value(call.get_heap(), key);
  if (version == 0 && !is_version_check(entry)) {
    key = make_first_content_key(cell);
    entry = HashTableRef(table).find_value(call.get_heap(), key);
  }
  if (entry == kAbsent) return;
  if (is_version_check(entry)) {
    if (get_car(entry) == Value::from_fixnum(version))
      throw_outdated_error(cell, get_cdr(entry), content);
  } else if (const auto uses = list_outdated_uses(content, entry); !uses.empty()) {
    throw_outdated_error(cell, uses.front().name, content);
  }
  // A later content was stored while the task was running, perhaps after a further definition.
  HashTableRef(table).delete_key(call.get_heap(), key);
}

}  // namespace alate
