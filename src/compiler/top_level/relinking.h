#pragma once

#include <boost/unordered/unordered_flat_set.hpp>
#include <functional>

#include "bytecode/procedure_stub.h"
#include "bytecode/stamp.h"
#include "compiler/top_level/known_definitions.h"

// *Relinking* gives the target of a stub the newest definitions that a process knows. It copies the
// target's environment and those of its callees into the heap, and no data, so the content of the
// cell keeps its identity. In the process that compiled the target, the copies follow later
// definitions like any environment.

namespace alate {

/// Returns the procedure that the active `stub` calls. One that needs a definition that the process
/// has not been sent raises when it is called. Constructs no GraphCopy, and may run during one.
Value relink_stub(Heap& heap, KnownDefinitions known, StubRef stub);

/// Returns the cached result of relink_stub, or kAbsent. It allocates nothing.
Value find_relinked_stub(Heap& heap, KnownDefinitions known, StubRef stub);

/// Implements StubResolver::is_outdated_original.
bool is_outdated_original(Heap& heap, KnownDefinitions known, StubRef stub);

/// Finds what relinking would use, without making the copies.
class DefinitionSearch {
 public:
  struct Visitors {
    /// For a changed definition. Its `definition` is kAbsent if the process does not have it.
    std::function<void(ViewRef view, DefinitionKey key, Value definition)> visit_change;
    /// For any other value of a variable that is no callee.
    std::function<void(Value data)> visit_data;
  };

  DefinitionSearch(Heap& heap, KnownDefinitions known, Visitors visitors)
      : heap_(heap), known_(known), visitors_(std::move(visitors)) {}

  /// Skips the callees that an earlier call has visited.
  void search_closure(Value closure, Value message_views);

 private:
  Heap& heap_;
  KnownDefinitions known_;
  Visitors visitors_;
  boost::unordered_flat_set<Value> visited_;
};

/// Returns the key of a name that the lambda of `stamp` uses and whose meaning has changed since.
std::optional<DefinitionKey> find_replaced_name(Heap& heap, ViewRef view, StampRef stamp);

/// Returns a procedure in place of a closure of `code` that has no new code, whose calls raise.
Value make_stale_procedure(Heap& heap, const Code& code, std::optional<DefinitionKey> name);

/// Gives `target`, a closure of a later compilation of the lambda, the free variables of `source`.
void copy_free_variables(Heap& heap, ClosureRef source, ClosureRef target);

/// Throws the SchemeError for a call of `stub`, whose target is no closure.
[[noreturn]] void throw_missing_definition(StubRef stub);

}  // namespace alate
