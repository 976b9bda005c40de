#pragma once

#include <optional>

#include "bytecode/closure.h"
#include "compiler/top_level/definition_view.h"
#include "heap/heap.h"

namespace alate {

/// The run-time state of a top-level variable, in the heap of the process that defines it. Code
/// never reads a binding: each environment has a copy of the content, which
/// BindingTable::set_content updates.
class BindingRef : public VectorRef {
 public:
  using VectorRef::VectorRef;

  /// The value, the cell if the variable is assigned, or kUnbound.
  Value get_content() const { return load_slot(kContent); }
  bool is_cell() const { return is_variable_cell(get_content()); }
  /// True once a procedure or file assigns it, because that code may run after a redefinition.
  bool is_always_cell() const { return !load_slot(kIsAlwaysCell).is_false(); }
  void set_always_cell(Heap& heap) const { heap.store_slot(*this, kIsAlwaysCell, kTrue); }
  /// Whether another process may hold a copy of the current content.
  bool is_sent() const { return !load_slot(kIsSent).is_false(); }
  void mark_sent() const { initialize_slot(*this, kIsSent, kTrue); }
  /// The same for this or any earlier content.
  bool was_ever_sent() const { return is_sent() || !load_slot(kWasSent).is_false(); }

  /// The generation at which it last got another content than it had, or zero.
  int64_t get_change_generation() const { return load_slot(kChangeGeneration).get_fixnum(); }

  /// The symbol that names the variable in the main scope, or #f.
  Value get_name() const { return load_slot(kName); }
  void set_name(Heap& heap, Value name) const { heap.store_slot(*this, kName, name); }

  /// The serial number of the first compilation that had a definition of it, or #f.
  Value get_defining_serial() const { return load_slot(kDefiningSerial); }
  void record_defining_serial(Heap& heap, int64_t serial) const {
    if (get_defining_serial().is_false())
      heap.store_slot(*this, kDefiningSerial, Value::from_fixnum(serial));
  }

  /// May throw a request to retry, after which BindingTable::set_content does not.
  void ensure_dependents_writable() const;
  /// The environments that follow the content.
  std::vector<Value> list_dependents() const;

 private:
  friend class BindingTable;

  enum Slot : uint8_t {
    kIsSent,  ///< See EnvironmentRef::kBindingSentSlot.
    kContent,
    kName,
    kDependents,      ///< A list of ephemerons from an environment to a slot index.
    kPruneCountdown,  ///< The additions until collected dependents are next removed.
    kIsAlwaysCell,
    kDefiningSerial,
    kWasSent,
    kIndex,
    kChangeGeneration,
  };

  static BindingRef create(Heap& heap, size_t index);
  /// Makes slot `slot_index` of `environment` follow the content. Does not keep it alive.
  void add_dependent(Heap& heap, EnvironmentRef environment, size_t slot_index) const;
  /// Adds this binding to the list of a dependent, which loses that list in a segment.
  void restore_listing(Heap& heap, EnvironmentRef environment) const;
  void prune_dependents(Heap& heap) const;
};

/// Returns the cell of an assigned variable that has not been sent.
Value make_variable_cell(Heap& heap, std::string_view name, Value content);

/// The bindings of one process, by GlobalVariable::binding_index.
class BindingTable : public ValueRef {
 public:
  using ValueRef::ValueRef;

  static BindingTable create(Heap& heap, Value namespace_id);

  /// The serial number of the latest compilation.
  int64_t get_serial() const { return load_slot(value_, kSerial).get_fixnum(); }
  void increment_serial(Heap& heap) const { increment_slot(heap, kSerial); }

  int64_t get_generation() const { return load_slot(value_, kGeneration).get_fixnum(); }
  /// That of the latest record_change, or zero.
  int64_t get_change_generation() const {
    return load_slot(value_, kChangeGeneration).get_fixnum();
  }
  /// Records that an existing procedure may behave differently from now on.
  void record_change(Heap& heap) const {
    heap.store_slot(value_, kChangeGeneration, Value::from_fixnum(advance_generation(heap)));
  }
  /// Returns a generation that exceeds all earlier ones.
  int64_t advance_generation(Heap& heap) const { return increment_slot(heap, kGeneration); }
  /// Has the changes of the bindings that have been sent.
  ViewRef get_view() const { return ViewRef(load_slot(value_, kView)); }

  // A program that names no way to define later has stamps only for its own definitions. A
  // procedure that it has received may still run another one.

  /// Records that such a program uses `key`, and has `definition_count` more definitions of it.
  void add_unstamped_use(Heap& heap, DefinitionKey key, int64_t definition_count = 0) const;
  /// Throws if the program uses `key`, has no definition of it left to run, and may have a
  /// procedure in a shared cell. `name` is for the message.
  void check_unstamped_use(Heap& heap, DefinitionKey key, std::string_view name) const;
  /// Records that a definition of `key` has run. It allocates nothing.
  void count_definition(Heap& heap, DefinitionKey key) const;

  /// Each element is a binding, or #f for an unused index.
  std::span<const Value> get_elements() const {
    return VectorRef(load_slot(value_, kBindings)).get_slots();
  }
  /// A new binding is unbound.
  BindingRef get_binding(Heap& heap, size_t index) const;
  std::optional<BindingRef> find_binding(size_t index) const;

  /// Makes a new binding, which existing environments use from now on. The view records that, also
  /// if `content` is the previous content.
  void set_content(Heap& heap, BindingRef binding, Value content) const;
  /// Stores the content of `binding` in the environments that follow it.
  void update_dependents(Heap& heap, BindingRef binding) const;
  /// Returns the environments that follow this table. Every other one is a copy, which keeps its
  /// definitions.
  std::vector<Value> list_bound_environments() const;

  /// Gives the globals of the new `environment` the contents of the bindings at `indexes`, and
  /// calls add_dependent.
  void bind_environment(Heap& heap, EnvironmentRef environment,
                        std::span<const uint32_t> indexes) const;
  /// Makes the globals of the new `environment` follow later contents of the bindings at `indexes`.
  void add_dependent(Heap& heap, EnvironmentRef environment,
                     std::span<const uint32_t> indexes) const;

 private:
  enum Slot : uint8_t {
    kBindings,
    kSerial,
    kGeneration,
    kView,
    kUnstampedUses,  ///< #f, or a table from a key to (count of definitions to run).
    kEmptyBinding,  ///< Has no name or content. Its dependents are the environments with no global.
    kChangeGeneration,
  };

  /// Returns the pair whose car is that count, or kAbsent.
  Value find_unstamped_use(Heap& heap, DefinitionKey key) const;

  int64_t increment_slot(Heap& heap, Slot slot) const;
};

}  // namespace alate
