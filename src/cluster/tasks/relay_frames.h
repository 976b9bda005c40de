#pragma once

#include <boost/container/small_vector.hpp>

#include "cluster/failure.h"
#include "cluster/tasks/task_host.h"

namespace alate {

class Transfer;

/// Frames between TaskRelays. The first two go towards the executor, and the others back.
enum class RelayFrame : uint8_t {
  kRun,      ///< An AttemptBatch, and any number of its attempts.
  kCancel,   ///< Attempts to kill, unless they are direct.
  kStarted,  ///< Attempts that have left the sender's queue; see TaskPacer.
  kAdopt,    ///< From an executor to the caller: attempts that are now direct.
  kReports,  ///< The sender's load, a caller, and any number of AttemptReports.
};

/// What became of an attempt, or of the attempts of a partial sum.
struct AttemptReport {
  /// Whether the attempts have left the relays.
  bool is_final() const { return kind < ResultKind::kSilent; }

  boost::container::small_vector<AttemptId, 1> ids;
  ResultKind kind = ResultKind::kReturned;
  NodeId node = kNoNode;  ///< The node that the report is about, from ResultKind::kAbandoned on.
  Bytes value;
  std::optional<Failure> failure;  ///< Set exactly for ResultKind::kUnplaced.
};

// The readers throw DecodeError. A writer's payloads must have been prepared for `destination`.

void write_attempt_batch(ByteWriter& writer, Transfer& transfer, NodeId destination,
                         const AttemptBatch& batch);
std::shared_ptr<AttemptBatch> read_attempt_batch(ByteReader& reader, Transfer& transfer,
                                                 NodeId source);

/// A dataset name is written without the prefix that it shares with `previous_name`, the one before
/// it in the frame. Both functions update that.
void write_attempt_request(ByteWriter& writer, Transfer& transfer, NodeId destination,
                           const AttemptRequest& request, std::string& previous_name);
AttemptRequest read_attempt_request(ByteReader& reader, Transfer& transfer, NodeId source,
                                    std::shared_ptr<AttemptBatch> batch,
                                    std::string& previous_name);

void write_attempt_report(ByteWriter& writer, const AttemptReport& report);
AttemptReport read_attempt_report(ByteReader& reader, NodeId caller);

}  // namespace alate
