#pragma once

#include <variant>

#include "cluster/failure.h"
#include "cluster/frame_codec.h"

namespace alate {

/// The start of a reply that reports success or a Failure.
constexpr FailureKind get_last_enumerator(FailureKind /*type*/) {
  return FailureKind::kMemoryLimit;
}

/// As a std::optional<Failure>, which the value follows if there is none.
template <typename T>
struct FieldCodec<std::variant<T, Failure>> {
  static void write(ByteWriter& writer, const std::variant<T, Failure>& result) {
    write_field(writer, std::holds_alternative<Failure>(result));
    std::visit([&](const auto& field) { write_field(writer, field); }, result);
  }
  static std::variant<T, Failure> read(ByteReader& reader) {
    if (read_field<bool>(reader)) return read_field<Failure>(reader);
    return read_field<T>(reader);
  }
};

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
