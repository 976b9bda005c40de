#pragma once

namespace alate {

/// The body of `alate helper`, which answers the requests of protocol.h until its node exits.
[[noreturn]] void run_helper();

}  // namespace alate
