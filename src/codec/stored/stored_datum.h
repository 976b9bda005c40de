#pragma once

#include <span>
#include <vector>

#include "base/bytes.h"
#include "heap/heap.h"

// The stored form of a service's keys, states, requests and replies. A *datum* is the encoding of
// codec/wire/small_value.h, which starts with an even byte, or else that of stored_tags.h. Neither
// has dependencies. Each function needs a built-in call or the NodeLock, and the decoders throw
// DecodeError.

namespace alate {

/// Appends the datum of `value`. Throws SchemeError if that reaches a node-bound value or is too
/// large. `subject`, such as "a state", names it in the message.
void append_datum(Heap& heap, Value value, std::string_view subject, Bytes& output);
/// Returns a mutable copy.
Value decode_datum(Heap& heap, ByteView datum);

/// Whether many such data can share a segment, by decode_small_data().
bool is_small_datum(ByteView datum);
/// Returns a read-only copy. The error for a write to it names `subject`.
Value decode_read_only_datum(ByteView datum, std::string_view subject);
/// As decode_read_only_datum() for each of the small `data`, in one segment.
std::vector<Value> decode_small_data(std::span<const ByteView> data, std::string_view subject);

/// Sets `key_id` to bytes that are the same exactly for `equal?` keys. For a small key they are its
/// datum. For any other they are a digest, and its datum is appended to `body`, as the *prefix* of
/// the request or the state. Throws as append_datum().
void encode_key(Heap& heap, Value key, Bytes& key_id, Bytes& body);

/// The parts of a request's or a state's `body`.
struct KeyedBody {
  KeyedBody(ByteView key_id, ByteView body);

  ByteView prefix;
  ByteView key;  ///< A datum, as is the next.
  ByteView value;
};

}  // namespace alate
