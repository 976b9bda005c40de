#include "cluster/stream.h"

#include <algorithm>

#include "cluster/header_buffer.h"

namespace alate {

std::optional<StreamFrame> parse_stream_frame(ByteView bytes) {
  constexpr size_t kMaxSizeLength = 5;
  size_t payload_size = 0;
  size_t index = 0;
  for (bool has_more = true; has_more; ++index) {
    if (index == bytes.size()) return std::nullopt;
    if (index == kMaxSizeLength) throw DecodeError("frame size exceeds 32 GiB");
    const auto byte = static_cast<uint8_t>(bytes[index]);
    payload_size |= static_cast<size_t>(byte & 0x7F) << (7 * index);
    has_more = byte >= 0x80;
  }
  const size_t encoded_size = index + 1 + payload_size;
  if (encoded_size > bytes.size()) return std::nullopt;
  return StreamFrame{static_cast<ServiceId>(bytes[index]),
                     ByteView(bytes.data() + index + 1, payload_size), encoded_size};
}

namespace {

void check_frame_boundary(ByteView frames, uint64_t offset) {
  size_t boundary = 0;
  while (boundary < std::min<uint64_t>(offset, frames.size())) {
    boundary += parse_stream_frame(frames.substr(boundary))->encoded_size;
  }
  if (boundary != offset) throw DecodeError("acknowledgement does not end at a frame boundary");
}

}  // namespace

void SendStream::append_frame(ServiceId service, ByteView payload, ByteView payload_suffix) {
  HeaderBuffer header;
  header.write_varint(payload.size() + payload_suffix.size());
  header.write_fixed(service);
  buffer_.append(header.get_bytes()).append(payload).append(payload_suffix);
}

ByteView SendStream::take_packet_body() {
  const size_t window_space = kWindowSize - (sent_offset_ - received_offset_);
  const ByteView body = ByteView(buffer_).substr(sent_offset_ - buffer_offset_,
                                                 std::min(window_space, kMaxPacketBodySize));
  sent_offset_ += body.size();
  return body;
}

void SendStream::handle_received(uint64_t offset) {
  if (offset > get_end_offset()) throw DecodeError("acknowledgement exceeds the bytes sent");
  received_offset_ = std::max(received_offset_, offset);
  sent_offset_ = std::max(sent_offset_, offset);
}

void SendStream::release_frames(uint64_t offset) {
  if (offset <= released_offset_) return;
  if (offset != get_end_offset())
    check_frame_boundary(get_retained_bytes(), offset - released_offset_);
  released_offset_ = offset;
  const size_t released_size = released_offset_ - buffer_offset_;
  // At most one byte moves per four released, or per one if the buffer would exceed the window.
  if (released_size >= (released_size < kWindowSize ? 4 : 1) * get_retained_size()) {
    buffer_.erase(0, released_size);
    buffer_offset_ = released_offset_;
    if (buffer_.empty() && buffer_.capacity() > 2 * kWindowSize) buffer_.shrink_to_fit();
  }
}

void SendStream::shrink_buffer() {
  constexpr size_t kRetainedCapacity = 4 << 10;
  if (buffer_.capacity() > 4 * buffer_.size() + kRetainedCapacity) buffer_.shrink_to_fit();
}

void SendStream::reset(uint64_t offset) {
  Bytes().swap(buffer_);
  buffer_offset_ = released_offset_ = received_offset_ = sent_offset_ = offset;
}

}  // namespace alate
