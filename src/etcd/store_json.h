#pragma once

#include <string>

#include "base/bytes.h"
#include "cluster/catalog/supervisor_status.h"

namespace alate {

// The format of a supervisor's files and messages: {"checksum": N, "content": {...}}, where N is
// the XXH3 hash of the compact content. A missing field has its default value. `T` is
// StoreIdentity, LocalMemberState or SupervisorStatus.

template <typename T>
std::string encode_checked_json(const T& content);

/// Throws DecodeError.
template <typename T>
T decode_checked_json(ByteView text);

}  // namespace alate
