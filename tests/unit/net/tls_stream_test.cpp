#include "net/tls_stream.h"

#include <gtest/gtest.h>
#include <sys/ioctl.h>
#include <sys/socket.h>

namespace alate {
namespace {

void write_all(Stream& stream, ByteView bytes) {
  EXPECT_EQ(stream.write_some(bytes), bytes.size());
  EXPECT_FALSE(stream.finish_writing(/*has_more_output=*/false));
}

TEST(TlsStreamTest, EachSideUpdatesItsKeyAtTheRecordLimit) {
  constexpr size_t kRecordsPerKey = 4;
  constexpr int kRecordOverhead = 22;  // Header, content type and tag.
  constexpr int kKeyUpdateSize = kRecordOverhead + 5;
  int sockets[2];
  ASSERT_EQ(::socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, sockets), 0);
  TlsContext context("a secret of sixteen bytes", kRecordsPerKey);
  const std::unique_ptr<Stream> streams[] = {
      context.create_stream(FileDescriptor(sockets[0]), TlsRole::kClient),
      context.create_stream(FileDescriptor(sockets[1]), TlsRole::kServer)};
  ByteQueue input;
  for (size_t flight = 0; flight < 4; ++flight) {
    streams[flight % 2]->read_some(input);
    write_all(*streams[flight % 2], {});
  }

  for (size_t index = 0; index < 5 * kRecordsPerKey; ++index) {
    const bool expects_update = index > 0 && index % kRecordsPerKey == 0;
    for (const size_t receiver : {0, 1}) {
      const Bytes message(1, static_cast<char>(index));
      write_all(*streams[1 - receiver], message);
      int ciphertext_size = 0;
      ASSERT_EQ(::ioctl(sockets[receiver], FIONREAD, &ciphertext_size), 0);
      EXPECT_EQ(ciphertext_size, 1 + kRecordOverhead + (expects_update ? kKeyUpdateSize : 0));
      streams[receiver]->read_some(input);
      EXPECT_EQ(input.get_content(), message);
      input.clear();
    }
  }
}

}  // namespace
}  // namespace alate
