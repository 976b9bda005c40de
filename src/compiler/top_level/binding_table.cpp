#include "compiler/top_level/binding_table.h"

#include <boost/unordered/unordered_flat_set.hpp>

#include "codec/segments/snapshot.h"
#include "data/lists.h"
#include "value/symbol.h"

namespace alate {
namespace {

constexpr int64_t kMinPruneInterval = 16;

}  // namespace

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

bool has_incomplete_listing(Value object) {
  if (!EnvironmentRef::matches(object) || is_in_shared_space(object)) return false;
  const EnvironmentRef environment(object);
  return environment.get_code().get_definition().global_names.size() >
         environment.get_bindings().size();
}

Value make_variable_cell(Heap& heap, std::string_view name, Value content) {
  return heap.make_object(ObjectType::kVariable, {content, intern_symbol(name)});
}

void BindingRef::ensure_dependents_writable() const {
  // An environment that a large graph reaches may have moved into a copy-on-write segment.
  for (const Value environment : list_dependents()) Heap::ensure_writable(environment);
}

void BindingRef::set_content(Heap& heap, Value content) const {
  ensure_dependents_writable();
  heap.store_slot(*this, kContent, content);
  heap.store_slot(*this, kIsSent, kFalse);
  for (const Value dependent : ListElements(load_slot(kDependents))) {
    const Value environment = alate::load_slot(dependent, 0);
    if (environment == kAbsent) continue;
    invalidate_snapshots(EnvironmentRef(environment));
    restore_listing(heap, EnvironmentRef(environment));
    heap.store_slot(environment, alate::load_slot(dependent, 1).get_fixnum(), content);
  }
}

void BindingRef::add_environment(Heap& heap, Slot list_slot, Value environment,
                                 Value slot_index) const {
  const int64_t countdown = load_slot(kPruneCountdown).get_fixnum() - 1;
  heap.store_slot(*this, kPruneCountdown, Value::from_fixnum(countdown));
  if (countdown <= 0) prune_dependents(heap);
  const Value entry = heap.make_object(ObjectType::kEphemeron, {environment, slot_index});
  heap.store_slot(*this, list_slot, heap.make_pair(entry, load_slot(list_slot)));
}

void BindingRef::add_dependent(Heap& heap, EnvironmentRef environment, size_t slot_index) const {
  add_environment(heap, kDependents, environment,
                  Value::from_fixnum(static_cast<int64_t>(slot_index)));
}

void BindingRef::add_bound_copy(Heap& heap, EnvironmentRef original, EnvironmentRef copy) const {
  for (const Value dependent : ListElements(load_slot(kDependents))) {
    if (alate::load_slot(dependent, 0) == original.get_value())
      return add_environment(heap, kBoundCopies, copy, alate::load_slot(dependent, 1));
  }
}

std::vector<std::pair<Value, size_t>> BindingRef::list_bound_copies() const {
  std::vector<std::pair<Value, size_t>> copies;
  for (const Value entry : ListElements(load_slot(kBoundCopies))) {
    if (const Value copy = alate::load_slot(entry, 0); copy != kAbsent)
      copies.emplace_back(copy, alate::load_slot(entry, 1).get_fixnum());
  }
  return copies;
}

void BindingRef::preserve_bound_copies(Heap& heap) const {
  for (const Value entry : ListElements(load_slot(kBoundCopies))) heap.preserve_key(entry);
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
  int64_t countdown = kMinPruneInterval;
  for (const Slot list_slot : {kDependents, kBoundCopies}) {
    std::vector<Value> entries = get_list_elements(load_slot(list_slot));
    std::erase_if(entries, [](Value entry) { return alate::load_slot(entry, 0) == kAbsent; });
    heap.store_slot(*this, list_slot, heap.make_list(entries));
    countdown += std::ssize(entries);
  }
  heap.store_slot(*this, kPruneCountdown, Value::from_fixnum(countdown));
}

BindingRef BindingTable::get_binding(Heap& heap, size_t index) const {
  VectorRef bindings(get_car(value_));
  if (index >= bindings.get_length()) {
    const VectorRef grown = heap.make_vector(2 * index + 8, kFalse);
    for (size_t slot = 0; slot < bindings.get_length(); ++slot) {
      initialize_slot(grown, slot, bindings.load_slot(slot));
    }
    heap.store_car(value_, bindings = grown);
  }
  if (bindings.load_slot(index).is_false()) {
    const Value binding =
        heap.make_object(ObjectType::kVector,
                         {kFalse, kUnbound, kFalse, kNull, Value::from_fixnum(kMinPruneInterval),
                          kFalse, kFalse, kFalse, kNull});
    heap.store_slot(bindings, index, binding);
  }
  return BindingRef(bindings.load_slot(index));
}

void BindingTable::bind_environment(Heap& heap, EnvironmentRef environment,
                                    std::span<const size_t> indexes) const {
  const VectorRef bindings = heap.make_vector(indexes.size(), kFalse);
  initialize_slot(environment, EnvironmentRef::kBindingsSlot, bindings);
  for (size_t index = 0; index < indexes.size(); ++index) {
    const BindingRef binding = get_binding(heap, indexes[index]);
    initialize_slot(bindings, index, binding);
    initialize_slot(environment, EnvironmentRef::kFirstGlobalSlot + index, binding.get_content());
    binding.add_dependent(heap, environment, EnvironmentRef::kFirstGlobalSlot + index);
  }
}

void BindingTable::restore_listings(Heap& heap, std::span<const Value> objects) const {
  boost::unordered_flat_set<Value> candidates;
  for (const Value object : objects) {
    if (has_incomplete_listing(object)) candidates.insert(object);
  }
  if (candidates.empty()) return;
  for (const Value binding : get_elements()) {
    if (binding.is_false()) continue;
    for (const Value dependent : BindingRef(binding).list_dependents()) {
      if (candidates.contains(dependent))
        BindingRef(binding).restore_listing(heap, EnvironmentRef(dependent));
    }
  }
}

}  // namespace alate
