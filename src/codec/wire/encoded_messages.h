#pragma once

#include "base/bytes.h"
#include "codec/message.h"

// Messages from another node that have no dependencies stay encoded in the mailbox, and `recv`
// decodes each straight into the receiver's heap. The polling thread then only copies bytes under
// the node's lock, and consecutive messages of one sender share one allocation.

namespace alate {

/// The Message::kind of the results of these functions.
inline constexpr uint8_t kEncodedMessagesKind = 2;

/// Holds one encoded value. No bytes stand for #f.
MessagePtr wrap_encoded_value(ByteView encoding);
/// Holds the length-prefixed values in the nonempty `encodings`. Throws DecodeError for a bad
/// length.
MessagePtr wrap_encoded_values(ByteView encodings);

size_t count_encoded_values(const Message& message);
/// The bytes that the value takes as an examined message. Throws DecodeError.
size_t get_decoded_size(ByteView encoding);
/// How many times larger than `encoding` that is, rounded down to at least one.
size_t compute_expansion_factor(ByteView encoding);
/// Estimates from its first values how much larger `message` is as a list of decoded values.
double estimate_expansion_factor(const Message& message);

/// Removes the first encoding from `message`. After the last, Message::get_raw_bytes is empty.
inline ByteView take_encoded_value(Message& message) {
  ByteReader reader(message.get_raw_bytes());
  const ByteView encoding = reader.read_bytes();
  message.keep_last_raw_bytes(reader.get_remaining().size());
  return encoding;
}

/// Throws SchemeError if `encoding` is malformed.
Value decode_received_value(Heap& heap, ByteView encoding);

}  // namespace alate
