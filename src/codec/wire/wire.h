#pragma once

#include <string_view>
#include <vector>

#include "base/payload.h"
#include "codec/message.h"
#include "codec/segments/segment_kind.h"

// Conversion between Values and Payloads. Every function is thread-safe. Those without a Heap must
// run inside a built-in call or under the NodeLock, which the node collector waits for. The
// decoders throw DecodeError for malformed bytes.

namespace alate {

/// Appends the encoding of `value`, by the rules of a send, to `output`, and returns what it refers
/// to. May throw CollectionRequest (see SendOptions), or SchemeError for a value that cannot leave
/// this node; `output` is then unchanged.
Dependencies encode_value(Heap& heap, Value value, Bytes& output, SendOptions options = {});
Payload encode_value(Heap& heap, Value value, SendOptions options = {});

/// Replaces the encoding at `start_offset` in `output` by a reference to a blob that holds it.
void move_encoding_to_blob(Bytes& output, size_t start_offset, Dependencies& dependencies);

/// Encodes a shared pointer or non-pointer, such as a result of freeze_value, by reference: in a
/// few bytes, with its segment as a dependency. It decodes to the node's one read-only copy.
Payload encode_frozen(Value frozen);

MessagePtr decode_to_message(ByteView bytes, const Dependencies& dependencies);
inline MessagePtr decode_to_message(const Payload& payload) {
  return decode_to_message(payload.bytes, payload.dependencies);
}
Value decode_value(Heap& heap, const Payload& payload);
/// For `bytes` that have no dependencies.
Value decode_value(Heap& heap, ByteView bytes);
/// As decode_value, for one of many values that the process keeps, which no collection then has to
/// copy. `live_size` accumulates their size.
Value decode_surviving_value(Heap& heap, const Payload& payload, size_t& live_size);

/// Decodes any payload to a shared pointer or non-pointer. Whatever would be mutable is put in a
/// read-only segment, as by freeze_value. For a result of encode_frozen it takes constant time.
Value decode_frozen(const Payload& payload, SegmentKind kind = SegmentKind::kFrozen,
                    std::string_view subject = {});
/// As decode_frozen, but a dataset keeps the layout of its file, so its objects may not be `eq?` to
/// those that processes hold. The result must not reach a program.
Value decode_for_storage(const Payload& payload, SegmentKind kind);

/// Puts the bytes of `payload` in a blob if they are large, as encode_value does.
void move_large_encoding_to_blob(Payload& payload);
/// The encoding of a payload: `bytes`, or for a large one the content of its last dependency.
ByteView resolve_encoding(ByteView bytes, const Dependencies& dependencies);

/// A hash of the content of a shared pointer or non-pointer. Values with the same structure that
/// were frozen as kDataset have the same hash on every node.
ContentHash compute_frozen_hash(Value frozen);

/// The shared cells, ports, weak tables and proxies that a payload reaches, also through segments.
std::vector<Value> list_bound_objects(const Dependencies& dependencies);

/// Throws the limit error for a value that its destination has no memory for.
[[noreturn]] void throw_refusal_error();

}  // namespace alate
