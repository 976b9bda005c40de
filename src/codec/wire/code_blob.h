#pragma once

#include "bytecode/code.h"
#include "codec/wire/node_blob.h"

// The blob of a Code covers its debugging information too, so that a backtrace shows the sender's
// files and lines. `procedure-hash` is a different hash.

namespace alate {

/// Returns null if `code` has no blob yet.
const NodeBlob* find_code_blob(const Code& code);
/// Gives `code` its blob. Prefer obtain_blob.
void encode_code_blob(const Code& code);
/// Creates verified code. Throws DecodeError.
const NodeBlob& decode_code_blob(NodeBlob::Content content);

/// The read-only closure that stands for every closure of `code` in a send. The code must have no
/// free variables and need no environment. Thread-safe.
Value get_shared_closure(const Code& code);
bool is_shared_closure(Value value);

}  // namespace alate
