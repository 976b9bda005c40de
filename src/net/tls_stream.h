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
  explicit TlsContext(Bytes secret) : secret_(std::move(secret)) {}
  TlsContext(const TlsContext&) = delete;
  ~TlsContext();

  /// The stream accepts no output until its handshake ends, and throws IncompatiblePeerError if
  /// the peer does not hold the secret.
  std::unique_ptr<Stream> create_stream(FileDescriptor socket, TlsRole role);

 private:
  Bytes secret_;
  // Set on first use, because initializing OpenSSL takes milliseconds.
  ContentHash pre_shared_key_{};
  ssl_ctx_st* context_ = nullptr;
};

}  // namespace alate
