#include "builtins/data/memo_redefinitions.h"

#include <boost/unordered/unordered_flat_set.hpp>

#include "builtins/sharing/view_transfer.h"
#include "bytecode/procedure_stub.h"
#include "bytecode/stamp.h"
#include "codec/mutable_sources.h"
#include "codec/segments/segment_instance.h"
#include "codec/segments/stub_insertion.h"
#include "objects/ephemeron_table.h"
#include "objects/shared_cell.h"
#include "objects/weak_table.h"
#include "value/symbol.h"

// A mark is (generation of the own namespace . KnownDefinitions::get_version).

namespace alate {
namespace {

/// Stands for a change in another namespace, whose generations do not compare with those of a mark.
constexpr int64_t kUnknownGeneration = Value::kMaxFixnum;

/// Finds the latest generation at which a definition that a value reaches has changed.
class RedefinitionSearch {
 public:
  RedefinitionSearch(Heap& heap, KnownDefinitions known) : heap_(heap), known_(known) {}

  int64_t find_latest_generation(Value root) {
    for (add_object(root); !pending_.empty();) {
      const auto [object, is_relinked] = pending_.back();
      pending_.pop_back();
      const SegmentInstance* segment = SegmentInstance::find_containing(object);
      if (!is_in_shared_space(object) ||
          (segment != nullptr && segment->get_kind() == SegmentKind::kCopyOnWrite)) {
        visit_own_object(object, is_relinked);
      } else if (is_active_stub(object)) {
        add_object(resolve_stub(object), /*is_relinked=*/true);
      } else if (is_shared_container(object)) {
        visit_container(object);
      } else if (segment != nullptr && segment->may_reach_stub_or_cell()) {
        for (const Value source : list_segment_sources(*segment, object)) {
          if (!ParameterRef::matches(source)) add_object(source);
        }
      }
    }
    return generation_;
  }

 private:
  void add_object(Value object, bool is_relinked = false) {
    if (object.is_pointer() && visited_.insert(object).second)
      pending_.emplace_back(object, is_relinked);
  }

  /// A container on another node may hold any procedure that has been sent.
  void visit_container(Value container) {
    if (!known_.find_message_views(heap_, container).is_null()) generation_ = kUnknownGeneration;
    BoundObject& target = BoundObject::from_value(container).resolve_moves();
    if (target.is_proxy()) {
      if (const std::optional<BindingTable> bindings = known_.find_own_bindings())
        generation_ = std::max(generation_, bindings->get_view().get_generation());
    } else if (is_shared_cell(container)) {
      add_object(static_cast<SharedCell&>(target).get_content());
    } else {
      for (const Value value : static_cast<WeakTable&>(target).list_values()) add_object(value);
    }
  }

  void visit_own_object(Value object, bool is_relinked) {
    for (const Value slot : get_sent_slots(object)) add_object(slot, is_relinked);
    if (is_relinked && StubRef::matches(object)) generation_ = kUnknownGeneration;
    if (!EnvironmentRef::matches(object)) return;
    for (const Value binding : EnvironmentRef(object).get_bindings())
      generation_ = std::max(generation_, BindingRef(binding).get_change_generation());
    // A closure whose lambda has been compiled again has a later stamp.
    const StampRef stamp = StampRef::from_environment(object);
    if (known_.is_own_namespace(stamp.get_namespace_id())) {
      generation_ = std::max(generation_, stamp.get_generation());
      // An environment that has moved into a segment has lost its list of bindings.
      for (const uint32_t index : stamp.list_binding_indexes()) {
        const auto binding = known_.find_own_bindings().value().find_binding(index);
        if (binding && binding->get_change_generation() <= EnvironmentRef(object).get_generation())
          generation_ = std::max(generation_, binding->get_change_generation());
      }
    } else if (is_relinked && is_stamped_environment(object)) {
      generation_ = kUnknownGeneration;
    }
  }

  Heap& heap_;
  KnownDefinitions known_;
  boost::unordered_flat_set<Value> visited_;
  std::vector<std::pair<Value, bool>> pending_;  ///< With whether it is part of a relinked copy.
  int64_t generation_ = 0;
};

/// Returns the result of RedefinitionSearch, which many entries need for one `object`.
int64_t obtain_latest_generation(CallContext& call, Value object) {
  // The process-local value is (mark . table from an object to its result).
  static const Value key = intern_permanent_symbol("%memo-generations");
  Heap& heap = call.get_heap();
  Value cache = call.get_process_local(key);
  if (cache.is_false() || has_any_redefinition(call, get_car(cache))) {
    cache = heap.make_pair(make_definition_mark(call), EphemeronTable::create(heap));
    call.set_process_local(key, cache);
  }
  const EphemeronTable results(get_cdr(cache));
  if (const Value result = results.find_value(heap, object); result != kAbsent)
    return result.get_fixnum();
  const int64_t generation =
      RedefinitionSearch(heap, obtain_known_definitions(call)).find_latest_generation(object);
  results.set_value(heap, object, Value::from_fixnum(generation));
  return generation;
}

}  // namespace

Value make_definition_mark(CallContext& call) {
  const std::optional<KnownDefinitions> known = find_known_definitions(call);
  const std::optional<BindingTable> bindings = known ? known->find_own_bindings() : std::nullopt;
  return call.get_heap().make_pair(Value::from_fixnum(bindings ? bindings->get_generation() : 0),
                                   Value::from_fixnum(known ? known->get_version() : 0));
}

bool has_any_redefinition(const CallContext& call, Value mark) {
  const std::optional<KnownDefinitions> known = find_known_definitions(call);
  if (!known) return false;
  const std::optional<BindingTable> bindings = known->find_own_bindings();
  return known->get_version() != get_cdr(mark).get_fixnum() ||
         (bindings && bindings->get_change_generation() > get_car(mark).get_fixnum());
}

bool reaches_redefinition(CallContext& call, Value object, Value mark) {
  return obtain_latest_generation(call, object) > get_car(mark).get_fixnum();
}

}  // namespace alate
