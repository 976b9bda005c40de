#include "compiler/top_level/definition_view.h"

#include "data/hashing.h"

namespace alate {

DefinitionKey DefinitionKey::from_builtin_name(std::string_view name) {
  return {compute_bytes_hash(name) % (UINT32_MAX / kKindCount), kBuiltinName};
}

bool ViewRef::matches(Value value) {
  const auto is_table = [&](Slot slot) {
    const Value table = alate::load_slot(value, slot);
    return HashTableRef::matches(table) &&
           HashTableRef(table).get_equivalence() == KeyEquivalence::kEqv;
  };
  return VectorRef::matches(value) && VectorRef(value).get_length() == kSlotCount &&
         alate::load_slot(value, kGeneration).is_fixnum() && is_table(kChanges) &&
         is_table(kDefinitions);
}

ViewRef ViewRef::create(Heap& heap, Value namespace_id, int64_t generation, Value changes,
                        Value definitions) {
  return ViewRef(heap.make_object(
      ObjectType::kVector, {namespace_id, Value::from_fixnum(generation), changes, definitions}));
}

ViewRef ViewRef::create(Heap& heap, Value namespace_id) {
  return create(heap, namespace_id, 0, HashTableRef::create(heap, KeyEquivalence::kEqv),
                HashTableRef::create(heap, KeyEquivalence::kEqv));
}

bool ViewRef::has_changed(Heap& heap, DefinitionKey key, int64_t known_generation) const {
  if (get_generation() <= known_generation) return false;
  const Value generation = get_changes().find_value(heap, key.get_value());
  return generation.is_fixnum() && generation.get_fixnum() > known_generation;
}

void ViewRef::record_change(Heap& heap, DefinitionKey key, int64_t generation) const {
  get_changes().store_value(heap, key.get_value(), Value::from_fixnum(generation));
  raise_generation(heap, generation);
}

void ViewRef::record_new_lambda(Heap& heap, int64_t old_generation, Value closure,
                                int64_t generation) const {
  get_definitions().store_value(heap, DefinitionKey::from_lambda(old_generation).get_value(),
                                closure);
  raise_generation(heap, generation);
}

void ViewRef::raise_generation(Heap& heap, int64_t generation) const {
  heap.store_slot(*this, kGeneration, Value::from_fixnum(std::max(generation, get_generation())));
}

}  // namespace alate
