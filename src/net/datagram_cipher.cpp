#include "net/datagram_cipher.h"

#include <openssl/evp.h>

#include <array>
#include <utility>

#include "base/check.h"
#include "base/content_hash.h"

namespace alate {
namespace {

constexpr uint64_t kMaskBitCount = 64;

/// Encrypts or decrypts `input`.
void transform_bytes(EVP_CIPHER_CTX* context, ByteView input, char* output) {
  int size = 0;
  ALATE_CHECK(input.empty() ||
              EVP_CipherUpdate(context, reinterpret_cast<unsigned char*>(output), &size,
                               reinterpret_cast<const unsigned char*>(input.data()),
                               input.size()) == 1);
}

/// Returns false if the tag of a decrypted datagram is wrong.
bool finish_datagram(EVP_CIPHER_CTX* context) {
  unsigned char unused_output = 0;
  int size = 0;
  return EVP_CipherFinal_ex(context, &unused_output, &size) == 1;
}

}  // namespace

void DatagramCipher::ContextDeleter::operator()(EVP_CIPHER_CTX* context) const {
  EVP_CIPHER_CTX_free(context);
}

DatagramCipher::DatagramCipher(ByteView secret, bool is_dialer, int key_shift)
    : output_{Bytes(secret) + (is_dialer ? 'd' : 'a')},
      input_{Bytes(secret) + (is_dialer ? 'a' : 'd')},
      key_shift_(key_shift) {}

EVP_CIPHER_CTX* DatagramCipher::start_datagram(Direction& direction, uint64_t counter) {
  const int encrypts = &direction == &output_ ? 1 : 0;
  if (direction.context == nullptr) direction.context.reset(EVP_CIPHER_CTX_new());
  EVP_CIPHER_CTX* const context = direction.context.get();
  if (const uint64_t index = counter >> key_shift_;
      std::exchange(direction.key_index, index) != index) {
    const ContentHash key = compute_content_hash(direction.secret + Bytes(view_as_bytes(&index)));
    ALATE_CHECK(context != nullptr && EVP_CipherInit_ex(context, EVP_aes_128_gcm(), nullptr,
                                                        key.data(), nullptr, encrypts) == 1);
  }
  std::array<unsigned char, 12> nonce{};
  std::memcpy(nonce.data(), &counter, sizeof(counter));
  ALATE_CHECK(EVP_CipherInit_ex(context, nullptr, nullptr, nullptr, nonce.data(), encrypts) == 1);
  return context;
}

void DatagramCipher::seal_datagram(ByteView plaintext, char* output) {
  UncheckedWriter writer(output);
  writer.write_fixed(++sent_count_);
  EVP_CIPHER_CTX* const context = start_datagram(output_, sent_count_);
  transform_bytes(context, plaintext, writer.get_cursor());
  ALATE_CHECK(finish_datagram(context) &&
              EVP_CIPHER_CTX_ctrl(context, EVP_CTRL_AEAD_GET_TAG, kTagSize,
                                  writer.get_cursor() + plaintext.size()) == 1);
}

std::optional<DatagramCipher::Opened> DatagramCipher::open_datagram(ByteView datagram,
                                                                    char* output) {
  if (datagram.size() < kOverhead) return std::nullopt;
  ByteReader reader(datagram);
  const auto counter = reader.read_fixed<uint64_t>();
  const ByteView ciphertext = reader.read_raw(datagram.size() - kOverhead);
  auto tag = reader.read_fixed<std::array<char, kTagSize>>();
  const bool is_newest = counter > newest_counter_;
  const uint64_t distance = is_newest ? counter - newest_counter_ : newest_counter_ - counter;
  if (!is_newest && (distance >= kMaskBitCount || (opened_mask_ >> distance & 1) != 0))
    return std::nullopt;

  EVP_CIPHER_CTX* const context = start_datagram(input_, counter);
  transform_bytes(context, ciphertext, output);
  ALATE_CHECK(EVP_CIPHER_CTX_ctrl(context, EVP_CTRL_AEAD_SET_TAG, kTagSize, tag.data()) == 1);
  if (!finish_datagram(context)) return std::nullopt;
  if (is_newest) {
    opened_mask_ = (distance < kMaskBitCount ? opened_mask_ << distance : 0) | 1;
    newest_counter_ = counter;
  } else {
    opened_mask_ |= uint64_t{1} << distance;
  }
  return Opened{ciphertext.size(), is_newest};
}

}  // namespace alate
