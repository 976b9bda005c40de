#pragma once

#include <memory>

#include "base/content_hash.h"
#include "net/stream.h"

struct ssl_ctx_st;

namespace alate {

enum class TlsRole { kClient, kServer };

/// Creates TLS 1.3 streams on which both sides prove that they hold the cluster secret. There are
/// no certificates. The context must outlive its streams.
class TlsContext {
 public:
  /// RFC 8446, section 5.5, allows 2^24.5 records per AES-GCM key.
  static constexpr size_t kDefaultRecordsPerKey = size_t{1} << 20;

  /// Each stream replaces its sending key after `records_per_key` records.
  explicit TlsContext(Bytes secret, size_t records_per_key = kDefaultRecordsPerKey)
      : secret_(std::move(secret)), records_per_key_(records_per_key) {}
  TlsContext(const TlsContext&) = delete;
  ~TlsContext();

  /// The stream accepts no output until its handshake ends, and throws IncompatiblePeerError if
  /// the peer does not hold the secret.
  std::unique_ptr<Stream> create_stream(FileDescriptor socket, TlsRole role);

 private:
  Bytes secret_;
  size_t records_per_key_;
  // Set on first use, because initializing OpenSSL takes milliseconds.
  ContentHash pre_shared_key_{};
  ssl_ctx_st* context_ = nullptr;
};

}  // namespace alate
