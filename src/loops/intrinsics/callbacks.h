#pragma once

#include "loops/translation/terms.h"

// The C++ functions that compiled loops call, once or in each lane. None changes anything that a
// program can observe. Each returns kSignal for a case that the scalar tier must handle.
namespace alate::loops {

/// Adds the call, and the check of its result. The call may be reused and hoisted, so `callback`
/// must read nothing that a loop can change; see ObjectModel::add_reading_callback for the others.
Term add_callback(Graph& graph, simd::Callback callback, TypeSet types, NodeId a,
                  NodeId b = Graph::kFalseNode, NodeId c = Graph::kFalseNode);

/// Returns the content that the running process has cached for a shared cell, and logs one read.
const Builtin& get_cached_read_builtin();

/// Whether `equal?` reads nothing of `key` that a compiled loop can change.
bool is_atomic_key(Value key);
/// Whether `key` is atomic, or a short list of atomic elements, which may be improper.
bool is_flat_key(Value key);
/// Whether a callback can hash and compare `key` in `table`, which may be any Value.
bool is_supported_table_access(Value table, Value key, bool allows_list_key);
/// Whether the constant is a float, a string, a list or the like.
bool is_variable_literal(Value constant);
/// Whether the two differ at most in names, source positions and such literals.
bool has_same_structure(const Code& left, const Code& right);

namespace callbacks {

// The operands are in the comments. `builtin` is the address of a Builtin.
extern const simd::Callback kCallUnaryBuiltin;   ///< argument, unused, builtin
extern const simd::Callback kCallBinaryBuiltin;  ///< first, second, builtin
extern const simd::Callback kCallWithAtomicKey;  ///< key, second, builtin
/// table, key, whether that may be a list. Returns kAbsent for an unknown key.
extern const simd::Callback kFindTableValue;
extern const simd::Callback kFindParameterValue;  ///< parameter
extern const simd::Callback kFindProcessLocal;    ///< key
extern const simd::Callback kFindRelinkedStub;    ///< stub
extern const simd::Callback kGetDynamicRegister;  ///< fixnum index
extern const simd::Callback kTestCodeStructure;   ///< code, code
extern const simd::Callback kGetCodeConstant;     ///< code, fixnum index
extern const simd::Callback kGetCodeChild;        ///< code, fixnum index

}  // namespace callbacks
}  // namespace alate::loops
