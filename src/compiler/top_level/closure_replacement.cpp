#include "compiler/top_level/closure_replacement.h"

#include <boost/unordered/unordered_flat_map.hpp>

#include "codec/flat_graph.h"
#include "codec/segments/segment_instance.h"
#include "codec/segments/snapshot.h"
#include "codec/segments/stub_insertion.h"
#include "codec/variable_names.h"
#include "codec/wire/code_blob.h"
#include "compiler/top_level/form_code.h"
#include "compiler/top_level/relinking.h"
#include "data/hash_table.h"
#include "data/lists.h"
#include "objects/ephemeron_table.h"

namespace alate {
namespace {

struct ClosureSlot {
  Value object;
  size_t index;
  ClosureRef closure;
  bool may_be_garbage;  ///< It may belong to a finished form or to a dead weak key.
};

/// A large graph moves into a copy-on-write segment when it is sent, and stays the process's own.
bool is_writable(Value object) {
  if (!is_in_shared_space(object)) return true;
  const SegmentInstance* segment = SegmentInstance::find_containing(object);
  return segment != nullptr && segment->get_kind() == SegmentKind::kCopyOnWrite;
}

bool is_searched(Value object) {
  return is_writable(object) && !EnvironmentRef::matches(object) &&
         !has_type(object, ObjectType::kFrames);
}

struct ClosureUses {
  std::vector<ClosureSlot> slots;
  std::vector<HashTableRef> tables;  ///< Their keys may be among the slots.
};

ClosureUses find_closure_uses(BindingTable bindings, ClosureRoots roots) {
  ClosureUses uses;
  bool may_be_garbage = false;
  const auto add_slots = [&](Value object, Value) {
    if (!is_searched(object) || object == bindings.get_view().get_value()) return false;
    if (HashTableRef::matches(object)) uses.tables.emplace_back(object);
    const std::span<const Value> slots = get_sent_slots(object);
    // The key of an ephemeron is indexed by its address; see copy_weak_entries.
    for (size_t index = has_type(object, ObjectType::kEphemeron) ? 1 : 0; index < slots.size();
         ++index) {
      if (slots[index].is_closure())
        uses.slots.push_back({object, index, ClosureRef(slots[index]), may_be_garbage});
    }
    return true;
  };
  visit_with_variable_names(bindings, add_slots);
  may_be_garbage = true;
  for (const Value list : {roots.tables, roots.programs}) {
    if (list.is_pair()) visit_with_variable_names(list, add_slots);
  }
  return uses;
}

/// Returns the code that `code` becomes if it arrives from another node, unless that is `code`.
const Code* find_older_copy(const Code& code) {
  const NodeBlob* blob = find_code_blob(code);
  const BlobPtr oldest = blob ? NodeBlob::find_published(blob->get_hash()) : nullptr;
  if (!oldest || oldest.get() == blob) return nullptr;
  return &static_cast<const Code&>(NodeBlob::from_pointer(oldest).get_owner());
}

bool have_same_signature(const Code& left_code, const Code& right_code) {
  const CodeDefinition& left = left_code.get_definition();
  const CodeDefinition& right = right_code.get_definition();
  return left.name == right.name && left.required_count == right.required_count &&
         left.has_rest == right.has_rest && left.is_dispatcher == right.is_dispatcher &&
         left.free_count == right.free_count &&
         std::ranges::is_permutation(left.free_names, right.free_names);
}

/// Returns the index in `new_items` of the counterpart of `old_items[index]`: the item with the
/// same rank among the similar ones, if both have equally many.
template <typename T>
std::optional<size_t> find_counterpart(const std::vector<T>& old_items, size_t index,
                                       const std::vector<T>& new_items, auto is_similar) {
  std::vector<size_t> candidates;
  for (size_t candidate = 0; candidate < new_items.size(); ++candidate) {
    if (is_similar(new_items[candidate])) candidates.push_back(candidate);
  }
  if (std::ssize(candidates) != std::ranges::count_if(old_items, is_similar)) return std::nullopt;
  return candidates[std::ranges::count_if(std::span(old_items).first(index), is_similar)];
}

class ClosureReplacer {
 public:
  ClosureReplacer(Heap& heap, bool has_migrated) : heap_(heap), has_migrated_(has_migrated) {}

  struct Lambda {
    const Code* code = nullptr;
    Value environment = kFalse;
  };

  void match_form(FormCodeRef old_form, Lambda thunk) {
    form_keys_.insert(old_form.get_key());
    match_lambdas(old_form.get_code(), old_form.get_generation(), thunk);
  }

  /// Returns the generation after those of `old_code` and its nested lambdas, which took theirs in
  /// preorder from `generation` on.
  int64_t match_lambdas(const Code& old_code, int64_t generation, Lambda new_lambda) {
    new_lambdas_[make_lambda_key(old_code, generation)] = new_lambda;
    if (old_code.is_stamped()) {
      ++generation;
    } else if (const Code* copy = has_migrated_ ? find_older_copy(old_code) : nullptr;
               copy && !new_lambdas_.contains(copy->get_value())) {
      match_lambdas(*copy, generation, new_lambda);
    }
    const std::vector<const Code*>& children = old_code.get_definition().children;
    for (size_t index = 0; index < children.size(); ++index) {
      generation =
          match_lambdas(*children[index], generation, find_new_child(children, index, new_lambda));
    }
    return generation;
  }

  Value replace_closures(BindingTable bindings, ClosureRoots roots, Value weak_entries) {
    auto [slots, tables] = find_closure_uses(bindings, roots);
    const std::vector<Value> environments = bindings.list_bound_environments();
    bound_environments_.insert(environments.begin(), environments.end());
    for (const ClosureSlot& slot : slots) add_replacement(bindings.get_view(), slot);
    std::erase_if(tables, [&](HashTableRef table) { return !reaches_replaced_closure(table); });
    std::vector<BindingRef> replaced_bindings;
    for (const Value binding : bindings.get_elements()) {
      if (binding.is_false()) continue;
      // An environment may call a relinked copy in place of the stub in a binding.
      const Value content = BindingRef(binding).get_content();
      if (new_closures_.contains(content) || StubRef::matches(content))
        replaced_bindings.emplace_back(binding);
    }
    const std::vector<Value> outdated_sites = list_outdated_sites(bindings.get_view());
    // These may throw a request to retry, so they precede every store.
    for (const Value environment : outdated_sites) Heap::ensure_writable(environment);
    if (!weak_entries.is_false()) copy_weak_entries(EphemeronTable(weak_entries));
    for (const HashTableRef table : tables) {
      Heap::ensure_writable(table);
      Heap::ensure_writable(table.get_entries());
      Heap::ensure_writable(table.get_buckets());
    }
    for (const BindingRef binding : replaced_bindings) binding.ensure_dependents_writable();
    for (const ClosureSlot& slot : slots) {
      if (new_closures_.contains(slot.closure)) Heap::ensure_writable(slot.object);
    }
    for (const BindingRef binding : replaced_bindings) {
      const auto entry = new_closures_.find(binding.get_content());
      if (entry == new_closures_.end()) {
        bindings.update_dependents(heap_, binding);
        continue;
      }
      const bool is_sent = binding.is_sent();
      bindings.set_content(heap_, binding, entry->second);
      if (is_sent) binding.mark_sent();
    }
    for (const ClosureSlot& slot : slots) {
      if (new_closures_.contains(slot.closure)) store_closure(slot, new_closures_.at(slot.closure));
    }
    for (const auto& [old_closure, new_closure] : new_closures_) {
      if (!StubRef::matches(new_closure))
        copy_free_variables(heap_, ClosureRef(old_closure), ClosureRef(new_closure));
    }
    for (const Value environment : outdated_sites) {
      invalidate_snapshots(EnvironmentRef(environment));
      heap_.store_slot(environment, EnvironmentRef::kStampSlot,
                       StampRef::from_environment(environment).mark_outdated());
    }
    record_new_lambdas(bindings);
    bindings.record_change(heap_);
    for (const HashTableRef table : tables) table.rehash_keys(heap_);
    return heap_.make_list(stale_names_);
  }

 private:
  static Lambda find_new_child(const std::vector<const Code*>& children, size_t index,
                               Lambda parent) {
    if (!parent.code) return {};
    const std::vector<const Code*>& new_children = parent.code->get_definition().children;
    const auto new_index = find_counterpart(children, index, new_children, [&](const Code* code) {
      return have_same_signature(*code, *children[index]);
    });
    if (!new_index) return {};
    const Code* code = new_children[*new_index];
    if (!code->needs_environment()) return {code};
    return {code, load_slot(parent.environment,
                            EnvironmentRef::get_child_slot(*parent.code, *new_index))};
  }

  Value make_closure(Lambda lambda) {
    std::vector<Value> slots{lambda.code->get_value(), lambda.environment};
    slots.resize(ClosureRef::kFirstFreeSlot + lambda.code->get_definition().free_count, kFalse);
    return heap_.make_object(ObjectType::kClosure, slots);
  }

  bool is_bound_closure(ClosureRef closure) const {
    const Value environment = closure.get_environment();
    return environment.is_false() ? !keeps_definitions(closure)
                                  : bound_environments_.contains(environment);
  }

  void add_replacement(ViewRef view, const ClosureSlot& slot) {
    const ClosureRef closure = slot.closure;
    if (new_closures_.contains(closure) || !is_bound_closure(closure)) return;
    const Code& code = closure.get_code();
    const StampRef stamp = StampRef::from_closure(closure);
    const auto found = new_lambdas_.find(make_lambda_key(code, stamp.get_generation()));
    if (found != new_lambdas_.end() && found->second.code != nullptr) {
      new_closures_[closure] = make_closure(found->second);
      return;
    }
    const auto name = find_replaced_name(heap_, view, stamp);
    if (!name && found == new_lambdas_.end()) return;
    if (name) new_closures_[closure] = make_stale_procedure(heap_, code, name);
    if (slot.may_be_garbage && found == new_lambdas_.end()) return;
    if (std::ranges::count(stale_names_, code.get_definition().name) == 0)
      stale_names_.push_back(code.get_definition().name);
  }

  /// Returns the environments of the update sites whose latest compilation has no counterpart.
  std::vector<Value> list_outdated_sites(ViewRef view) const {
    std::vector<Value> environments;
    for (const Value environment : bound_environments_) {
      const Value name = EnvironmentRef(environment).get_code().get_definition().name;
      if (!is_symbol(name) || !get_symbol_name(name).starts_with(kUpdateSitePrefix)) continue;
      int64_t generation = StampRef::from_environment(environment).get_generation();
      const Value latest = view.get_definitions().find_value(
          heap_, DefinitionKey::from_lambda(generation).get_value());
      if (latest.is_closure())
        generation = StampRef::from_closure(ClosureRef(latest)).get_generation();
      const auto found = new_lambdas_.find(Value::from_fixnum(generation));
      if (found != new_lambdas_.end() && found->second.code == nullptr)
        environments.push_back(environment);
    }
    return environments;
  }

  /// For the closures in shared cells.
  void record_new_lambdas(BindingTable bindings) {
    // A process that is sent only a part of the view must not find an intermediate version.
    const HashTableRef definitions = bindings.get_view().get_definitions();
    std::vector<std::pair<Value, Lambda>> updates;
    definitions.visit_entries([&](Value key, Value closure) {
      const int64_t generation = StampRef::from_closure(ClosureRef(closure)).get_generation();
      const auto found = new_lambdas_.find(Value::from_fixnum(generation));
      if (found != new_lambdas_.end()) updates.emplace_back(key, found->second);
    });
    for (const auto& [key, lambda] : updates) {
      definitions.delete_key(heap_, key);
      if (lambda.code != nullptr) definitions.store_value(heap_, key, make_closure(lambda));
    }
    for (const auto& [key, lambda] : new_lambdas_) {
      if (lambda.code == nullptr || !key.is_fixnum() || form_keys_.contains(key)) continue;
      bindings.get_view().record_new_lambda(heap_, key.get_fixnum(), make_closure(lambda),
                                            bindings.advance_generation(heap_));
    }
  }

  bool reaches_replaced_closure(HashTableRef table) const {
    bool is_found = false;
    visit_with_variable_names(table.get_entries(), [&](Value object, Value) {
      is_found |= new_closures_.contains(object);
      return !is_found && is_searched(object);
    });
    return is_found;
  }

  void copy_weak_entries(EphemeronTable table) {
    for (const auto& [old_closure, new_closure] : new_closures_) {
      const Value entries = table.find_value(heap_, old_closure);
      if (entries != kAbsent) table.set_value(heap_, new_closure, entries);
    }
  }

  void store_closure(const ClosureSlot& slot, Value closure) {
    if (!slot.object.is_pair()) return heap_.store_slot(slot.object, slot.index, closure);
    slot.index == 0 ? heap_.store_car(slot.object, closure) : heap_.store_cdr(slot.object, closure);
  }

  Heap& heap_;
  bool has_migrated_;
  boost::unordered_flat_map<Value, Lambda> new_lambdas_;  ///< By make_lambda_key.
  boost::unordered_flat_map<Value, Value> new_closures_;
  boost::unordered_flat_set<Value> bound_environments_;
  boost::unordered_flat_set<Value> form_keys_;
  std::vector<Value> stale_names_;
};

}  // namespace

std::set<const Code*> list_closure_codes(BindingTable bindings, ClosureRoots roots) {
  std::set<const Code*> codes;
  for (const ClosureSlot& slot : find_closure_uses(bindings, roots).slots)
    codes.insert(&ClosureRef(skip_stub(slot.closure)).get_code());
  return codes;
}

bool contains_any_code(const Code& code, const std::set<const Code*>& codes) {
  return codes.contains(&code) || codes.contains(find_older_copy(code)) ||
         std::ranges::any_of(code.get_definition().children,
                             [&](const Code* child) { return contains_any_code(*child, codes); });
}

Value replace_closures(Heap& heap, BindingTable bindings, ClosureRoots roots, Value replacements,
                       Value weak_entries, bool has_migrated) {
  ClosureReplacer replacer(heap, has_migrated);
  for (const Value replacement : ListElements(replacements)) {
    ClosureReplacer::Lambda lambda;
    if (const Value thunk = get_cdr(replacement); thunk.is_closure())
      lambda = {&ClosureRef(thunk).get_code(), ClosureRef(thunk).get_environment()};
    replacer.match_form(FormCodeRef(get_car(replacement)), lambda);
  }
  return replacer.replace_closures(bindings, roots, weak_entries);
}

}  // namespace alate
