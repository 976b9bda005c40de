#pragma once

#include <optional>
#include <span>
#include <string>

#include "bytecode/code.h"

namespace alate {

/// An immortal closure that every node has under the same name: a built-in procedure, or one from
/// lib/. It travels as its name; find_owner on the closure gives this object.
class alignas(16) NamedProcedure final
    : public TypedNodeObject<NamedProcedure, ObjectType::kNamedProcedure> {
 public:
  /// Creates one without code, so that recursive definitions can use its closure as a constant.
  static NamedProcedure& declare(std::string_view name, size_t free_count = 0);

  /// Completes the closure, before any thread calls it. `code` must not need an environment, and
  /// `free_variables` (the clauses of a dispatcher) must be shared pointers.
  void define(const Code& code, std::span<const Value> free_variables = {});

  std::string_view get_name() const { return name_; }
  Value get_closure() const { return Value::from_address(this + 1, Value::kClosureTag); }

 private:
  explicit NamedProcedure(std::string_view name) : name_(name) {}

  std::string_view name_;  ///< Of a permanent symbol.
};

bool is_named_procedure(Value value);

/// Returns the closure of the NamedProcedure that lib/ defines as `name`, compiling it on first
/// use. Thread-safe.
using LibraryResolver = std::optional<Value> (*)(std::string_view name);

/// src/compiler calls this before any process runs.
void set_library_resolver(LibraryResolver resolver);

/// The closure of the built-in or library procedure `name`. Thread-safe.
std::optional<Value> find_named_procedure(std::string_view name);

Value get_builtin_closure(const Builtin& builtin);

}  // namespace alate
