#include "codec/graph_substitution.h"

#include <boost/unordered/unordered_flat_map.hpp>

#include "codec/flat_graph.h"
#include "data/hash_table.h"

namespace alate {
namespace {

Value copy_object(Heap& heap, Value object) {
  const Value* source = object.get_address();
  const size_t word_count = get_object_word_count(*source);
  Value* words = heap.allocate_words(word_count);
  std::copy_n(source, word_count, words);
  if (!object.is_pair()) *words = get_header(object).remove_flags(Header::kStorageFlags);
  return Value::from_address(words, object.get_tag());
}

}  // namespace

Value substitute_slots(Heap& heap, Value root, const Substitution& substitution) {
  boost::unordered_flat_map<Value, std::vector<Value>> parents = {{root, {}}};
  boost::unordered_flat_map<const Value*, Value> new_slots;
  std::vector<Value> changed_objects;
  for (std::vector<Value> pending = {root}; !pending.empty();) {
    const Value object = pending.back();
    pending.pop_back();
    if (!substitution.is_searched(object)) continue;
    for (const Value& slot : get_sent_slots(object)) {
      if (const Value value = substitution.substitute_slot(object, slot); value != slot) {
        new_slots[&slot] = value;
        changed_objects.push_back(object);
      } else if (slot.is_pointer() && !is_node_object(slot)) {
        const auto [entry, is_new] = parents.try_emplace(slot);
        entry->second.push_back(object);
        if (is_new) pending.push_back(slot);
      }
    }
  }
  heap.charge_fuel(parents.size());
  if (changed_objects.empty()) return root;

  boost::unordered_flat_map<Value, Value> copies;
  while (!changed_objects.empty()) {
    const Value object = changed_objects.back();
    changed_objects.pop_back();
    if (copies.contains(object)) continue;
    copies[object] = copy_object(heap, object);
    std::ranges::copy(parents[object], std::back_inserter(changed_objects));
    if (!HashTableRef::matches(object)) continue;
    const HashTableRef table(object);  // It owns its storage.
    changed_objects.insert(changed_objects.end(), {table.get_entries(), table.get_buckets()});
  }
  for (const auto& [object, copy] : copies) {
    for (const Value& slot : get_sent_slots(object)) {
      Value& target = copy.get_address()[&slot - object.get_address()];
      if (const auto new_slot = new_slots.find(&slot); new_slot != new_slots.end()) {
        target = new_slot->second;
      } else if (const auto child = copies.find(slot); child != copies.end()) {
        target = child->second;
      }
    }
  }
  for (const auto& [object, copy] : copies) {
    if (HashTableRef::matches(copy)) HashTableRef(copy).rehash_keys(heap);
  }
  return copies.at(root);
}

}  // namespace alate
