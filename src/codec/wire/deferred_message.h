#pragma once

#include "base/payload.h"
#include "codec/message.h"

// Decoding a large value takes too long for the thread that holds the node's lock. A deferred
// message holds the encoding and what it depends on, and its receiver decodes it.

namespace alate {

/// As decode_to_message, but the result is deferred if the encoding is large.
MessagePtr decode_or_defer(ByteView bytes, const Dependencies& dependencies);

/// A message that decodes `payload` whenever it is unpacked. Unlike `payload`, it pins nothing.
MessagePtr defer_payload(const Payload& payload);

/// Stands for a value with Dependencies::is_refused. Unpacking it throws a limit error.
MessagePtr make_refused_message();
bool is_refused_message(const Message& message);

/// For unpack_message. Throws SchemeError if the encoding is malformed.
Value unpack_deferred_message(Heap& heap, const Message& message);

}  // namespace alate
