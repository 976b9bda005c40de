#include <fcntl.h>
#include <gmock/gmock.h>
#include <openssl/ssl.h>
#include <openssl/x509.h>

#include "unit/net/test_network.h"

namespace alate {
namespace {

using testing::HasSubstr;

class ConnectionGuardTest : public NetworkTest {
 protected:
  void expect_permanent_error(TestNode& client, const std::string& address, const char* text) {
    client.transport->resolve_address(address);
    ASSERT_TRUE(poll_until([&] { return !client.address_error.message.empty(); }));
    EXPECT_THAT(client.address_error.message, HasSubstr(text));
    EXPECT_TRUE(client.address_error.is_permanent);
  }

  void expect_service(TestNode& server) {
    TestNode& client = add_client();
    client.learn_address(server);
    expect_ordered_delivery(client, server);
  }

  static FileDescriptor connect_to(const TestNode& server) {
    return connect_tcp(look_up_address(parse_host_port(server.transport->get_address())));
  }

  static bool is_closed(const FileDescriptor& socket) {
    char buffer[4096];
    const ssize_t size = ::recv(socket.get(), buffer, sizeof(buffer), 0);
    return size == 0 || (size < 0 && errno != EAGAIN);
  }
};

/// Accepts one connection as a TLS server with a self-signed certificate and no pre-shared key.
/// Returns whether the handshake completed.
bool serve_with_certificate(int listener) {
  const std::unique_ptr<EVP_PKEY, decltype(&EVP_PKEY_free)> key(EVP_EC_gen("P-256"), EVP_PKEY_free);
  const std::unique_ptr<X509, decltype(&X509_free)> certificate(X509_new(), X509_free);
  X509_gmtime_adj(X509_getm_notBefore(certificate.get()), 0);
  X509_gmtime_adj(X509_getm_notAfter(certificate.get()), 3600);
  X509_set_pubkey(certificate.get(), key.get());
  X509_sign(certificate.get(), key.get(), EVP_sha256());
  const std::unique_ptr<SSL_CTX, decltype(&SSL_CTX_free)> context(SSL_CTX_new(TLS_server_method()),
                                                                  SSL_CTX_free);
  EXPECT_EQ(SSL_CTX_use_cert_and_key(context.get(), certificate.get(), key.get(), nullptr, 1), 1);
  ::fcntl(listener, F_SETFL, 0);
  const FileDescriptor socket(::accept(listener, nullptr, nullptr));
  const std::unique_ptr<SSL, decltype(&SSL_free)> tls(SSL_new(context.get()), SSL_free);
  SSL_set_fd(tls.get(), socket.get());
  return SSL_accept(tls.get()) == 1;
}

TEST_F(ConnectionGuardTest, WrongSecretIsRefused) {
  TestNode& server = add_server();
  TestNode& client = add_node(create_standalone_transport({"another secret of enough bytes"}));
  expect_permanent_error(client, server.transport->get_address(), "cluster secret");
  expect_service(server);
}

TEST_F(ConnectionGuardTest, OtherWireVersionIsRefused) {
  TestNode& server = add_server();
  TestNode& client =
      add_node(create_standalone_transport({.secret = kTestSecret, .wire_version = 9999}));
  expect_permanent_error(client, server.transport->get_address(), "wire version 9999");
}

TEST_F(ConnectionGuardTest, ServerWithACertificateInsteadOfTheSecretIsRefused) {
  const std::string address = reserve_address();
  const FileDescriptor listener = listen_tcp(address);
  const std::jthread server([&] { EXPECT_FALSE(serve_with_certificate(listener.get())); });
  expect_permanent_error(add_client(), address, "certificate verify failed");
}

TEST_F(ConnectionGuardTest, PlainTextIsRefused) {
  TestNode& server = add_server();
  const FileDescriptor socket = connect_to(server);
  const ByteView request = "GET / HTTP/1.1\r\n\r\n";
  ASSERT_TRUE(
      poll_until([&] { return ::send(socket.get(), request.data(), request.size(), 0) > 0; }));
  EXPECT_TRUE(poll_until([&] { return is_closed(socket); }));
  expect_service(server);
}

TEST_F(ConnectionGuardTest, MalformedFrameClosesOnlyItsConnection) {
  TestNode& server = add_server();
  TlsContext context(kTestSecret);
  for (const char byte : {'\xFF', '\0'}) {  // An oversized frame, and an empty hello.
    const auto stream = context.create_stream(connect_to(server), TlsRole::kClient);
    ByteQueue input;
    const auto send_invalid_bytes = [&] {
      stream->write_some(Bytes(64, byte));
      stream->finish_writing(false);
      stream->read_some(input);
      return false;
    };
    EXPECT_THROW(std::ignore = poll_until(send_invalid_bytes), NetworkError);
  }
  expect_service(server);
}

TEST_F(ConnectionGuardTest, IdleConnectionsAreClosedAndLockNobodyOut) {
  TestNode& server = add_server();
  std::vector<FileDescriptor> sockets;
  for (int index = 0; index < 600; ++index) {
    sockets.push_back(connect_to(server));
    server.transport->poll({}, server);
  }
  expect_service(server);
  EXPECT_TRUE(is_closed(sockets.front()));
  EXPECT_TRUE(poll_until([&] { return std::ranges::all_of(sockets, is_closed); }));
}

TEST_F(ConnectionGuardTest, RouterSocketIsPrivate) {
  using std::filesystem::perms;
  const RouterServerOptions options = make_router_options(1);
  const RouterServer router(options);
  EXPECT_EQ(std::filesystem::status(options.socket_path).permissions(),
            perms::owner_read | perms::owner_write);
}

TEST(AddressTest, ParsesHostAndPort) {
  EXPECT_EQ(parse_host_port("[::1]:80").host, "::1");
  EXPECT_EQ(parse_host_port("host:65535").port, 65535);
  for (const char* address : {"", "host", ":80", "host:", "host:0", "host:65536", "host:8x"}) {
    EXPECT_THROW(parse_host_port(address), NetworkError) << address;
  }
}

}  // namespace
}  // namespace alate
