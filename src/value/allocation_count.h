#pragma once

#include <cstddef>

namespace alate {

/// The calling thread's part of SharedSpaceUsage::allocated_bytes. A worker resets it when it
/// charges an account.
inline thread_local constinit size_t uncharged_shared_bytes = 0;

}  // namespace alate
