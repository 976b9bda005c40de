#pragma once

#include <array>
#include <cstdint>
#include <functional>
#include <string>

#include "base/bytes.h"

namespace alate {

/// A SHA-256 digest, which names immutable content on every node.
using ContentHash = std::array<uint8_t, 32>;

ContentHash compute_content_hash(ByteView content);
/// The hash of the concatenation of `parts`.
ContentHash compute_joined_hash(std::initializer_list<ByteView> parts);
std::string format_hex(const ContentHash& hash);
/// The hash of the concatenated results of `read_block`, up to the first empty one.
ContentHash compute_stream_hash(const std::function<Bytes()>& read_block);

}  // namespace alate
