#pragma once

#include "data/hash_table.h"

// A namespace numbers its lambdas and its definitions with one increasing *generation*. An
// environment has that of its lambda's compilation (StampRef), and that of its latest update. A
// *view* has the generation of each change that a copy of an environment may have missed.

namespace alate {

/// Identifies something that a namespace can change. A stamp has keys of the first two kinds.
class DefinitionKey {
 public:
  /// The meaning of the name of a built-in. Names with one hash only cause needless errors.
  static DefinitionKey from_builtin_name(std::string_view name);
  /// The meaning of a name that stood for a variable, such as an imported one.
  static DefinitionKey from_variable_name(size_t binding_index) { return {binding_index, kName}; }
  /// The content of a binding.
  static DefinitionKey from_binding(size_t binding_index) { return {binding_index, kBinding}; }
  /// The code of a lambda, which may have been compiled again.
  static DefinitionKey from_lambda(int64_t generation) {
    return {static_cast<size_t>(generation), kLambda};
  }
  explicit DefinitionKey(Value fixnum) : number_(fixnum.get_fixnum()) {}
  explicit DefinitionKey(uint32_t name_key) : number_(name_key) {}

  Value get_value() const { return Value::from_fixnum(number_); }
  uint32_t get_name_key() const { return static_cast<uint32_t>(number_); }
  bool is_builtin_name() const { return number_ % kKindCount == kBuiltinName; }
  bool is_binding() const { return number_ % kKindCount == kBinding; }
  size_t get_index() const { return static_cast<size_t>(number_) / kKindCount; }

 private:
  enum Kind : uint8_t { kBuiltinName, kName, kBinding, kLambda, kKindCount };

  DefinitionKey(size_t index, Kind kind)
      : number_(static_cast<int64_t>(index * kKindCount + kind) & Value::kMaxFixnum) {}

  int64_t number_;
};

/// What a process knows about the changes of one namespace.
class ViewRef : public VectorRef {
 public:
  using VectorRef::VectorRef;
  static constexpr std::string_view kTypeName = "a view of definitions";
  static bool matches(Value value);

  static ViewRef create(Heap& heap, Value namespace_id, int64_t generation, Value changes,
                        Value definitions);
  /// Returns one with no changes.
  static ViewRef create(Heap& heap, Value namespace_id);

  Value get_namespace_id() const { return load_slot(kNamespaceId); }
  /// That of the latest change, or zero.
  int64_t get_generation() const { return load_slot(kGeneration).get_fixnum(); }
  /// From the key of a binding or name to the generation of its latest change. It may be read-only.
  HashTableRef get_changes() const { return HashTableRef(load_slot(kChanges)); }
  /// From the key of a binding to its content, and from that of a lambda to a closure of its newest
  /// code. It has only what the process has been sent. In the view of its
  /// own namespace, it has all the lambdas, and no bindings.
  HashTableRef get_definitions() const { return HashTableRef(load_slot(kDefinitions)); }

  bool has_changed(Heap& heap, DefinitionKey key, int64_t known_generation) const;

  // For the view of the process's own namespace.
  void record_change(Heap& heap, DefinitionKey key, int64_t generation) const;
  void record_new_lambda(Heap& heap, int64_t old_generation, Value closure,
                         int64_t generation) const;

 private:
  enum Slot : uint8_t { kNamespaceId, kGeneration, kChanges, kDefinitions, kSlotCount };

  void raise_generation(Heap& heap, int64_t generation) const;
};

}  // namespace alate
