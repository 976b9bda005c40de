#include "compiler/top_level/bound_copies.h"

#include <boost/unordered/unordered_map.hpp>

#include "codec/flat_graph.h"
#include "codec/promise_copies.h"
#include "codec/segments/cell_sharing.h"
#include "codec/segments/segment_instance.h"
#include "codec/segments/snapshot.h"
#include "data/hash_table.h"

namespace alate {
namespace {

bool is_data(Value object) { return !object.is_closure() && !EnvironmentRef::matches(object); }

bool is_copy_on_write(Value object) {
  return SegmentInstance::find_containing(object)->get_kind() == SegmentKind::kCopyOnWrite;
}

/// A read-only promise is memoized by the address of its state, which is therefore never replaced.
bool is_memoized_state(Value object) { return object.is_pair() && has_promise_copy(object); }

/// Frames keep their code, and a promise keeps its state while it is being forced.
bool may_reach_bound_copy(Value object, bool has_migrated) {
  const SegmentInstance* segment = SegmentInstance::find_containing(object);
  if (segment == nullptr || is_node_object(object) || has_type(object, ObjectType::kFrames) ||
      (is_memoized_state(object) && find_forced_state(object) == kAbsent))
    return false;
  return (is_copy_on_write(object) || find_own_origin(object) != nullptr ||
          (has_migrated && segment->get_kind() == SegmentKind::kCellContent)) &&
         (EnvironmentRef::matches(object) || segment->get_reach().has_environment);
}

class DetachPlanner {
 public:
  DetachPlanner(Heap& heap, BindingTable bindings, const DetachRequest& request)
      : heap_(heap), bindings_(bindings), request_(request) {}

  DetachPlan make_plan(std::span<const Value> roots) {
    if (request_.has_migrated) load_migrated_linkages();
    find_referrers(roots);
    NameMap objects = list_reaching_objects(/*includes_data=*/true, stale_environments_);
    if (!request_.includes_data) {
      plan_.has_attached_data = std::ranges::any_of(objects, [](const auto& entry) {
        return is_data(entry.first) && !is_copy_on_write(entry.first);
      });
      objects.clear();
    }
    objects.merge(list_reaching_objects(/*includes_data=*/false, affected_environments_));
    for (const auto& [object, name] : objects) {
      if (is_copy_on_write(object))
        heap_.get_segment_use().segments_to_copy.insert(SegmentInstance::find_containing(object));
    }
    if (!heap_.get_segment_use().segments_to_copy.empty()) return plan_;
    for (const auto& [object, name] : objects) {
      if (is_memoized_state(object)) continue;
      copy_object(object);
      if (!is_data(object)) continue;
      if (ContentOrigin* origin = find_own_origin(object))
        origin->detaching_names.emplace(object, name);
      if (std::ranges::any_of(get_sent_slots(object), [&](Value slot) {
            return slot.is_closure() && objects.contains(slot);
          }))
        plan_.detached_data.emplace_back(object, name);
    }
    for (const auto& [object, copy] : plan_.replacements) link_copy(object, copy);
    // The data that stays attached needs the record at a later definition.
    for (const Value binding : bindings_.get_elements()) {
      if (!request_.includes_data && !binding.is_false())
        BindingRef(binding).preserve_bound_copies(heap_);
    }
    // A snapshot from before the first send may include an environment that is now replaced.
    if (!objects.empty()) ++snapshot_epoch;
    return plan_;
  }

 private:
  /// From an object to the name of a redefined variable that it reaches.
  using NameMap = boost::unordered_flat_map<Value, Value>;

  void load_migrated_linkages() {
    const std::span<const Value> bindings = bindings_.get_elements();
    for (size_t index = 0; index < bindings.size(); ++index) {
      if (bindings[index].is_false()) continue;
      for (const auto& [copy, slot_index] : BindingRef(bindings[index]).list_bound_copies()) {
        std::vector<size_t>& indexes = migrated_linkages_[copy].binding_indexes;
        indexes.resize(EnvironmentRef(copy).get_code().get_definition().global_names.size(),
                       SIZE_MAX);
        indexes.at(slot_index - EnvironmentRef::kFirstGlobalSlot) = index;
      }
    }
    // An original that a large send moved may have listed only some of its bindings.
    boost::unordered::erase_if(migrated_linkages_, [](const auto& entry) {
      return std::ranges::count(entry.second.binding_indexes, SIZE_MAX) != 0;
    });
  }

  /// Returns null unless `object` is a bound copy.
  const CodeLinkage* find_linkage(Value object) const {
    if (const auto entry = migrated_linkages_.find(object); entry != migrated_linkages_.end())
      return &entry->second;
    if (!is_bound_copy(object)) return nullptr;
    const CodeLinkage* linkage = CodeLinkage::find_attached(EnvironmentRef(object).get_code());
    return linkage != nullptr && linkage->namespace_id == request_.namespace_id ? linkage : nullptr;
  }

  void find_referrers(std::span<const Value> roots) {
    std::vector<Value> pending;
    const auto add_object = [&](Value object) {
      if (!may_reach_bound_copy(object, request_.has_migrated)) return false;
      if (referrers_.try_emplace(object).second) pending.push_back(object);
      return true;
    };
    std::ranges::for_each(roots, add_object);
    while (!pending.empty()) {
      const Value object = pending.back();
      pending.pop_back();
      if (const CodeLinkage* linkage = find_linkage(object))
        classify_environment(EnvironmentRef(object), *linkage);
      for (const Value slot : get_sent_slots(object)) {
        if (add_object(slot)) referrers_[slot].push_back(object);
      }
    }
  }

  void classify_environment(EnvironmentRef environment, const CodeLinkage& linkage) {
    plan_.has_bound_copy = true;
    const std::vector<Value>& names = environment.get_code().get_definition().global_names;
    for (size_t index = 0; index < names.size(); ++index) {
      if (request_.binding_index && request_.binding_index != linkage.binding_indexes[index])
        continue;
      affected_environments_.emplace(environment, names[index]);
      if (get_sent_slots(environment)[index] != kUnbound)
        stale_environments_.emplace(environment, names[index]);
    }
  }

  NameMap list_reaching_objects(bool includes_data, NameMap objects) const {
    std::vector<std::pair<Value, Value>> pending(objects.begin(), objects.end());
    while (!pending.empty()) {
      const auto [object, name] = pending.back();
      pending.pop_back();
      for (const Value referrer : referrers_.at(object)) {
        if ((includes_data || !is_data(referrer) || is_copy_on_write(referrer)) &&
            objects.emplace(referrer, name).second)
          pending.emplace_back(referrer, name);
      }
    }
    return objects;
  }

  void copy_object(Value object) {
    const Value* source = object.get_address();
    const size_t word_count = get_object_word_count(*source);
    Value* words = heap_.allocate_words(word_count);
    std::copy_n(source, word_count, words);
    plan_.replacements[object] = Value::from_address(words, object.get_tag());
    if (!HashTableRef::matches(object)) return;
    // A private table must be able to write its storage.
    copy_object(HashTableRef(object).get_entries());
    copy_object(HashTableRef(object).get_buckets());
  }

  void link_copy(Value object, Value copy) {
    if (const CodeLinkage* linkage = find_linkage(object))
      bindings_.bind_environment(heap_, EnvironmentRef(copy), linkage->binding_indexes);
    if (has_type(object, ObjectType::kPromise))
      initialize_slot(copy, 0, resolve_promise_state(object));
    for (const Value& slot : get_sent_slots(copy)) {
      if (const auto entry = plan_.replacements.find(slot); entry != plan_.replacements.end())
        const_cast<Value&>(slot) = entry->second;
    }
  }

  Heap& heap_;
  BindingTable bindings_;
  DetachRequest request_;
  DetachPlan plan_;
  boost::unordered_flat_map<Value, std::vector<Value>> referrers_;
  boost::unordered_map<Value, CodeLinkage> migrated_linkages_;
  NameMap affected_environments_;
  /// Those of them in which the variable is bound. In the others its use raises.
  NameMap stale_environments_;
};

}  // namespace

DetachPlan plan_detachment(Heap& heap, BindingTable bindings, std::span<const Value> roots,
                           const DetachRequest& request) {
  return DetachPlanner(heap, bindings, request).make_plan(roots);
}

Value find_detaching_name(Value object) {
  const ContentOrigin* origin = find_own_origin(object);
  if (origin == nullptr) return kFalse;
  const auto entry = origin->detaching_names.find(object);
  return entry == origin->detaching_names.end() ? kFalse : entry->second;
}

}  // namespace alate
