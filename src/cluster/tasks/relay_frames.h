#pragma once

#include <boost/container/small_vector.hpp>
#include <boost/unordered/unordered_flat_map.hpp>

#include "cluster/failure.h"
#include "cluster/tasks/task_host.h"

namespace alate {

class Transfer;

/// Frames between TaskRelays. The first two go towards the executor, and the others back.
enum class RelayFrame : uint8_t {
  kRun,      ///< The account's service, an AttemptBatch, and any number of its attempts.
  kCancel,   ///< Attempts to kill, unless they are direct.
  kStarted,  ///< Attempts that have left the sender's queue; see TaskPacer.
  kAdopt,    ///< From an executor to the caller: attempts that are now direct.
  kReports,  ///< The sender's load, a caller, the flow's service, and AttemptReports.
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
  bool is_summable = false;  ///< Not sent. False for the hedge of a straggler, which would often
                             ///< make the caller discard a partial sum.
};

// The readers throw DecodeError. A writer's payloads must have been prepared for `destination`.

void write_service(ByteWriter& writer, Duration service);
Duration read_service(ByteReader& reader);

void write_attempt_batch(ByteWriter& writer, Transfer& transfer, NodeId destination,
                         const AttemptBatch& batch);
std::shared_ptr<AttemptBatch> read_attempt_batch(ByteReader& reader, Transfer& transfer,
                                                 NodeId source);

/// Writes or reads the requests of one frame. A dataset name is written as its difference from the
/// previous one, and a large argument as its difference from the previous one for that dataset. So
/// data that the arguments of a map share crosses the network once.
class RequestCodec {
 public:
  /// A frame ends once its arguments exceed this, because the receiver holds all of them before it
  /// can refuse any.
  static constexpr size_t kMaxArgumentSize = 4 << 20;

  RequestCodec(Transfer& transfer, NodeId peer) : transfer_(&transfer), peer_(peer) {}

  bool is_frame_full() const { return argument_size_ > kMaxArgumentSize; }
  void write_request(ByteWriter& writer, const AttemptRequest& request);
  AttemptRequest read_request(ByteReader& reader, std::shared_ptr<AttemptBatch> batch);

 private:
  Transfer* transfer_;
  NodeId peer_;
  std::string previous_name_;
  boost::unordered_flat_map<std::string, Bytes> previous_arguments_;
  size_t argument_size_ = 0;
};

void write_attempt_report(ByteWriter& writer, const AttemptReport& report);
AttemptReport read_attempt_report(ByteReader& reader, NodeId caller);

}  // namespace alate
