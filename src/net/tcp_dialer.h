#pragma once

#include <functional>

#include "net/reactor.h"
#include "net/socket.h"

namespace alate {

/// Opens a TCP connection. The kernel repeats a lost SYN only after a second, so further attempts
/// start beside a slow one, and the first that connects or fails decides.
///
/// Calls exactly one of the callbacks: `on_connected` possibly at once, `on_error` from the loop.
void dial_tcp(Reactor& reactor, const SocketAddress& address,
              std::function<void(FileDescriptor)> on_connected,
              std::function<void(const CloseReason&)> on_error);

}  // namespace alate
