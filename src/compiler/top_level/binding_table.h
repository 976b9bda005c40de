#pragma once

#include "bytecode/closure.h"
#include "heap/heap.h"

namespace alate {

/// The run-time state of a top-level variable, in the heap of the process that defines it. Code
/// never reads a binding: each environment has a copy of the content, which set_content updates.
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

  /// A symbol that describes a shared cell in which the current content was stored, or else a
  /// boolean.
  Value get_storing_cell() const { return load_slot(kIsSent); }
  void set_storing_cell(Heap& heap, Value cell) const { heap.store_slot(*this, kIsSent, cell); }

  /// The storing cell of an earlier, equal content that the process's data still has in a bound
  /// copy, or #f.
  Value get_attached_cell() const { return load_slot(kAttachedCell); }
  void set_attached_cell(Heap& heap, Value cell) const {
    heap.store_slot(*this, kAttachedCell, cell);
  }

  /// The symbol that names the variable in the main scope, or #f.
  Value get_name() const { return load_slot(kName); }
  void set_name(Heap& heap, Value name) const { heap.store_slot(*this, kName, name); }

  /// The serial number of the first compilation that had a definition of it, or #f.
  Value get_defining_serial() const { return load_slot(kDefiningSerial); }
  void record_defining_serial(Heap& heap, int64_t serial) const {
    if (get_defining_serial().is_false())
      heap.store_slot(*this, kDefiningSerial, Value::from_fixnum(serial));
  }

  /// May throw a request to retry, after which set_content does not.
  void ensure_dependents_writable() const;
  /// Makes a new binding, which existing environments use from now on.
  void set_content(Heap& heap, Value content) const;
  /// Makes slot `slot_index` of `environment` follow the content. Does not keep it alive.
  void add_dependent(Heap& heap, EnvironmentRef environment, size_t slot_index) const;
  /// Adds this binding to the list of a dependent, which loses that list in a segment.
  void restore_listing(Heap& heap, EnvironmentRef environment) const;
  /// Records, so that a migration keeps it, that `copy` is a bound copy of the dependent
  /// `original`. Does not keep it alive.
  void add_bound_copy(Heap& heap, EnvironmentRef original, EnvironmentRef copy) const;
  /// Returns each such copy, and the index of the slot that mirrors this binding.
  std::vector<std::pair<Value, size_t>> list_bound_copies() const;
  /// Applies Heap::preserve_key to each such copy.
  void preserve_bound_copies(Heap& heap) const;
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
    kAttachedCell,
    kBoundCopies,  ///< As kDependents.
  };

  void add_environment(Heap& heap, Slot list_slot, Value environment, Value slot_index) const;
  void prune_dependents(Heap& heap) const;
};

/// The bindings that the environments of a Code mirror, also in copies that do not list them. Only
/// the node that compiled the code has it.
struct CodeLinkage final : CodeAttachment {
  static const CodeLinkage* find_attached(const Code& code) {
    return static_cast<const CodeLinkage*>(code.get_attachment(Code::AttachmentKind::kLinkage));
  }

  Value namespace_id;
  std::vector<size_t> binding_indexes;  ///< One per global name.
};

/// Whether `object` is a private environment that lists fewer bindings than its code has globals.
bool has_incomplete_listing(Value object);

/// Returns the cell of an assigned variable that has not been sent.
Value make_variable_cell(Heap& heap, std::string_view name, Value content);

/// The bindings of one process, by GlobalVariable::binding_index.
class BindingTable : public ValueRef {
 public:
  using ValueRef::ValueRef;

  static BindingTable create(Heap& heap) {
    return BindingTable(heap.make_pair(heap.make_vector(0, kFalse), Value::from_fixnum(0)));
  }

  /// The serial number of the latest compilation.
  int64_t get_serial() const { return get_cdr(value_).get_fixnum(); }
  void increment_serial(Heap& heap) const {
    heap.store_cdr(value_, Value::from_fixnum(get_serial() + 1));
  }

  /// Each element is a binding, or #f for an unused index.
  std::span<const Value> get_elements() const { return VectorRef(get_car(value_)).get_slots(); }
  /// A new binding is unbound.
  BindingRef get_binding(Heap& heap, size_t index) const;
  /// Makes the globals of the new `environment` follow the bindings at `indexes`.
  void bind_environment(Heap& heap, EnvironmentRef environment,
                        std::span<const size_t> indexes) const;
  /// Applies BindingRef::restore_listing to each private dependent among `objects`. Needs no
  /// CodeLinkage, but visits the dependents of every binding.
  void restore_listings(Heap& heap, std::span<const Value> objects) const;
};

}  // namespace alate
