#pragma once

#include <compare>
#include <cstdint>

#include "base/bytes.h"
#include "base/ids.h"
#include "cluster/channel/endpoint.h"

namespace alate {

/// One run of a task. `task.node` is the caller's node, which decides whether the run counts.
struct AttemptId {
  GlobalId task;
  uint32_t number = 0;

  friend auto operator<=>(const AttemptId&, const AttemptId&) = default;  // NOLINT(*-use-nullptr)
  friend size_t hash_value(const AttemptId& id) { return hash_value(id.task) + id.number; }
};

/// Frames from the caller's TaskDispatcher to a TaskExecutor.
enum class ExecutorFrame : uint8_t {
  kPermit,           ///< The attempt may cause outside effects.
  kExclusive,        ///< Only a failure may cause another attempt of the task.
  kResume,           ///< A client still needs the results of these attempts, of ended epochs.
  kCancel,           ///< Kill the attempt, unless it has ended.
  kCancelPermitted,  ///< Kill its processes, also if the executor has forgotten the attempt.
  kConfirmPermit,    ///< If its first process is running, as kPermit, and answer kPermitted.
};

/// Frames from a TaskExecutor to the caller's TaskDispatcher.
enum class DispatcherFrame : uint8_t {
  kResults,  ///< The results of any number of attempts, which bypass the relays.
  kJoin,     ///< The sender has processes of the attempt, and needs kPermit or kCancel in the end.
  kClaim,    ///< As kJoin, and one of those processes waits to cause an outside effect.
  kPresent,  ///< The sender has live processes of the attempt of a job.
  kAbsent,   ///< They have all exited or migrated.
  kPermitted,  ///< Answers kConfirmPermit.
  /// The sender has permitted processes of the attempt, and needs kCancelPermitted if that is lost.
  kPermittedJoin,
};

enum class ResultKind : uint8_t {
  kReturned,
  kRaised,
  /// Raised because no holder of a dataset was reachable. The value starts with the executor's id
  /// and the number of servers that it reaches.
  kDatasetUnreachable,
  kMigratedAndLost,  ///< Raised because the node to which its first process had migrated is down.
  kKilled,
  kAbandoned,  ///< Given up before any effect: by a draining node, or as a hedge with no room.
  kNotFound,   ///< Answers kResume: the attempt never started, or was killed before any effect.
  kLost,       ///< An epoch has ended. The attempt may have too, and its result is not kept.
  /// The node does not hold the dataset. The value is its name in an AttemptReport, and the Failure
  /// of the fetch in DispatcherFrame::kResults.
  kMisplaced,
  // Only in an AttemptReport.
  kUnplaced,   ///< No node can run the attempt.
  kStolen,     ///< Given up before its start. The node of the report should run the task.
  kAdopted,    ///< The attempt is direct, and the caller knows that.
  kSilent,     ///< The node that has the attempt does not answer. The attempt goes on.
  kRecovered,  ///< That node answers again.
};

/// An attempt that runs for this long becomes direct, so the failure of a relay loses little work.
inline constexpr std::chrono::seconds kDetachmentAge{2};

/// The load of a node whose every worker has a runnable process. An idle node reports zero.
inline constexpr uint8_t kFullLoad = 16;

/// The caller's node is one end of the channel, so it is not written.
inline void write_attempt_id(ByteWriter& writer, const AttemptId& id) {
  writer.write_varint(id.task.serial);
  writer.write_varint(id.number);
}

inline AttemptId read_attempt_id(ByteReader& reader, NodeId caller) {
  return {{caller, reader.read_varint()}, static_cast<uint32_t>(reader.read_varint())};
}

template <typename FrameType>
void send_attempt_frame(Endpoint& endpoint, NodeId destination, FrameType type,
                        const AttemptId& id) {
  Bytes frame;
  ByteWriter writer(frame);
  writer.write_fixed(type);
  write_attempt_id(writer, id);
  constexpr bool kIsForExecutor = std::is_same_v<FrameType, ExecutorFrame>;
  endpoint.send_frame(
      destination, kIsForExecutor ? ServiceId::kTaskExecutor : ServiceId::kTaskDispatcher, frame);
}

}  // namespace alate
