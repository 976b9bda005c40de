#pragma once

#include "cluster/catalog/catalog.h"
#include "cluster/catalog/catalog_status.h"
#include "cluster/service_frames.h"

// The frames between a RemoteCatalog and its CatalogSession, on a channel or a gateway's socket.
// `serial` names a request or a watch.

namespace alate {

constexpr auto get_last_enumerator(CatalogFailure::Kind /*type*/) {
  return CatalogFailure::Kind::kNoSpace;
}
constexpr auto get_last_enumerator(CatalogStatus::Role /*type*/) {
  return CatalogStatus::Role::kLeader;
}
constexpr auto get_last_enumerator(CatalogStatus::Contact /*type*/) {
  return CatalogStatus::Contact::kLive;
}
constexpr auto get_last_enumerator(NodePhase /*type*/) { return NodePhase::kStoreDrained; }

// To the session.

struct CatalogGetFrame {
  Varint serial;
  std::string key;
};
struct CatalogListFrame {
  Varint serial;
  CatalogRange range;
};
struct CatalogCommitFrame {
  Varint serial;
  CatalogTransaction transaction;
};
struct StartWatchFrame {
  Varint serial;
  std::string prefix;
  Varint after_revision;
};
struct CancelWatchFrame {
  Varint serial;
};
struct NodeStateFrame {
  NodePhase phase = NodePhase::kJoining;
  std::optional<StoreUsage> store_usage;
};

// From the session.

struct CatalogResultFrame {
  Varint serial;
  CatalogResult result;
};
struct WatchUpdateFrame {
  Varint serial;
  WatchUpdate update;
};
struct CatalogStatusFrame {
  CatalogStatus status;
};

using CatalogFrames =
    ServiceFrames<ServiceId::kCatalog, CatalogGetFrame, CatalogListFrame, CatalogCommitFrame,
                  StartWatchFrame, CancelWatchFrame, NodeStateFrame, CatalogResultFrame,
                  WatchUpdateFrame, CatalogStatusFrame>;

/// Throws DecodeError if `frame` is empty.
inline bool is_from_session(ByteView frame) {
  return ByteReader(frame).read_byte() >= CatalogFrames::get_index<CatalogResultFrame>();
}

/// The handler of the frames that travel in the other direction.
inline constexpr auto kRefuseCatalogFrame = [](const auto& /*frame*/) {
  throw_decode_error("unexpected catalog frame type");
};

}  // namespace alate
