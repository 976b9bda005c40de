#pragma once

#include <string>

#include "base/bytes.h"
#include "cluster/catalog/supervisor_status.h"

namespace alate {

// The format of a supervisor's files and messages: {"checksum": N, "content": {...}}, where N is
// the XXH3 hash of the compact content. A missing field has its default value. `T` is
// StoreIdentity, LocalMemberState, LastRunRecord or SupervisorStatus.

/// A nonzero `birth_time` is that of the file that will hold the result, and is a third field.
template <typename T>
std::string encode_checked_json(const T& content, uint64_t birth_time = 0);
/// Zero if the valid document `text` has none.
uint64_t decode_birth_time(ByteView text);

/// Throws DecodeError.
template <typename T>
T decode_checked_json(ByteView text);

}  // namespace alate
