#pragma once

#include "base/time.h"
#include "objects/bound_object.h"
#include "vm/call_context.h"

// A task or another process may have stored a procedure in a top-level box whose home is another
// node. So the first message or spawn that reaches such a box after a redefinition asks its home
// whether the content is outdated; see outdated_procedures.h. The content stays at the home, and a
// home that fails or does not answer in time counts as having none that is outdated.

namespace alate {

/// Call it when the running process redefines a variable that it has sent.
void discard_box_checks(CallContext& call);

/// Whether the running request of the process is such a check.
bool is_checking_boxes(CallContext& call);

/// Returns false if the caller must suspend and call it again. Throws SchemeError if one of
/// `proxies` has an outdated procedure. Waits at most `timeout`, if that is less than the default.
bool await_box_checks(CallContext& call, std::span<BoundObject* const> proxies,
                      std::optional<Duration> timeout);

/// For a new process, which raises only if it reads such a content. Returns nothing if the caller
/// must suspend, and otherwise a list of (key of a box . (version . name of the variable)).
std::optional<Value> await_outdated_versions(CallContext& call,
                                             std::span<BoundObject* const> proxies);

}  // namespace alate
