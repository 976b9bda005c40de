#include "codec/segments/stub_insertion.h"

#include <boost/unordered/unordered_flat_set.hpp>

#include "bytecode/procedure_stub.h"
#include "codec/flatten.h"
#include "codec/promise_copies.h"
#include "codec/segments/segment_instance.h"

namespace alate {
namespace {

StubResolver stub_resolver = {skip_stub, [] { return false; }, [](Value) { return false; }};

/// Whether the shared `object` may hold a closure that has no stub yet.
bool may_hold_plain_closure(Value object) {
  const SegmentInstance* segment = SegmentInstance::find_containing(object);
  return segment != nullptr && !keeps_definitions(object) &&
         segment->get_kind() != SegmentKind::kCellContent && segment->get_reach().has_closure;
}

bool is_searched(Value object) {
  if (!object.is_pointer() || StubRef::matches(object)) return false;
  if (is_in_shared_space(object) ? !may_hold_plain_closure(object) : is_private_bound_value(object))
    return false;
  const auto is_frames = [](Value slot) { return has_type(slot, ObjectType::kFrames); };
  const std::span<const Value> slots = get_sent_slots(object);
  return !slots.empty() && !is_frames(object) &&
         !(object.is_closure() && std::ranges::any_of(slots, is_frames));
}

/// A read-only promise has the state that the running process has computed.
Value resolve_slot(Value object, Value slot) {
  return has_type(object, ObjectType::kPromise) && is_in_shared_space(object) &&
                 slot == load_slot(object, 0)
             ? resolve_promise_state(object)
             : slot;
}

/// Whether a `define` in the running process updates the private `closure`.
bool is_bound_closure(ClosureRef closure) {
  const Value environment = skip_empty_environment(closure.get_environment());
  if (is_in_shared_space(closure)) return false;
  return environment.is_false() ||
         (!is_in_shared_space(environment) &&
          !load_slot(environment, EnvironmentRef::kBindingsSlot).is_false());
}

bool is_outdated_original(Value value) {
  return is_active_stub(value) && StubRef(value).has_replaced_original() &&
         stub_resolver.is_outdated_original(value);
}

class StubPlanner {
 public:
  StubPlanner(Heap& heap, ContentOrigin origin) : heap_(heap), origin_(origin) {}

  void search_graph(std::span<const Value> roots) {
    for (const Value root : roots) add_reference(root, /*is_callee=*/false);
    while (!pending_.empty()) {
      const Value object = pending_.back();
      pending_.pop_back();
      const bool has_callees = is_stamped_environment(object);
      for (const Value stored_slot : get_sent_slots(object)) {
        const Value slot = resolve_slot(object, stored_slot);
        if (add_reference(slot, has_callees)) references_.emplace_back(slot, object);
      }
    }
    heap_.charge_fuel(visited_.size());
  }

  StubReplacements make_replacements() {
    StubReplacements replacements;
    if (targets_.empty() && renewed_stubs_.empty()) return replacements;
    for (const Value object : list_changed_objects()) replacements[object] = copy_object(object);
    std::vector<std::pair<Value, Value>> copies(replacements.begin(), replacements.end());
    for (const Value closure : targets_) {
      replacements[closure] =
          make_stub(heap_, ClosureRef(closure).get_code(), apply_replacement(replacements, closure),
                    origin_ == ContentOrigin::kFirstSend && is_bound_closure(ClosureRef(closure)));
    }
    for (const auto& [stub, closure] : renewed_stubs_) {
      const Value new_stub = apply_replacement(replacements, closure);
      replacements[stub] = new_stub;
    }
    for (const auto& [object, copy] : copies) {
      for (const Value& slot : get_sent_slots(copy))
        const_cast<Value&>(slot) = apply_replacement(replacements, resolve_slot(object, slot));
      if (EnvironmentRef::matches(copy)) bypass_new_stubs(EnvironmentRef(copy));
    }
    return replacements;
  }

 private:
  /// Returns whether `value` may be replaced.
  bool add_reference(Value value, bool is_callee) {
    if (origin_ == ContentOrigin::kStore && is_outdated_original(value)) {
      const Value closure = resolve_stub(value);
      renewed_stubs_[value] = closure;
      add_reference(closure, /*is_callee=*/false);
      return true;
    }
    const bool is_stamped = follows_definitions(value);
    if (is_stamped && !is_callee) targets_.insert(value);
    if (!is_searched(value)) return is_stamped;
    if (visited_.insert(value).second) pending_.push_back(value);
    return true;
  }

  /// Returns the objects that reach a reference to one of `targets_` or `renewed_stubs_`.
  boost::unordered_flat_set<Value> list_changed_objects() {
    const auto get_referent_bits = [](const auto& reference) { return reference.first.get_bits(); };
    std::ranges::sort(references_, {}, get_referent_bits);
    boost::unordered_flat_set<Value> objects;
    std::vector<Value> pending(targets_.begin(), targets_.end());
    for (const auto& [stub, closure] : renewed_stubs_) pending.push_back(stub);
    while (!pending.empty()) {
      const uint64_t bits = pending.back().get_bits();
      pending.pop_back();
      for (const auto& [referent, referrer] :
           std::ranges::equal_range(references_, bits, {}, get_referent_bits)) {
        if (objects.insert(referrer).second) pending.push_back(referrer);
      }
    }
    return objects;
  }

  /// Makes calls within the content, such as recursive ones, as fast as any other.
  static void bypass_new_stubs(EnvironmentRef environment) {
    const Code& code = environment.get_code();
    const std::span<const Value> globals = environment.get_globals();
    for (size_t index = 0; code.is_stamped() && index < globals.size(); ++index) {
      if (StubRef::matches(globals[index]) && !is_in_shared_space(globals[index]) &&
          is_only_called(code, index))
        initialize_slot(environment, EnvironmentRef::kFirstGlobalSlot + index,
                        skip_stub(globals[index]));
    }
  }

  Value copy_object(Value object) {
    const Value* source = object.get_address();
    const size_t word_count = get_object_word_count(*source);
    Value* words = heap_.allocate_words(word_count);
    std::copy_n(source, word_count, words);
    if (!object.is_pair()) *words = Header(*words).remove_flags(Header::kStorageFlags);
    const Value copy = Value::from_address(words, object.get_tag());
    if (EnvironmentRef::matches(copy)) {
      EnvironmentRef(object).mark_bindings_sent();
      initialize_slot(copy, EnvironmentRef::kBindingsSlot, kFalse);
      initialize_slot(copy, EnvironmentRef::kSnapshotSlot, kFalse);
    }
    return copy;
  }

  Heap& heap_;
  ContentOrigin origin_;
  boost::unordered_flat_set<Value> visited_;
  std::vector<Value> pending_;
  std::vector<std::pair<Value, Value>> references_;  ///< An object, and one that refers to it.
  boost::unordered_flat_set<Value> targets_;
  boost::unordered_flat_map<Value, Value> renewed_stubs_;  ///< To the closure that each calls.
};

/// Whether the value that `graph` is a copy of may need a stub. It is far cheaper than a search.
bool may_need_stubs(const FlatGraph& graph) {
  if (!Code::has_had_stamped_code()) return false;
  const auto has_stamped_code = [](Value object) {
    return object.is_closure() && ClosureRef(object).get_code().is_stamped();
  };
  bool is_found = false;
  const auto check_slot = [&](Value slot) {
    if (is_found || !slot.is_pointer()) return;
    is_found = is_offset(slot) ? has_stamped_code(resolve_offset(slot, graph.words.data()))
                               : follows_definitions(slot) || may_hold_plain_closure(slot) ||
                                     is_outdated_original(slot);
  };
  check_slot(graph.root);
  scan_slots(graph.words, check_slot);
  return is_found;
}

}  // namespace

Value flatten_content(Heap& heap, GraphCopy& copy, Value value) {
  const Value root = flatten_value(heap, copy, value, /*moves_large_graphs=*/false);
  if (!may_need_stubs({root, copy.get_words()})) return root;
  const Value content =
      apply_replacement(plan_stubs(heap, {&value, 1}, ContentOrigin::kStore), value);
  if (content == value) return root;
  copy.clear();
  return flatten_value(heap, copy, content, /*moves_large_graphs=*/false);
}

StubReplacements plan_stubs(Heap& heap, std::span<const Value> roots, ContentOrigin origin) {
  StubPlanner planner(heap, origin);
  planner.search_graph(roots);
  return planner.make_replacements();
}

Value make_stub(Heap& heap, const Code& code, Value target, bool has_replaced_original) {
  return heap.make_object(ObjectType::kClosure, {obtain_stub_code(code).get_value(), kFalse, target,
                                                 Value::from_boolean(has_replaced_original)});
}

bool keeps_definitions(Value object) {
  const SegmentInstance* segment = SegmentInstance::find_containing(object);
  return segment != nullptr && (segment->get_kind() == SegmentKind::kFrozen ||
                                segment->get_kind() == SegmentKind::kDataset);
}

bool follows_definitions(Value value) {
  return is_stamped_closure(value) && !keeps_definitions(value) &&
         !keeps_definitions(ClosureRef(value).get_environment());
}

bool may_reach_stamp(const SegmentInstance& segment, Value object) {
  return Code::has_had_stamped_code() && !keeps_definitions(object) &&
         (is_stamped_environment(object) || is_stamped_closure(object) ||
          segment.get_reach().has_closure);
}

bool is_active_stub(Value value) {
  if (!StubRef::matches(value) || !StubRef(value).get_target().is_closure()) return false;
  const SegmentInstance* segment = SegmentInstance::find_containing(value);
  return segment != nullptr && segment->get_kind() == SegmentKind::kCellContent;
}

void set_stub_resolver(StubResolver resolver) { stub_resolver = resolver; }

const StubResolver& get_stub_resolver() { return stub_resolver; }

Value resolve_stub(Value value) {
  return is_active_stub(value) ? stub_resolver.resolve_stub(value) : skip_stub(value);
}

}  // namespace alate
