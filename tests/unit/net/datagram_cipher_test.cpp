#include "net/datagram_cipher.h"

#include <gtest/gtest.h>

#include <random>
#include <set>

namespace alate {
namespace {

constexpr ByteView kSecret = "the secret of one connection";

Bytes seal_datagram(DatagramCipher& cipher, ByteView plaintext) {
  Bytes datagram(plaintext.size() + DatagramCipher::kOverhead, '\0');
  cipher.seal_datagram(plaintext, datagram.data());
  return datagram;
}

std::optional<Bytes> open_datagram(DatagramCipher& cipher, ByteView datagram) {
  Bytes plaintext(datagram.size(), '\0');
  const auto opened = cipher.open_datagram(datagram, plaintext.data());
  return opened ? std::optional(plaintext.substr(0, opened->size)) : std::nullopt;
}

TEST(DatagramCipherTest, OnlyTheOtherEndOpensADatagram) {
  DatagramCipher dialer(kSecret, true);
  DatagramCipher acceptor(kSecret, false);
  DatagramCipher other_acceptor("the secret of another connection", false);
  for (const ByteView plaintext : {"", "a plain heartbeat"}) {
    const Bytes datagram = seal_datagram(dialer, plaintext);
    EXPECT_EQ(datagram.find("heartbeat"), Bytes::npos);
    EXPECT_EQ(open_datagram(dialer, datagram), std::nullopt);
    EXPECT_EQ(open_datagram(other_acceptor, datagram), std::nullopt);
    EXPECT_EQ(open_datagram(acceptor, datagram), plaintext);
    EXPECT_EQ(open_datagram(dialer, seal_datagram(acceptor, plaintext)), plaintext);
  }
}

TEST(DatagramCipherTest, DamagedDatagramIsRejectedAndChangesNothing) {
  DatagramCipher dialer(kSecret, true);
  DatagramCipher acceptor(kSecret, false);
  const Bytes datagram = seal_datagram(dialer, "heartbeat");
  for (size_t bit = 0; bit < 8 * datagram.size(); ++bit) {
    Bytes damaged = datagram;
    damaged[bit / 8] = static_cast<char>(damaged[bit / 8] ^ (1 << bit % 8));
    EXPECT_EQ(open_datagram(acceptor, damaged), std::nullopt);
    EXPECT_EQ(open_datagram(acceptor, datagram.substr(0, bit / 8)), std::nullopt);
  }
  EXPECT_EQ(open_datagram(acceptor, datagram), "heartbeat");
}

TEST(DatagramCipherTest, OpensEachRecentDatagramOnceInAnyOrderAcrossKeyChanges) {
  constexpr int kKeyShift = 4;
  DatagramCipher dialer(kSecret, true, kKeyShift);
  DatagramCipher acceptor(kSecret, false, kKeyShift);
  std::mt19937 random(1);
  std::vector<Bytes> datagrams;
  std::set<size_t> opened_indexes;
  for (int step = 0; step < 5000; ++step) {
    for (int count = step % 500 == 0 ? 100 : 1; count > 0; --count)
      datagrams.push_back(seal_datagram(dialer, std::to_string(datagrams.size())));
    const size_t index = datagrams.size() - 1 - random() % 90;
    const bool is_recent = opened_indexes.empty() || index + 64 > *opened_indexes.rbegin();
    const bool is_expected = is_recent && opened_indexes.insert(index).second;
    ASSERT_EQ(open_datagram(acceptor, datagrams[index]),
              is_expected ? std::optional(std::to_string(index)) : std::nullopt);
  }
}

}  // namespace
}  // namespace alate
