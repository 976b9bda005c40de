#include "compiler/top_level/binding_table.h"

#include <fmt/format.h>

#include "codec/segments/snapshot.h"
#include "data/equality.h"
#include "data/lists.h"
#include "objects/bound_object.h"
#include "value/error.h"
#include "value/identity.h"
#include "value/symbol.h"

namespace alate {
namespace {

constexpr int64_t kMinPruneInterval = 16;

}  // namespace

BindingRef BindingRef::create(Heap& heap, size_t index) {
  return BindingRef(heap.make_object(
      ObjectType::kVector,
      {kFalse, kUnbound, kFalse, kNull, Value::from_fixnum(kMinPruneInterval), kFalse, kFalse,
       kFalse, Value::from_fixnum(static_cast<int64_t>(index)), Value::from_fixnum(0)}));
}

void BindingRef::restore_listing(Heap& heap, EnvironmentRef environment) const {
  std::vector<Value> bindings = {get_value()};
  if (const Value listed = environment.load_slot(EnvironmentRef::kBindingsSlot);
      !listed.is_false()) {
    const std::span<const Value> slots = VectorRef(listed).get_slots();
    if (std::ranges::find(slots, get_value()) != slots.end()) return;
    bindings.insert(bindings.end(), slots.begin(), slots.end());
  }
  heap.store_slot(environment, EnvironmentRef::kBindingsSlot,
                  heap.make_object(ObjectType::kVector, bindings));
}

Value make_variable_cell(Heap& heap, std::string_view name, Value content) {
  return heap.make_object(ObjectType::kVariable, {content, intern_symbol(name)});
}

void BindingRef::ensure_dependents_writable() const {
  // An environment that a large graph reaches may have moved into a copy-on-write segment.
  for (const Value environment : list_dependents()) Heap::ensure_writable(environment);
}

void BindingRef::add_dependent(Heap& heap, EnvironmentRef environment, size_t slot_index) const {
  const int64_t countdown = load_slot(kPruneCountdown).get_fixnum() - 1;
  heap.store_slot(*this, kPruneCountdown, Value::from_fixnum(countdown));
  if (countdown <= 0) prune_dependents(heap);
  const Value entry = heap.make_object(
      ObjectType::kEphemeron, {environment, Value::from_fixnum(static_cast<int64_t>(slot_index))});
  heap.store_slot(*this, kDependents, heap.make_pair(entry, load_slot(kDependents)));
}

std::vector<Value> BindingRef::list_dependents() const {
  std::vector<Value> environments;
  for (const Value dependent : ListElements(load_slot(kDependents))) {
    const Value environment = alate::load_slot(dependent, 0);
    if (environment != kAbsent) environments.push_back(environment);
  }
  return environments;
}

void BindingRef::prune_dependents(Heap& heap) const {
  std::vector<Value> entries = get_list_elements(load_slot(kDependents));
  std::erase_if(entries, [](Value entry) { return alate::load_slot(entry, 0) == kAbsent; });
  heap.store_slot(*this, kDependents, heap.make_list(entries));
  heap.store_slot(*this, kPruneCountdown,
                  Value::from_fixnum(kMinPruneInterval + std::ssize(entries)));
}

BindingTable BindingTable::create(Heap& heap, Value namespace_id) {
  const Value zero = Value::from_fixnum(0);
  return BindingTable(heap.make_object(
      ObjectType::kVector,
      {heap.make_vector(0, kFalse), zero, zero, ViewRef::create(heap, namespace_id), kFalse,
       BindingRef::create(heap, 0), zero}));
}

int64_t BindingTable::increment_slot(Heap& heap, Slot slot) const {
  const int64_t number = load_slot(value_, slot).get_fixnum() + 1;
  heap.store_slot(value_, slot, Value::from_fixnum(number));
  return number;
}

Value BindingTable::find_unstamped_use(Heap& heap, DefinitionKey key) const {
  const Value uses = load_slot(value_, kUnstampedUses);
  return uses.is_false() ? kAbsent : HashTableRef(uses).find_value(heap, key.get_value());
}

void BindingTable::add_unstamped_use(Heap& heap, DefinitionKey key,
                                     int64_t definition_count) const {
  if (load_slot(value_, kUnstampedUses).is_false())
    heap.store_slot(value_, kUnstampedUses, HashTableRef::create(heap, KeyEquivalence::kEqv));
  if (const Value use = find_unstamped_use(heap, key); use != kAbsent)
    return heap.store_car(use, Value::from_fixnum(get_car(use).get_fixnum() + definition_count));
  HashTableRef(load_slot(value_, kUnstampedUses))
      .store_value(heap, key.get_value(),
                   heap.make_pair(Value::from_fixnum(definition_count), kNull));
}

void BindingTable::check_unstamped_use(Heap& heap, DefinitionKey key, std::string_view name) const {
  const Value use = find_unstamped_use(heap, key);
  if (use == kAbsent || get_car(use).get_fixnum() > 0) return;
  // A process that has migrated may have stored a procedure from another node.
  const bool has_migrated =
      get_global_id(get_view().get_namespace_id()).node != get_local_node_id();
  if (!BoundObject::has_had_shared_cell && !has_migrated) return;
  throw SchemeError(fmt::format(
      "cannot redefine {}: procedures in shared cells would keep the previous definition, because "
      "the program does not name eval or load; pass eval to the procedure that calls it",
      name));
}

void BindingTable::count_definition(Heap& heap, DefinitionKey key) const {
  if (const Value use = find_unstamped_use(heap, key); use != kAbsent)
    heap.store_car(use, Value::from_fixnum(get_car(use).get_fixnum() - 1));
}

BindingRef BindingTable::get_binding(Heap& heap, size_t index) const {
  VectorRef bindings(load_slot(value_, kBindings));
  if (index >= bindings.get_length()) {
    const VectorRef grown = heap.make_vector(2 * index + 8, kFalse);
    for (size_t slot = 0; slot < bindings.get_length(); ++slot) {
      initialize_slot(grown, slot, bindings.load_slot(slot));
    }
    heap.store_slot(value_, kBindings, bindings = grown);
  }
  if (bindings.load_slot(index).is_false())
    heap.store_slot(bindings, index, BindingRef::create(heap, index));
  return BindingRef(bindings.load_slot(index));
}

std::optional<BindingRef> BindingTable::find_binding(size_t index) const {
  const std::span<const Value> bindings = get_elements();
  if (index >= bindings.size() || bindings[index].is_false()) return std::nullopt;
  return BindingRef(bindings[index]);
}

void BindingTable::set_content(Heap& heap, BindingRef binding, Value content) const {
  binding.ensure_dependents_writable();
  if (!is_eqv(binding.get_content(), content)) {
    record_change(heap);
    heap.store_slot(binding, BindingRef::kChangeGeneration, load_slot(value_, kChangeGeneration));
  }
  const int64_t generation = advance_generation(heap);
  if (binding.was_ever_sent()) {
    heap.store_slot(binding, BindingRef::kWasSent, kTrue);
    const size_t index = binding.load_slot(BindingRef::kIndex).get_fixnum();
    get_view().record_change(heap, DefinitionKey::from_binding(index), generation);
  }
  heap.store_slot(binding, BindingRef::kContent, content);
  heap.store_slot(binding, BindingRef::kIsSent, kFalse);
  update_dependents(heap, binding);
}

void BindingTable::update_dependents(Heap& heap, BindingRef binding) const {
  for (const Value dependent : ListElements(binding.load_slot(BindingRef::kDependents))) {
    const Value environment = load_slot(dependent, 0);
    if (environment == kAbsent) continue;
    invalidate_snapshots(EnvironmentRef(environment));
    binding.restore_listing(heap, EnvironmentRef(environment));
    heap.store_slot(environment, load_slot(dependent, 1).get_fixnum(), binding.get_content());
    if (EnvironmentRef(environment).get_code().is_stamped())
      heap.store_slot(environment, EnvironmentRef::kGenerationSlot, load_slot(value_, kGeneration));
  }
}

std::vector<Value> BindingTable::list_bound_environments() const {
  std::vector<Value> environments = BindingRef(load_slot(value_, kEmptyBinding)).list_dependents();
  for (const Value binding : get_elements()) {
    if (!binding.is_false())
      std::ranges::copy(BindingRef(binding).list_dependents(), std::back_inserter(environments));
  }
  return environments;
}

void BindingTable::bind_environment(Heap& heap, EnvironmentRef environment,
                                    std::span<const uint32_t> indexes) const {
  for (size_t index = 0; index < indexes.size(); ++index) {
    initialize_slot(environment, EnvironmentRef::kFirstGlobalSlot + index,
                    get_binding(heap, indexes[index]).get_content());
  }
  add_dependent(heap, environment, indexes);
}

void BindingTable::add_dependent(Heap& heap, EnvironmentRef environment,
                                 std::span<const uint32_t> indexes) const {
  std::vector<Value> bindings;
  for (size_t index = 0; index < indexes.size(); ++index) {
    const std::optional<BindingRef> binding = find_binding(indexes[index]);
    if (!binding) continue;
    bindings.push_back(*binding);
    binding->add_dependent(heap, environment, EnvironmentRef::kFirstGlobalSlot + index);
  }
  if (bindings.empty())
    BindingRef(load_slot(value_, kEmptyBinding)).add_dependent(heap, environment, 0);
  initialize_slot(environment, EnvironmentRef::kBindingsSlot,
                  heap.make_object(ObjectType::kVector, bindings));
  initialize_slot(environment, EnvironmentRef::kGenerationSlot,
                  environment.get_code().is_stamped() ? load_slot(value_, kGeneration) : kFalse);
}

}  // namespace alate
