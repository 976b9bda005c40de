#pragma once

#include <array>
#include <cstdint>

#include "net/stream.h"

namespace alate {

enum class Urgency : uint8_t { kDeferrable = 1, kUrgent };

/// A stream between two processes of one machine, over two single-producer rings in shared memory.
///
/// Neither side ever waits for the other, so a paused or killed peer is harmless. The socket
/// carries no data, and only reports the peer's exit. A writer signals the reader's eventfd only if
/// the reader has requested it, so a reader that is awake costs its writer no system call.
class RingStream final : public Stream {
 public:
  /// The shared memory, then the eventfd of each side.
  using Resources = std::array<FileDescriptor, 3>;
  enum Side { kCreator, kAcceptor };

  static Resources create_resources();

  RingStream(FileDescriptor socket, Resources resources, Side side);
  ~RingStream() override;

  /// Signaled for requested input, and when a full output ring has space. Watch it edge-triggered.
  int get_notification_descriptor() const { return own_event_.get(); }

  /// Appends the ring's content to `input` with no system call. Returns whether there was any.
  bool read_ring(ByteQueue& input);

  /// Requests one notification of later input of at least `urgency`. Returns false if there is
  /// input already.
  bool request_notification(Urgency urgency);
  /// Notifies the peer of the bytes written since the last call, if it has requested that.
  void notify_reader(Urgency urgency);

  /// The bytes that this side has ever written, and how many of them the peer has read.
  uint64_t get_written_size() const;
  uint64_t get_delivered_size() const;

  void read_some(ByteQueue& input) override;
  size_t write_some(ByteView bytes) override;
  bool finish_writing(bool /*has_more_output*/) override { return false; }

 private:
  struct Ring;

  size_t write_ring(ByteView bytes);

  Ring* rings_;
  Ring* input_;
  Ring* output_;
  FileDescriptor own_event_;
  FileDescriptor peer_event_;
  bool has_new_output_ = false;
};

}  // namespace alate
