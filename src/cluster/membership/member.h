#pragma once

#include <cstdint>
#include <string>

#include "base/bytes.h"
#include "base/ids.h"

namespace alate {

/// At equal versions a later state overrides an earlier one. kLeaving and kExited override every
/// version. A leaving node is about to exit, but still answers.
enum class MemberState : uint8_t { kAlive, kSuspect, kDown, kLeaving, kExited };

/// What a draining server would lose if it stopped now.
enum class DrainBacklog : uint8_t { kNone, kState, kUnrepeatableWork };

/// What membership knows about one incarnation of a node.
struct Member {
  NodeId id = kNoNode;
  std::string name;
  std::string address;  ///< HOST:PORT. Empty for a client.
  std::string machine;  ///< The failure domain.
  std::string user;
  uint32_t thread_count = 1;
  bool is_client = false;
  bool is_draining = false;  ///< Nothing new is placed on a draining server.
  MemberState state = MemberState::kAlive;
  uint64_t version = 0;     ///< Incremented only by the member itself.
  uint64_t join_order = 0;  ///< Exceeds that of every server known when this one joined.
  uint64_t store_id = 0;    ///< Of its data directory, or zero if it has none.
  DrainBacklog drain_backlog = DrainBacklog::kNone;
  NodeId daemon_destination = kNoNode;  ///< Of a draining server: where its daemons go.
  /// The server may vanish without notice. It only runs tasks and caches data.
  bool is_ephemeral = false;

  /// Whether it is a server that may have stored data, jobs and daemons.
  bool is_permanent_server() const { return !is_client && !is_ephemeral; }
  bool is_live() const { return state <= MemberState::kSuspect; }
};

void write_member(ByteWriter& writer, const Member& member);
Member read_member(ByteReader& reader);

/// The default name of a client. Any node can derive it, although clients are not gossiped.
std::string format_client_name(NodeId node);
/// The inverse of format_client_name(). Returns kNoNode for any other name.
NodeId parse_client_name(std::string_view name);

}  // namespace alate
