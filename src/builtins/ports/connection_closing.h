#pragma once

#include <memory>

#include "net/file_descriptor.h"

// If a socket is closed with unread input, or gets input afterwards, the kernel resets the
// connection and discards the output that it has not delivered. So a socket stays open, and
// discards its input, until the peer has all output, or has taken none for two minutes. All are
// thread-safe.

namespace alate {

/// Makes wait_for_socket_output include the connected `socket`, until close_connection.
void register_connection(const FileDescriptor& socket);
/// Returns at once. Keeps `reservation` until the socket is closed.
void close_connection(FileDescriptor socket, std::shared_ptr<void> reservation);
/// Half-closes every connection, and blocks until each may be closed. Call it before an exit.
void wait_for_socket_output();

}  // namespace alate
