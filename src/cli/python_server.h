#pragma once

#include "cli/evaluator.h"

namespace alate {

/// Serves the Python package in python/, and returns the exit status.
///
/// Both sides map the sparse file `buffer_descriptor`, which holds one request or reply at a time.
/// Each packet on the socket `socket_descriptor` is a kind and a number, of 8 bytes each. The
/// server first sends its protocol version, and then answers each packet with one.
int serve_python(Evaluator& evaluator, int socket_descriptor, int buffer_descriptor);

}  // namespace alate
