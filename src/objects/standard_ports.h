#pragma once

#include "objects/bound_object.h"

namespace alate {

enum class StandardStream : uint8_t { kInput, kOutput, kError };

/// The port for a standard stream of the OS process of `node`, or its proxy. These ports have
/// well-known ids, so a process finds its client's without carrying a reference.
///
/// Output goes through base/standard_streams.h, and is written within a few milliseconds.
BoundObject& get_standard_port(StandardStream stream, NodeId node);

}  // namespace alate
