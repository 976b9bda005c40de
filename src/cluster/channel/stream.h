#pragma once

#include <algorithm>
#include <cstdint>
#include <memory>
#include <optional>
#include <utility>

#include "base/bytes.h"
#include "base/prefetch.h"
#include "cluster/service.h"

namespace alate {

// One direction of one lane is a byte stream of frames: varint size, service id, payload. Sequence
// numbers are offsets into it, so sending a frame is an append, a packet is a slice, and an
// acknowledgement costs the same for any number of frames.

struct StreamFrame {
  ServiceId service;
  ByteView payload;
  size_t encoded_size;
};

/// Returns the frame at the start of `bytes`, or nothing if it is incomplete. Throws DecodeError.
std::optional<StreamFrame> parse_stream_frame(ByteView bytes);

/// Retains sent frames until the peer has applied them.
/// Invariant: released <= received <= sent <= end, and `released` is a frame boundary.
class SendStream {
 public:
  /// The most bytes that are sent and not known to be received.
  static constexpr size_t kWindowSize = 1 << 20;
  static constexpr size_t kMaxPacketBodySize = 60 << 10;

  void append_frame(ServiceId service, ByteView payload, ByteView payload_suffix);

  void prefetch_end() const {
    prefetch_for_writing(
        get_address(end_offset_) + std::min(end_offset_ - sent_offset_, kStreamPrefetchDistance),
        3 * kCacheLineSize);
  }

  /// Returns the next slice that the window admits, possibly empty, and counts it as sent.
  ByteView take_packet_body();
  /// Returns every byte that is not known to be received, so that a datagram never follows a gap.
  /// The next take_packet_body() repeats them, for the same reason.
  ByteView take_datagram_body() {
    datagram_offset_ = end_offset_;
    return {get_address(received_offset_), get_unreceived_size()};
  }
  bool has_sendable_bytes() const {
    return get_unsent_size() > 0 && sent_offset_ - received_offset_ < kWindowSize;
  }
  /// Whether some bytes that are not known to be received have been sent only in datagrams.
  bool has_datagram_bytes() const { return sent_offset_ < datagram_offset_; }

  /// The peer has every byte below `offset`. Throws DecodeError if that was never appended.
  void handle_received(uint64_t offset);
  /// Discards the frames below `offset`, which must have been passed to handle_received().
  void release_frames(uint64_t offset);
  /// Sends again everything that is not known to be received.
  void rewind() { sent_offset_ = datagram_offset_ = received_offset_; }

  /// Makes the stream empty, with every offset equal to `offset`.
  void reset(uint64_t offset);
  /// Frees the buffer space that a past burst left unused.
  void shrink_buffer();

  uint64_t get_released_offset() const { return released_offset_; }
  uint64_t get_received_offset() const { return received_offset_; }
  uint64_t get_sent_offset() const { return sent_offset_; }
  uint64_t get_end_offset() const { return end_offset_; }
  size_t get_unsent_size() const { return end_offset_ - std::max(sent_offset_, datagram_offset_); }
  size_t get_unreceived_size() const { return end_offset_ - received_offset_; }
  size_t get_retained_size() const { return get_end_offset() - released_offset_; }
  /// The frames from get_released_offset() on. Valid until the stream changes.
  ByteView get_retained_bytes() const {
    return {get_address(released_offset_), get_retained_size()};
  }

 private:
  const char* get_address(uint64_t offset) const {
    return buffer_.get() + (offset - buffer_offset_);
  }
  void reallocate_buffer(size_t capacity);

  // Not a string, whose three appends per frame cost more than the copy.
  std::unique_ptr<char[]> buffer_;
  size_t capacity_ = 0;
  uint64_t buffer_offset_ = 0;  // The stream offset of buffer_[0].
  uint64_t released_offset_ = 0;
  uint64_t received_offset_ = 0;
  uint64_t sent_offset_ = 0;  // Datagrams do not advance it.
  uint64_t datagram_offset_ = 0;
  uint64_t end_offset_ = 0;
  uint64_t last_frame_offset_ = 0;
};

}  // namespace alate
