#pragma once

#include "cluster/failure.h"
#include "cluster/wire_format.h"

namespace alate {

/// The start of a reply that reports success or a Failure.
inline Bytes encode_completion(const std::optional<Failure>& failure) {
  Bytes bytes = encode_fields(failure.has_value());
  if (!failure) return bytes;
  bytes += encode_fields(failure->kind);
  ByteWriter(bytes).write_bytes(failure->message);
  return bytes + encode_fields(failure->node);
}

inline std::optional<Failure> read_completion(ByteReader& reader) {
  if (reader.read_byte() == 0) return std::nullopt;
  return Failure{read_enum(reader, FailureKind::kMemoryLimit), std::string(reader.read_bytes()),
                 reader.read_fixed<NodeId>()};
}

}  // namespace alate
