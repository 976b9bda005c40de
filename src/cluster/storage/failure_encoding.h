#pragma once

#include "cluster/failure.h"
#include "cluster/frame_codec.h"

namespace alate {

/// The start of a reply that reports success or a Failure.
constexpr FailureKind get_last_enumerator(FailureKind /*type*/) {
  return FailureKind::kMemoryLimit;
}

struct CompletionReply {
  std::optional<Failure> failure;  ///< Nothing on success.
};

inline Bytes encode_completion(const std::optional<Failure>& failure) {
  return encode_frame(failure);
}

inline std::optional<Failure> read_completion(ByteReader& reader) {
  return read_field<std::optional<Failure>>(reader);
}

}  // namespace alate
