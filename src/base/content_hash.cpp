#include "base/content_hash.h"

// The EVP interface loads a provider on first use, which costs milliseconds at start-up.
#define OPENSSL_SUPPRESS_DEPRECATED
#include <fmt/format.h>
#include <openssl/sha.h>

namespace alate {

ContentHash compute_content_hash(ByteView content) { return compute_joined_hash({content}); }

ContentHash compute_joined_hash(std::initializer_list<ByteView> parts) {
  ContentHash hash;
  SHA256_CTX context;
  SHA256_Init(&context);
  for (const ByteView part : parts) SHA256_Update(&context, part.data(), part.size());
  SHA256_Final(hash.data(), &context);
  return hash;
}

ContentHash compute_stream_hash(const std::function<Bytes()>& read_block) {
  ContentHash hash;
  SHA256_CTX context;
  SHA256_Init(&context);
  for (Bytes block = read_block(); !block.empty(); block = read_block()) {
    SHA256_Update(&context, block.data(), block.size());
  }
  SHA256_Final(hash.data(), &context);
  return hash;
}

std::string format_hex(const ContentHash& hash) {
  return fmt::format("{:02x}", fmt::join(hash, ""));
}

}  // namespace alate
