#pragma once

#include <functional>
#include <optional>
#include <string>

#include "vm/call_context.h"

// A process whose node the runtime has chosen (ProcessFlags::uses_client_files) resolves a relative
// path on its client, because the result would otherwise depend on that choice.

namespace alate {

enum class FileAccess : uint8_t { kRead, kChange };

/// Whether `path` is not a file of this node for the running process, or not one that it may use.
bool is_client_path(const std::string& path);

/// For is_client_path(`path`): returns the result of the built-in `procedure` for `path` on the
/// client, or kSignal. Throws a file error if the process has no client.
Value call_on_client(CallContext& call, std::string_view procedure, const std::string& path,
                     FileAccess access);

/// Returns the result of `compile`, or kSignal. It gets each source file from the node that
/// is_client_path selects, and is run again after each request to the client.
Value call_with_source_files(CallContext& call, const std::function<Value()>& compile);

}  // namespace alate
