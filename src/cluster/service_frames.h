#pragma once

#include <algorithm>

#include "cluster/channel/endpoint.h"
#include "cluster/frame_codec.h"

namespace alate {

template <typename... Handlers>
struct OverloadSet : Handlers... {
  using Handlers::operator()...;
};
template <typename... Handlers>
OverloadSet(Handlers...) -> OverloadSet<Handlers...>;

/// The frames of the service `kId`. The first byte of a frame is the index of its type in `Frames`.
template <ServiceId kId, typename... Frames>
struct ServiceFrames {
  template <typename Frame>
  static consteval uint8_t get_index() {
    static_assert((std::is_same_v<Frame, Frames> + ...) == 1, "not a frame of this service");
    constexpr std::array kMatches{std::is_same_v<Frame, Frames>...};
    return std::ranges::find(kMatches, true) - kMatches.begin();
  }

  template <typename Frame>
  static Bytes encode(const Frame& frame) {
    Bytes bytes(1, static_cast<char>(get_index<Frame>()));
    ByteWriter writer(bytes);
    write_field(writer, frame);
    return bytes;
  }

  /// `suffix` continues the trailing field of `frame`, which saves a copy of it.
  template <typename Frame>
  static void send(Endpoint& endpoint, NodeId destination, const Frame& frame,
                   ByteView suffix = {}) {
    endpoint.send_frame(destination, kId, encode(frame), Lane::kNormal, suffix);
  }

  /// Decodes all of `payload`, or throws DecodeError. Then calls the handler that accepts the
  /// frame.
  template <typename... Handlers>
  static void dispatch(ByteView payload, Handlers... handlers) {
    OverloadSet handle_frame{std::move(handlers)...};
    ByteReader reader(payload);
    int index = reader.read_byte();
    const ByteView fields = reader.get_remaining();
    if (!((index-- == 0 && (handle_frame(decode_frame<Frames>(fields)), true)) || ...))
      throw_decode_error("unknown frame type");
  }
};

}  // namespace alate
