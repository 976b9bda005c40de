#include "compiler/top_level/relinking.h"

#include <fmt/format.h>

#include <boost/unordered/unordered_flat_map.hpp>

#include "codec/segments/stub_insertion.h"
#include "compiler/top_level/builtin_library.h"
#include "value/error.h"
#include "value/symbol.h"

namespace alate {
namespace {

StampRef get_stamp(ClosureRef closure) { return StampRef::from_closure(closure); }
StampRef get_stamp(EnvironmentRef environment) { return StampRef::from_environment(environment); }

/// The entry of a shared `object` in the cache is (object . result). Its key is a fixnum, so that a
/// lookup never rehashes the table.
Value make_cache_key(Value object) {
  return Value::from_fixnum(static_cast<int64_t>(object.get_bits()));
}

void store_cached_result(Heap& heap, HashTableRef cache, Value object, Value result) {
  cache.store_value(heap, make_cache_key(object), heap.make_pair(object, result));
}

/// Returns kAbsent if there is none. After a migration, another object may have the key of an
/// entry.
Value find_cached_result(Heap& heap, std::optional<HashTableRef> cache, Value object) {
  const Value entry = cache ? cache->find_value(heap, make_cache_key(object)) : kAbsent;
  return entry != kAbsent && get_car(entry) == object ? get_cdr(entry) : kAbsent;
}

/// Calls `visit` with `environment` and with those of its nested lambdas.
void visit_environments(Value environment, const auto& visit) {
  for (std::vector<Value> pending = {environment}; !pending.empty();) {
    const Value next = pending.back();
    pending.pop_back();
    if (next.is_false()) continue;
    const EnvironmentRef current(next);
    visit(current);
    std::ranges::copy(current.get_children(), std::back_inserter(pending));
  }
}

/// Compares closures and environments with the views of a process.
class ChangeFinder {
 public:
  struct Change {
    ViewRef view;
    DefinitionKey key;
    Value definition;  ///< kAbsent if the process does not have it.
  };

  ChangeFinder(Heap& heap, KnownDefinitions known, Value message_views)
      : heap_(heap), known_(known), message_views_(message_views) {}

  std::optional<ViewRef> find_view(StampRef stamp) const {
    if (stamp.get_value().is_false()) return std::nullopt;
    return known_.find_view(stamp.get_namespace_id(), message_views_);
  }

  /// The definition is a closure of the newest code of the lambda, unless there is none.
  std::optional<Change> find_code_change(ClosureRef closure) const {
    const StampRef stamp = get_stamp(closure);
    const std::optional<ViewRef> view = find_view(stamp);
    if (!view || view->get_generation() == 0) return std::nullopt;
    const DefinitionKey key = DefinitionKey::from_lambda(stamp.get_generation());
    const Value newest = known_.find_definition(heap_, *view, key);
    if (newest == kAbsent) {
      if (!find_replaced_name(heap_, *view, stamp)) return std::nullopt;
      return Change{*view, key, kAbsent};
    }
    const bool is_usable =
        newest.is_closure() &&
        has_same_free_variables(closure.get_code(), ClosureRef(newest).get_code()) &&
        !find_replaced_name(heap_, *view, get_stamp(ClosureRef(newest)));
    return Change{*view, key, is_usable ? newest : kAbsent};
  }

  std::optional<Change> find_variable_change(EnvironmentRef environment, size_t index) const {
    const StampRef stamp = get_stamp(environment);
    const std::optional<ViewRef> view = find_view(stamp);
    if (!view) return std::nullopt;
    const DefinitionKey key = DefinitionKey::from_binding(stamp.get_binding_index(index));
    if (!view->has_changed(heap_, key, environment.get_generation())) return std::nullopt;
    const Value definition = known_.find_definition(heap_, *view, key);
    // The use of a variable that stays unbound raises, and a call need not use it.
    if (definition == kAbsent && environment.get_globals()[index] == kUnbound) return std::nullopt;
    return Change{*view, key, definition};
  }

 private:
  static bool has_same_free_variables(const Code& left, const Code& right) {
    return left.get_definition().free_count == right.get_definition().free_count &&
           std::ranges::is_permutation(left.get_definition().free_names,
                                       right.get_definition().free_names);
  }

  Heap& heap_;
  KnownDefinitions known_;
  Value message_views_;
};

class Relinker {
 public:
  Relinker(Heap& heap, KnownDefinitions known, Value message_views)
      : heap_(heap), known_(known), finder_(heap, known, message_views) {
    if (message_views.is_null()) shared_results_ = known.obtain_cache(heap);
  }

  Value relink_target(StubRef stub) {
    const ClosureRef target(stub.get_target());
    if (!follows_definitions(target)) return target;
    if (stub.has_replaced_original() && is_own_stamp(get_stamp(target)) &&
        !finder_.find_code_change(target))
      return bind_original(stub);
    const Value result = relink_closure(target);
    while (!incomplete_environments_.empty()) {
      const auto [original, copy] = incomplete_environments_.back();
      incomplete_environments_.pop_back();
      complete_environment(original, copy);
    }
    for (const auto& [original, copy] : copies_) {
      if (shared_results_ && is_in_shared_space(original))
        store_cached_result(heap_, *shared_results_, original, has_change_ ? copy : original);
    }
    return has_change_ ? result : target.get_value();
  }

 private:
  bool is_own_stamp(StampRef stamp) const {
    return !stamp.get_value().is_false() && known_.is_own_namespace(stamp.get_namespace_id());
  }

  /// An own environment with no variable is copied too, so that the closures that it makes are
  /// bound.
  bool needs_copy(Value environment) const {
    return !skip_empty_environment(environment).is_false() ||
           is_own_stamp(StampRef::from_environment(environment));
  }

  /// Returns kAbsent if `original` has not been relinked.
  Value find_copy(Value original) {
    if (const auto entry = copies_.find(original); entry != copies_.end()) return entry->second;
    const Value copy = find_cached_result(heap_, shared_results_, original);
    has_change_ |= copy != kAbsent && copy != original;
    return copy;
  }

  Value copy_closure(ClosureRef original, const Code& code, Value environment) {
    std::vector<Value> slots = {code.get_value(), environment};
    slots.resize(ClosureRef::kFirstFreeSlot + code.get_definition().free_count, kFalse);
    const ClosureRef copy(heap_.make_object(ObjectType::kClosure, slots));
    copy_free_variables(heap_, original, copy);
    return copy;
  }

  /// Returns a closure like the one that `stub` has replaced. Its recursive calls bypass the stub.
  Value bind_original(StubRef stub) {
    const ClosureRef target(stub.get_target());
    const Value environment = bind_environment(target.get_environment());
    const Value closure = copy_closure(target, target.get_code(), environment);
    visit_environments(environment, [&](EnvironmentRef nested) {
      for (size_t index = 0; index < nested.get_globals().size(); ++index) {
        if (nested.get_globals()[index] == stub.get_value() &&
            is_only_called(nested.get_code(), index))
          initialize_slot(nested, EnvironmentRef::kFirstGlobalSlot + index, closure);
      }
    });
    return closure;
  }

  /// Returns an environment like the own `original` with the present contents of its bindings.
  Value bind_environment(Value original) {
    if (!needs_copy(original)) return original;
    const Code& code = EnvironmentRef(original).get_code();
    const EnvironmentRef copy = copy_environment(EnvironmentRef(original));
    if (is_own_stamp(get_stamp(copy))) {
      const BindingTable bindings = known_.find_own_bindings().value();
      const std::vector<uint32_t> indexes = get_stamp(copy).list_binding_indexes();
      for (size_t index = 0; index < indexes.size(); ++index) {
        if (const std::optional<BindingRef> binding = bindings.find_binding(indexes[index]))
          initialize_slot(copy, EnvironmentRef::kFirstGlobalSlot + index, binding->get_content());
      }
    }
    for (size_t slot = EnvironmentRef::get_child_slot(code, 0); slot < copy.get_length(); ++slot)
      initialize_slot(copy, slot, bind_environment(copy.load_slot(slot)));
    return copy;
  }

  EnvironmentRef copy_environment(EnvironmentRef original) {
    const EnvironmentRef copy(heap_.make_object(ObjectType::kEnvironment, original.get_slots()));
    initialize_slot(copy, EnvironmentRef::kBindingsSlot, kFalse);
    initialize_slot(copy, EnvironmentRef::kSnapshotSlot, kFalse);
    const StampRef stamp = get_stamp(original);
    if (is_own_stamp(stamp)) {
      has_change_ = true;
      known_.find_own_bindings().value().add_dependent(heap_, copy, stamp.list_binding_indexes());
    } else if (const std::optional<ViewRef> view = finder_.find_view(stamp)) {
      initialize_slot(
          copy, EnvironmentRef::kGenerationSlot,
          Value::from_fixnum(std::max(view->get_generation(), original.get_generation())));
    }
    return copy;
  }

  /// Returns the name of a variable of `closure` whose new definition the process lacks, or #f.
  Value find_missing_variable(ClosureRef closure) const {
    Value name = kFalse;
    visit_environments(closure.get_environment(), [&](EnvironmentRef environment) {
      for (size_t index = 0; index < environment.get_globals().size(); ++index) {
        const auto change = finder_.find_variable_change(environment, index);
        if (change && change->definition == kAbsent)
          name = environment.get_code().get_definition().global_names[index];
      }
    });
    return name;
  }

  Value relink_closure(ClosureRef closure) {
    if (const Value copy = find_copy(closure); copy != kAbsent) return copy;
    const Code& code = closure.get_code();
    Value copy;
    if (const auto change = finder_.find_code_change(closure)) {
      has_change_ = true;
      const ClosureRef newest(change->definition);
      copy = change->definition == kAbsent
                 ? make_stale_procedure(heap_, code,
                                        find_replaced_name(heap_, change->view, get_stamp(closure)))
                 : copy_closure(closure, newest.get_code(), newest.get_environment());
    } else if (const Value name = find_missing_variable(closure); !name.is_false()) {
      has_change_ = true;
      copy = make_stub(heap_, code, name);
    } else {
      copy = copy_closure(closure, code, relink_environment(closure.get_environment()));
    }
    return copies_[closure] = copy;
  }

  Value relink_environment(Value environment) {
    if (!needs_copy(environment)) return environment;
    if (const Value copy = find_copy(environment); copy != kAbsent) return copy;
    const EnvironmentRef copy = copy_environment(EnvironmentRef(environment));
    incomplete_environments_.emplace_back(EnvironmentRef(environment), copy);
    return copies_[environment] = copy;
  }

  void complete_environment(EnvironmentRef original, EnvironmentRef copy) {
    const std::span<const Value> globals = original.get_globals();
    for (size_t index = 0; index < globals.size(); ++index) {
      const size_t slot = EnvironmentRef::kFirstGlobalSlot + index;
      if (const auto change = finder_.find_variable_change(original, index)) {
        has_change_ = true;
        initialize_slot(copy, slot, change->definition);
      } else if (follows_definitions(globals[index])) {
        initialize_slot(copy, slot, relink_closure(ClosureRef(globals[index])));
      }
    }
    for (size_t slot = EnvironmentRef::get_child_slot(original.get_code(), 0);
         slot < original.get_length(); ++slot)
      initialize_slot(copy, slot, relink_environment(original.load_slot(slot)));
  }

  Heap& heap_;
  KnownDefinitions known_;
  ChangeFinder finder_;
  /// The copies for other stubs, unless this one has views of its own.
  std::optional<HashTableRef> shared_results_;
  boost::unordered_flat_map<Value, Value> copies_;
  std::vector<std::pair<EnvironmentRef, EnvironmentRef>> incomplete_environments_;
  bool has_change_ = false;
};

}  // namespace

Value find_relinked_stub(Heap& heap, KnownDefinitions known, StubRef stub) {
  return find_cached_result(heap, known.find_cache(), stub);
}

Value relink_stub(Heap& heap, KnownDefinitions known, StubRef stub) {
  if (const Value result = find_relinked_stub(heap, known, stub); result != kAbsent) return result;
  const Value result =
      Relinker(heap, known, known.find_message_views(heap, stub)).relink_target(stub);
  store_cached_result(heap, known.obtain_cache(heap), stub, result);
  return result;
}

bool is_outdated_original(Heap& heap, KnownDefinitions known, StubRef stub) {
  if (!known.has_changes() ||
      !known.is_own_namespace(get_stamp(ClosureRef(stub.get_target())).get_namespace_id()))
    return false;
  bool has_change = false;
  std::vector<Value> pending = {stub.get_target()};
  const auto add_callee = [&](Value data) {
    if (is_active_stub(data)) pending.push_back(StubRef(data).get_target());
  };
  DefinitionSearch search(
      heap, known,
      {.visit_change = [&](ViewRef, DefinitionKey, Value) { has_change = true; },
       .visit_data = add_callee});
  while (!pending.empty() && !has_change) {
    const Value closure = pending.back();
    pending.pop_back();
    search.search_closure(closure, kNull);
  }
  return has_change;
}

void DefinitionSearch::search_closure(Value closure, Value message_views) {
  const ChangeFinder finder(heap_, known_, message_views);
  std::vector<ClosureRef> pending;
  const auto add_value = [&](Value value) {
    if (!follows_definitions(value)) return visitors_.visit_data(value);
    if (visited_.insert(value).second) pending.emplace_back(value);
  };
  const auto search_variables = [&](EnvironmentRef environment) {
    for (size_t index = 0; index < environment.get_globals().size(); ++index) {
      if (const auto change = finder.find_variable_change(environment, index)) {
        visitors_.visit_change(change->view, change->key, change->definition);
      } else {
        add_value(environment.get_globals()[index]);
      }
    }
  };
  for (add_value(closure); !pending.empty();) {
    const ClosureRef next = pending.back();
    pending.pop_back();
    for (size_t index = 0; index < next.get_free_count(); ++index)
      visitors_.visit_data(next.get_free_variable(index));
    if (const auto change = finder.find_code_change(next)) {
      visitors_.visit_change(change->view, change->key, change->definition);
    } else if (visited_.insert(next.get_environment()).second) {
      visit_environments(next.get_environment(), search_variables);
    }
  }
}

std::optional<DefinitionKey> find_replaced_name(Heap& heap, ViewRef view, StampRef stamp) {
  for (const uint32_t name_key : stamp.list_name_keys()) {
    const DefinitionKey key(name_key);
    if (view.has_changed(heap, key, stamp.get_generation())) return key;
  }
  return std::nullopt;
}

Value make_stale_procedure(Heap& heap, const Code& code, std::optional<DefinitionKey> name) {
  return make_stub(heap, code, name ? name->get_value() : kFalse);
}

void copy_free_variables(Heap& heap, ClosureRef source, ClosureRef target) {
  const std::vector<Value>& names = source.get_code().get_definition().free_names;
  const std::vector<Value>& new_names = target.get_code().get_definition().free_names;
  const bool has_same_order = names == new_names;
  // Variables with the same name keep their order.
  std::vector<Value> unused_names = has_same_order ? std::vector<Value>() : new_names;
  for (size_t index = 0; index < source.get_code().get_definition().free_count; ++index) {
    size_t new_index = index;
    if (!has_same_order) {
      new_index = std::ranges::find(unused_names, names[index]) - unused_names.begin();
      unused_names.at(new_index) = kAbsent;
    }
    heap.store_slot(target, ClosureRef::kFirstFreeSlot + new_index,
                    source.get_free_variable(index));
  }
}

void throw_missing_definition(StubRef stub) {
  const Value procedure_name = stub.get_code().get_definition().name;
  const std::string_view subject =
      procedure_name.is_false() ? "the procedure" : get_symbol_name(procedure_name);
  const Value cause = stub.get_target();
  if (is_symbol(cause)) {
    throw SchemeError(fmt::format(
        "{} is from a shared cell and has the previous definition of {}, and this process was not "
        "sent the new one; pass it the cell from the process that has the definition, or store the "
        "procedure again",
        subject, get_symbol_name(cause)));
  }
  std::string_view name = "a name that has been replaced";
  for (const std::string_view builtin_name : list_public_builtin_names()) {
    if (DefinitionKey::from_builtin_name(builtin_name).get_value() == cause) name = builtin_name;
  }
  throw SchemeError(
      fmt::format("{} was compiled with the previous definition of {}; evaluate its source again",
                  subject, name));
}

}  // namespace alate
