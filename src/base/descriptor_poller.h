#pragma once

#include <cstdint>
#include <functional>

#include "base/time.h"

// One thread per Readiness waits for the descriptors of all ports. Both functions are thread-safe.

namespace alate {

enum class Readiness : uint8_t { kReadable, kWritable };

/// Calls `callback` on that thread once `descriptor` is ready or has failed, or else soon after
/// `timeout`. It is dropped if the node has ended; see bind_to_node.
void call_when_descriptor_ready(int descriptor, Readiness readiness, Duration timeout,
                                std::function<void()> callback);

/// Makes those callbacks due. Call it before `descriptor` is closed.
void end_descriptor_waits(int descriptor, Readiness readiness);

}  // namespace alate
