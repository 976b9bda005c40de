#pragma once

#include "bytecode/code.h"
#include "value/object.h"

namespace alate {

/// A closure has exactly kFirstFreeSlot + free_count slots. If its code needs_environment(), its
/// environment is an EnvironmentRef for the same code; otherwise it is #f. The VM trusts both.
class ClosureRef : public ValueRef {
 public:
  using ValueRef::ValueRef;
  static constexpr size_t kCodeSlot = 0;
  static constexpr size_t kEnvironmentSlot = 1;
  static constexpr size_t kFirstFreeSlot = 2;
  static constexpr std::string_view kTypeName = "a procedure";
  static bool matches(Value value) { return value.is_closure(); }

  const Code& get_code() const { return Code::from_value(get_slot(kCodeSlot)); }
  Value get_environment() const { return get_slot(kEnvironmentSlot); }
  size_t get_free_count() const { return get_header(value_).get_length() - kFirstFreeSlot; }
  Value get_free_variable(size_t index) const { return get_slot(kFirstFreeSlot + index); }

 private:
  Value get_slot(size_t index) const {
    return reinterpret_cast<const Value*>(value_.get_bits() - Value::kClosureTag)[1 + index];
  }
};

/// The procedure that a verified kCallBuiltin of `code` calls.
inline const Builtin& get_called_builtin(const Code& code, BuiltinOperand operand) {
  return *ClosureRef(code.constants[operand.constant_index]).get_code().builtin;
}

/// The top-level variables of one lambda, shared by all of its closures. After the fixed slots come
/// one slot per global name, then one per child.
///
/// A global's slot holds its value, kUnbound, or its cell (ObjectType::kVariable or
/// kSharedVariable) if it is assigned. A child's slot holds the child's environment, or #f if the
/// child does not need one.
class EnvironmentRef : public SlotsRef<ObjectType::kEnvironment> {
 public:
  using SlotsRef::SlotsRef;
  static constexpr size_t kCodeSlot = 0;
  /// For src/compiler: the bindings that the slots mirror. It is #f in every copy.
  static constexpr size_t kBindingsSlot = 1;
  /// For src/codec: a cached snapshot. It starts as #f, and is #f in every copy.
  static constexpr size_t kSnapshotSlot = 2;
  /// The generation of the namespace at its latest update, if its code has a stamp. A copy has it.
  static constexpr size_t kGenerationSlot = 3;
  /// A StampRef, which is #f unless its code has a stamp. A copy has it.
  static constexpr size_t kStampSlot = 4;
  static constexpr size_t kFirstGlobalSlot = 5;

  static size_t get_child_slot(const Code& code, size_t child_index) {
    return kFirstGlobalSlot + code.get_definition().global_names.size() + child_index;
  }
  static size_t get_slot_count(const Code& code) {
    return get_child_slot(code, code.get_definition().children.size());
  }

  const Code& get_code() const { return Code::from_value(load_slot(kCodeSlot)); }

  std::span<const Value> get_globals() const {
    return {value_.get_address() + 1 + kFirstGlobalSlot,
            get_code().get_definition().global_names.size()};
  }
  std::span<const Value> get_children() const {
    return get_slots().subspan(get_child_slot(get_code(), 0));
  }
  int64_t get_generation() const {
    const Value generation = load_slot(kGenerationSlot);
    return generation.is_fixnum() ? generation.get_fixnum() : 0;
  }

  std::span<const Value> get_bindings() const {
    const Value bindings = load_slot(kBindingsSlot);
    return bindings.is_false() ? std::span<const Value>() : VectorRef(bindings).get_slots();
  }
  /// The slot of a binding that is #f until its content is sent, and then #t.
  static constexpr size_t kBindingSentSlot = 0;
  /// Records that the top-level variables of this environment have left the process.
  void mark_bindings_sent() const {
    // An immediate needs no write barrier.
    for (const Value binding : get_bindings()) initialize_slot(binding, kBindingSentSlot, kTrue);
  }
};

/// Returns #f for an environment that exists only for stamps, and otherwise `value`. Such an
/// environment is no part of the value of a procedure.
inline Value skip_empty_environment(Value value) {
  return EnvironmentRef::matches(value) && !EnvironmentRef(value).get_code().names_variables()
             ? kFalse
             : value;
}

}  // namespace alate
