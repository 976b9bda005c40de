#include "net/tls_stream.h"

#include <openssl/err.h>
#include <openssl/ssl.h>

#include "base/check.h"

namespace alate {
namespace {

constexpr ByteView kKeyLabel = "alate tls pre-shared key\n";
constexpr ByteView kKeyIdentity = "alate";
constexpr ByteView kExporterLabel = "EXPORTER-alate-datagrams";
constexpr unsigned char kAes128GcmSha256[] = {0x13, 0x01};
constexpr size_t kMaxRecordSize = SSL3_RT_MAX_PLAIN_LENGTH;
/// Records are collected up to this size and sent with one system call.
constexpr size_t kMaxBufferedCiphertext = size_t{128} << 10;

SSL_SESSION* create_session(SSL* tls) {
  const auto& key = *static_cast<ContentHash*>(SSL_CTX_get_app_data(SSL_get_SSL_CTX(tls)));
  SSL_SESSION* const session = SSL_SESSION_new();
  ALATE_CHECK(session != nullptr && SSL_SESSION_set1_master_key(session, key.data(), key.size()) &&
              SSL_SESSION_set_cipher(session, SSL_CIPHER_find(tls, kAes128GcmSha256)) &&
              SSL_SESSION_set_protocol_version(session, TLS1_3_VERSION));
  return session;
}

int offer_session(SSL* tls, const EVP_MD*, const unsigned char** identity, size_t* identity_size,
                  SSL_SESSION** session) {
  *identity = reinterpret_cast<const unsigned char*>(kKeyIdentity.data());
  *identity_size = kKeyIdentity.size();
  *session = create_session(tls);
  return 1;
}

int find_session(SSL* tls, const unsigned char*, size_t, SSL_SESSION** session) {
  *session = create_session(tls);
  return 1;
}

SSL_CTX* create_context(ContentHash& pre_shared_key) {
  OPENSSL_init_ssl(OPENSSL_INIT_NO_ATEXIT | OPENSSL_INIT_NO_LOAD_CONFIG, nullptr);
  SSL_CTX* const context = SSL_CTX_new(TLS_method());
  ALATE_CHECK(context != nullptr && SSL_CTX_set_min_proto_version(context, TLS1_3_VERSION) &&
              SSL_CTX_set_ciphersuites(context, "TLS_AES_128_GCM_SHA256") &&
              SSL_CTX_set1_groups_list(context, "X25519") && SSL_CTX_set_num_tickets(context, 0) &&
              SSL_CTX_set_app_data(context, &pre_shared_key));
  SSL_CTX_set_session_cache_mode(context, SSL_SESS_CACHE_OFF);
  SSL_CTX_set_psk_use_session_callback(context, offer_session);
  SSL_CTX_set_psk_find_session_callback(context, find_session);
  return context;
}

class TlsStream final : public Stream {
 public:
  TlsStream(FileDescriptor socket, SSL_CTX* context, TlsRole role, size_t records_per_key)
      : Stream(std::move(socket)),
        tls_(SSL_new(context), SSL_free),
        records_per_key_(records_per_key) {
    BIO* const bio = BIO_new(get_bio_method());
    ALATE_CHECK(tls_ != nullptr && bio != nullptr);
    BIO_set_data(bio, this);
    SSL_set_bio(tls_.get(), bio, bio);
    if (role == TlsRole::kServer) {
      SSL_set_accept_state(tls_.get());
      return;
    }
    // With no trust roots, this rejects a server that offers a certificate instead of the key.
    SSL_set_verify(tls_.get(), SSL_VERIFY_PEER, nullptr);
    SSL_set_connect_state(tls_.get());
    continue_handshake();
  }

  void read_some(ByteQueue& input) override {
    received_ = receive_bytes();
    if (!is_authenticated_) continue_handshake();
    // OpenSSL keeps a partial record, so `received_` is always consumed entirely.
    while (is_authenticated_ && !received_.empty()) {
      const int size = SSL_read(tls_.get(), input.reserve(kMaxRecordSize), kMaxRecordSize);
      if (size <= 0) return check_status(size);
      input.commit(size);
    }
  }

  size_t write_some(ByteView bytes) override {
    size_t accepted_size = 0;
    while (is_authenticated_ && accepted_size < bytes.size()) {
      if (ciphertext_.get_size() >= kMaxBufferedCiphertext && !send_ciphertext()) break;
      const ByteView part = bytes.substr(accepted_size, kMaxBufferedCiphertext);
      reserve_records((part.size() + kMaxRecordSize - 1) / kMaxRecordSize);
      if (SSL_write(tls_.get(), part.data(), part.size()) <= 0) throw_tls_error();
      accepted_size += part.size();
    }
    return accepted_size;
  }

  bool finish_writing(bool has_more_output) override {
    return !send_ciphertext() || (is_authenticated_ && has_more_output);
  }

  Bytes export_secret() override {
    Bytes secret(sizeof(ContentHash), '\0');
    if (SSL_export_keying_material(tls_.get(), reinterpret_cast<unsigned char*>(secret.data()),
                                   secret.size(), kExporterLabel.data(), kExporterLabel.size(),
                                   nullptr, 0, /*use_context=*/0) != 1)
      throw_tls_error();
    return secret;
  }

 private:
  static const BIO_METHOD* get_bio_method() {
    static const BIO_METHOD* const bio_method = [] {
      BIO_METHOD* const method = BIO_meth_new(BIO_get_new_index() | BIO_TYPE_SOURCE_SINK, "alate");
      BIO_meth_set_read(method, read_bio);
      BIO_meth_set_write(method, write_bio);
      BIO_meth_set_ctrl(
          method, [](BIO*, int command, long, void*) -> long { return command == BIO_CTRL_FLUSH; });
      return method;
    }();
    return bio_method;
  }

  static int read_bio(BIO* bio, char* output, int capacity) {
    ByteView& received = static_cast<TlsStream*>(BIO_get_data(bio))->received_;
    BIO_clear_retry_flags(bio);
    if (received.empty()) {
      BIO_set_retry_read(bio);
      return -1;
    }
    const size_t size = received.copy(output, capacity);
    received.remove_prefix(size);
    return size;
  }

  static int write_bio(BIO* bio, const char* bytes, int size) {
    static_cast<TlsStream*>(BIO_get_data(bio))->ciphertext_.append(ByteView(bytes, size));
    return size;
  }

  /// Makes the next write start with a KeyUpdate if `count` more records would exceed the key's
  /// limit.
  void reserve_records(size_t count) {
    record_count_ += count;
    if (record_count_ <= records_per_key_) return;
    if (SSL_key_update(tls_.get(), SSL_KEY_UPDATE_NOT_REQUESTED) != 1) throw_tls_error();
    record_count_ = count;
  }

  /// Returns whether all of it was sent.
  bool send_ciphertext() {
    if (!ciphertext_.is_empty()) ciphertext_.consume(Stream::write_some(ciphertext_.get_content()));
    return ciphertext_.is_empty();
  }

  void continue_handshake() {
    const int status = SSL_do_handshake(tls_.get());
    if (status != 1) return check_status(status);
    if (SSL_session_reused(tls_.get()) != 1) throw_tls_error();
    is_authenticated_ = true;
  }

  void check_status(int status) {
    if (SSL_get_error(tls_.get(), status) != SSL_ERROR_WANT_READ) throw_tls_error();
  }

  [[noreturn]] void throw_tls_error() {
    const char* const text = ERR_reason_error_string(ERR_peek_error());
    const std::string reason = text != nullptr ? text : "the session ended";
    ERR_clear_error();
    if (is_authenticated_) throw NetworkError("TLS error: " + reason);
    send_ciphertext();  // The alert gives the peer the reason.
    throw IncompatiblePeerError(
        "authentication failed: the peer has a different cluster secret or is not an Alate node (" +
        reason + ")");
  }

  std::unique_ptr<SSL, decltype(&SSL_free)> tls_;
  const size_t records_per_key_;
  size_t record_count_ = 0;  // Sent with the current key.
  ByteView received_;
  ByteQueue ciphertext_;
  bool is_authenticated_ = false;
};

}  // namespace

TlsContext::~TlsContext() { SSL_CTX_free(context_); }

std::unique_ptr<Stream> TlsContext::create_stream(FileDescriptor socket, TlsRole role) {
  if (context_ == nullptr) {
    if (secret_.empty()) throw NetworkError("this node has no cluster secret");
    pre_shared_key_ = compute_content_hash(Bytes(kKeyLabel) + secret_);
    context_ = create_context(pre_shared_key_);
  }
  return std::make_unique<TlsStream>(std::move(socket), context_, role, records_per_key_);
}

}  // namespace alate
