#include "cluster/channel/stream.h"

#include <algorithm>
#include <utility>

#include "base/system_allocator.h"

namespace alate {
namespace {

constexpr size_t kSpareCapacity = 128;

}  // namespace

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
  constexpr size_t kMaxPrefixSize = 11;
  const size_t size = payload.size() + payload_suffix.size();
  if (end_offset_ - buffer_offset_ + kMaxPrefixSize + size > capacity_) [[unlikely]] {
    reallocate_buffer(
        std::max(capacity_, 2 * get_retained_size() + kMaxPrefixSize + size + kSpareCapacity));
  }
  UncheckedWriter writer(buffer_.get() + (end_offset_ - buffer_offset_));
  writer.write_varint(size);
  writer.write_fixed(service);
  writer.write_raw(payload);
  writer.write_raw(payload_suffix);
  last_frame_offset_ = end_offset_;
  end_offset_ = buffer_offset_ + (writer.get_cursor() - buffer_.get());
}

void SendStream::reallocate_buffer(size_t capacity) {
  const ByteView retained = get_retained_bytes();
  std::unique_ptr<char[]> old_buffer;
  const size_t old_capacity = std::exchange(capacity_, capacity);
  if (old_capacity != capacity) {
    old_buffer = std::exchange(buffer_, std::make_unique_for_overwrite<char[]>(capacity));
  }
  std::copy(retained.begin(), retained.end(), buffer_.get());
  if (old_buffer) discard_buffer_pages({old_buffer.get(), old_capacity});
  buffer_offset_ = released_offset_;
}

ByteView SendStream::take_packet_body() {
  const size_t window_space =
      kWindowSize - std::min<size_t>(kWindowSize, sent_offset_ - received_offset_);
  const ByteView body(get_address(sent_offset_),
                      std::min({end_offset_ - sent_offset_, window_space, kMaxPacketBodySize}));
  sent_offset_ += body.size();
  return body;
}

void SendStream::handle_received(uint64_t offset) {
  if (offset > get_end_offset()) throw DecodeError("acknowledgement exceeds the bytes sent");
  if (offset <= received_offset_) return;
  received_offset_ = offset;
  sent_offset_ = std::max(sent_offset_, offset);
}

void SendStream::release_frames(uint64_t offset) {
  if (offset <= released_offset_) return;
  if (offset != end_offset_ && offset != last_frame_offset_)
    check_frame_boundary(get_retained_bytes(), offset - released_offset_);
  released_offset_ = offset;
  if (released_offset_ != end_offset_) return;
  buffer_offset_ = end_offset_;
  if (capacity_ > 2 * kWindowSize) shrink_buffer();
}

void SendStream::shrink_buffer() {
  constexpr size_t kRetainedCapacity = 4 << 10;
  if (capacity_ > 4 * get_retained_size() + kRetainedCapacity) {
    reallocate_buffer(get_retained_size() + kSpareCapacity);
  }
}

void SendStream::reset(uint64_t offset) {
  last_frame_offset_ = datagram_offset_ = offset;
  buffer_offset_ = released_offset_ = received_offset_ = sent_offset_ = end_offset_ = offset;
}

}  // namespace alate
