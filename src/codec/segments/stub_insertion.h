#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "codec/graph_copy.h"
#include "heap/heap.h"

// How stubs (see bytecode/procedure_stub.h) enter and leave the content of a shared cell.
//
// A content has a stub for each stamped closure that it holds as a value: as its root, in data, or
// in a free variable. Only the closures that stamped environments alone refer to have none, because
// relinking follows those references. Continuations, datasets and the results of `freeze` keep
// their definitions. A copy of a part of a content has the relinked closures in place of the stubs.

namespace alate {

/// From an object to the private object that a content has in its place.
using StubReplacements = boost::unordered_flat_map<Value, Value>;

enum class ContentOrigin : uint8_t {
  kStore,      ///< The process's own procedures are stored with their present definitions.
  kFirstSend,  ///< The caller redirects the process's references to the replacements.
};

/// As flatten_value, for a `value` that is stored in a shared cell.
Value flatten_content(Heap& heap, GraphCopy& copy, Value value);

/// Returns a stub for each closure that `roots` reach and that needs one, and a copy of each object
/// on the way to it. Modifies no object, and follows no cell.
StubReplacements plan_stubs(Heap& heap, std::span<const Value> roots, ContentOrigin origin);

inline Value apply_replacement(const StubReplacements& replacements, Value value) {
  const auto entry = replacements.find(value);
  return entry == replacements.end() ? value : entry->second;
}

/// `target` is as StubRef::get_target. `code` is that of the closure that the stub stands for.
Value make_stub(Heap& heap, const Code& code, Value target, bool has_replaced_original = false);

/// Whether `object` is part of a frozen value or a dataset. Its stamps, which decode_frozen and the
/// thunks of earlier releases do not remove, then do not count.
bool keeps_definitions(Value object);

/// Whether `value` is a closure with a stamp that counts.
bool follows_definitions(Value value);

/// Whether `object`, which is in `segment`, may reach a closure that follows_definitions.
bool may_reach_stamp(const SegmentInstance& segment, Value object);

/// Whether `value` is a stub in a cell's content. Any other stub just calls its target.
bool is_active_stub(Value value);

/// What the running process knows about definitions. It may be called during a GraphCopy.
struct StubResolver {
  /// Returns the procedure that `stub` calls. The result is the same until the next collection.
  Value (*resolve_stub)(Value stub);
  /// Whether that may differ from the target in its behaviour.
  bool (*has_redefinitions)();
  /// Whether `stub` has replaced a closure of the running process, and its target lacks a change.
  bool (*is_outdated_original)(Value stub);
};
/// Call it before any process runs.
void set_stub_resolver(StubResolver resolver);
const StubResolver& get_stub_resolver();

/// Returns the procedure that the running process calls for `value`, or `value` if that is no stub.
Value resolve_stub(Value value);

}  // namespace alate
