#pragma once

#include <utility>

#include "base/payload.h"

// Consecutive calls of `async` share an AttemptBatch, and so travel as one range. What each would
// have had in a batch of its own is then packed into its argument.

namespace alate {

struct AsyncCall {
  Payload procedure;
  Bytes argument;
  uint64_t lineage = 0;  ///< As AttemptBatch::lineage.
};

struct AsyncCallTrailer {
  uint64_t lineage = 0;
  uint64_t argument_size = 0;
};

inline Payload pack_async_call(AsyncCall call) {
  ByteWriter writer(call.procedure.bytes);
  writer.write_raw(call.argument);
  writer.write_fixed(AsyncCallTrailer{call.lineage, call.argument.size()});
  return std::move(call.procedure);
}

/// Throws DecodeError unless `bytes` can be unpacked.
inline AsyncCallTrailer check_async_call(ByteView bytes) {
  if (bytes.size() < sizeof(AsyncCallTrailer)) throw_decode_error("an async call has no trailer");
  const size_t content_size = bytes.size() - sizeof(AsyncCallTrailer);
  const auto trailer = ByteReader(bytes.substr(content_size)).read_fixed<AsyncCallTrailer>();
  if (trailer.argument_size > content_size)
    throw_decode_error("the argument of an async call exceeds the call");
  return trailer;
}

inline AsyncCall unpack_async_call(Payload packed) {
  const auto [lineage, argument_size] = check_async_call(packed.bytes);
  const size_t procedure_size = packed.bytes.size() - sizeof(AsyncCallTrailer) - argument_size;
  Bytes argument = packed.bytes.substr(procedure_size, argument_size);
  packed.bytes.resize(procedure_size);
  return {std::move(packed), std::move(argument), lineage};
}

}  // namespace alate
