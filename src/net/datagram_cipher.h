#pragma once

#include <cstdint>
#include <memory>
#include <optional>

#include "base/bytes.h"

struct evp_cipher_ctx_st;

namespace alate {

/// Encrypts and authenticates the datagrams that accompany one TLS connection, with AES-128-GCM and
/// a key per direction. A sealed datagram is a counter, the ciphertext and a tag.
class DatagramCipher {
 public:
  static constexpr size_t kTagSize = 16;
  static constexpr size_t kOverhead = sizeof(uint64_t) + kTagSize;
  /// Each direction replaces its key after 2^20 datagrams.
  static constexpr int kDefaultKeyShift = 20;

  struct Opened {
    size_t size;
    bool is_newest;  ///< No later datagram has been opened.
  };

  /// `secret` comes from Stream::export_secret(). The two ends differ in `is_dialer`.
  DatagramCipher(ByteView secret, bool is_dialer, int key_shift = kDefaultKeyShift);

  /// Writes kOverhead more bytes to `output` than `plaintext` has.
  void seal_datagram(ByteView plaintext, char* output);
  /// Writes the plaintext to `output`, which has space for `datagram`. Returns nothing for one that
  /// is forged, was opened before, or is more than 63 datagrams late.
  std::optional<Opened> open_datagram(ByteView datagram, char* output);

 private:
  struct ContextDeleter {
    void operator()(evp_cipher_ctx_st* context) const;
  };
  struct Direction {
    Bytes secret;
    std::unique_ptr<evp_cipher_ctx_st, ContextDeleter> context;  // Created on first use.
    uint64_t key_index = UINT64_MAX;
  };

  evp_cipher_ctx_st* start_datagram(Direction& direction, uint64_t counter);

  Direction output_;
  Direction input_;
  const int key_shift_;
  uint64_t sent_count_ = 0;
  uint64_t newest_counter_ = 0;
  uint64_t opened_mask_ = 1;  // Bit i stands for `newest_counter_` - i. The first counter is 1.
};

}  // namespace alate
