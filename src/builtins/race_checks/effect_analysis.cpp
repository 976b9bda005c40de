#include "builtins/race_checks/effect_analysis.h"

#include <boost/unordered/unordered_flat_set.hpp>

#include "bytecode/builtin.h"
#include "bytecode/closure.h"
#include "bytecode/named_procedure.h"
#include "codec/segments/stub_insertion.h"
#include "compiler/race_checks/checked_stores.h"
#include "objects/bound_object.h"
#include "value/call_limits.h"

namespace alate {
namespace {

class EffectSearch {
 public:
  explicit EffectSearch(bool counts_mutations) : counts_mutations_(counts_mutations) {}

  bool find_effect(Value root) {
    // With no shared cell in reach, they are never called.
    for (const std::string_view name : {kDependentStoreName, kSnapshotStoreName})
      visited_.insert(find_named_procedure(name).value_or(kFalse));
    // A handler could hide the error that a mutation of a read-only copy raises.
    const auto handler_installer = find_named_procedure("with-exception-handler");
    add_value(root);
    while (!pending_.empty()) {
      check_cancellation();
      const Value value = pending_.back();
      pending_.pop_back();
      if (value == handler_installer || !add_parts(value)) return true;
    }
    return false;
  }

  size_t get_visited_count() const { return visited_.size(); }

 private:
  void add_value(Value value) {
    value = resolve_stub(value);
    if (value.is_pointer() && visited_.insert(value).second) pending_.push_back(value);
  }

  /// Returns false if `value` itself allows an effect.
  bool add_parts(Value value) {
    if (value.is_pair()) {
      add_value(get_car(value));
      add_value(get_cdr(value));
      return true;
    }
    const Header header = get_header(value);
    const ObjectType type = header.get_type();
    if (type == ObjectType::kCode) return add_code(Code::from_value(value));
    if (is_private_bound_type(type) || BoundObject::is_bound_type(type) ||
        type == ObjectType::kParameter || type == ObjectType::kFrames) {
      return false;
    }
    if (!header.has_slots()) return true;
    const size_t first = type == ObjectType::kEnvironment ? EnvironmentRef::kFirstGlobalSlot : 0;
    for (size_t index = first; index < header.get_length(); ++index)
      add_value(load_slot(value, index));
    return true;
  }

  bool add_code(const Code& code) {
    if (code.builtin)
      return code.builtin->entry.traits->is_computation && !is_mutator(code.builtin->get_name());
    for (const Instruction instruction : code.get_definition().instructions) {
      if (is_mutator(get_opcode_info(instruction.get_opcode()).procedure)) return false;
    }
    for (const Value constant : code.get_definition().constants) add_value(constant);
    for (const Code* child : code.get_definition().children) add_value(child->get_value());
    return true;
  }

  bool is_mutator(std::string_view name) const {
    return counts_mutations_ && name.ends_with('!') && !name.starts_with("%variable-") &&
           name != "%cell-combine!" && name != kLiteralStoreName;
  }

  const bool counts_mutations_;
  boost::unordered_flat_set<Value> visited_;
  std::vector<Value> pending_;
};

bool search_effects(Heap& heap, Value value, bool counts_mutations) {
  if (!value.is_pointer()) return false;
  EffectSearch search(counts_mutations);
  const bool has_effect = search.find_effect(value);
  heap.charge_fuel(search.get_visited_count());
  return has_effect;
}

}  // namespace

bool may_have_effects(Heap& heap, Value value) { return search_effects(heap, value, false); }

bool may_mutate_data(Heap& heap, Value value) { return search_effects(heap, value, true); }

}  // namespace alate
