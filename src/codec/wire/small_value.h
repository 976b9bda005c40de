#pragma once

#include <span>

#include "base/bytes.h"
#include "value/value.h"

// A one-pass codec for the usual message: a small tree of plain data. Its bytes are exactly those
// of GraphWriter, so either decoder reads the output of either encoder. Services store these bytes
// (codec/stored/stored_datum.h), so every later release must decode them.

namespace alate {

/// The largest even word count that is one byte on the wire.
inline constexpr size_t kMaxSmallWordCount = 126;
/// A buffer size that fits nearly every value of at most that many words.
inline constexpr size_t kSmallEncodingCapacity = 1280;

/// Writes the encoding of `value` to `output` and returns its size. Returns zero if it does not
/// fit, exceeds kMaxSmallWordCount, reaches an object twice, or has anything but pairs, vectors,
/// records, strings, numeric vectors, symbols, pids, refs, characters, integers and floats.
size_t try_encode_small_value(Value value, std::span<char> output);

/// As try_encode_small_value, but it also copies the parts of any segment, and refuses generators.
size_t try_encode_small_datum(Value value, std::span<char> output);
/// As try_encode_small_datum, but `equal?` values have the same result: it copies an object once
/// per path to it, and refuses numeric vectors other than bytevectors.
size_t try_encode_small_key(Value value, std::span<char> output);

/// The number of words that `bytes` decode to, if that is at most kMaxSmallWordCount.
inline size_t peek_small_word_count(ByteView bytes) {
  return bytes.empty() || bytes[0] % 2 != 0 ? SIZE_MAX : static_cast<uint8_t>(bytes[0]);
}

/// Decodes `bytes` into `words`, whose size is peek_small_word_count, and returns the root. A
/// pointer is `base` plus a tagged offset into `words`. Returns kSignal if `bytes` need
/// GraphReader, and throws DecodeError if they are malformed.
Value try_decode_small_value(ByteView bytes, std::span<Value> words, const Value* base);

}  // namespace alate
