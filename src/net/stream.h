#pragma once

#include <memory>

#include "base/byte_queue.h"
#include "net/file_descriptor.h"
#include "net/transport.h"

namespace alate {

/// The peer has a different secret or wire version, so a retry cannot help.
class IncompatiblePeerError : public NetworkError {
 public:
  using NetworkError::NetworkError;
};

/// The peer's host has closed its socket. A reset or a timeout is another NetworkError.
class EndOfStreamError : public NetworkError {
 public:
  using NetworkError::NetworkError;
};

/// A non-blocking byte stream over a socket; subclasses add TLS or shared memory.
/// Every method throws NetworkError when the stream has ended.
class Stream {
 public:
  explicit Stream(FileDescriptor socket) : socket_(std::move(socket)) {}
  virtual ~Stream() = default;

  int get_socket() const { return socket_.get(); }

  /// Appends a bounded number of received bytes to `input`. Call it when the socket is readable.
  virtual void read_some(ByteQueue& input);

  /// Returns how many of `bytes` were accepted.
  virtual size_t write_some(ByteView bytes);

  /// Transmits bytes that the stream itself buffers. Returns whether to wait for the socket to
  /// become writable, given that the caller `has_more_output`.
  virtual bool finish_writing(bool has_more_output) { return has_more_output; }

  /// A secret that only the two ends of this stream know. Empty if the stream is not encrypted.
  virtual Bytes export_secret() { return {}; }

 protected:
  /// Returns the bytes of one read of the socket, valid until this thread's next call.
  ByteView receive_bytes();

 private:
  FileDescriptor socket_;
};

/// A stream that changes owner, possibly to another thread, with the bytes that were buffered.
struct ReleasedStream {
  std::unique_ptr<Stream> stream;
  Bytes unread_input;
  Bytes unsent_output;
};

}  // namespace alate
