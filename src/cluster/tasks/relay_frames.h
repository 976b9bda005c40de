#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "cluster/failure.h"
#include "cluster/tasks/attempt_range.h"
#include "cluster/tasks/task_times.h"

namespace alate {

class Transfer;

/// Frames between TaskRelays. The first two go towards the executor, and the others back.
enum class RelayFrame : uint8_t {
  kRun,         ///< The account's service, an AttemptBatch, and any number of its ranges.
  kCancel,      ///< AttemptSets to kill, apart from their direct attempts.
  kStarted,     ///< AttemptSets that have left the sender's queue; see TaskPacer.
  kAdopt,       ///< From an executor to the caller: AttemptSets that are now direct.
  kReports,     ///< The sender's load and backlog, the flow's service and time per task, and
                ///< AttemptReports.
  kCongestion,  ///< A CongestionNotice. It follows no path.
};

/// What became of some attempts of one group.
struct AttemptReport {
  /// Whether the attempts have left the relays.
  bool is_final() const { return kind < ResultKind::kSilent; }
  bool is_partial_sum() const {
    return kind == ResultKind::kReturned && values.size() < ids.get_size();
  }

  void write(ByteWriter& writer) const;
  /// Throws DecodeError.
  static AttemptReport read(ByteReader& reader);

  AttemptSet ids;
  ResultKind kind = ResultKind::kReturned;
  NodeId node = kNoNode;  ///< The node that the report is about, from ResultKind::kAbandoned on.
  /// Before ResultKind::kAbandoned: the result of each attempt, or fewer parts of a sum that
  /// together cover them. For ResultKind::kMisplaced: the name of the dataset.
  std::vector<Bytes> values;
  std::optional<Failure> failure;  ///< Set exactly for ResultKind::kUnplaced.
  bool is_summable = false;  ///< Not sent. False for the hedge of a straggler, which would often
                             ///< make the caller discard a partial sum.
  TaskTimes times;           ///< Only of a map, and before ResultKind::kAbandoned.
};

// The readers throw DecodeError. A writer's payloads must have been prepared for `destination`.

void write_service(ByteWriter& writer, Duration service);
Duration read_service(ByteReader& reader);

void write_attempt_batch(ByteWriter& writer, Transfer& transfer, NodeId destination,
                         const AttemptBatch& batch);
std::shared_ptr<AttemptBatch> read_attempt_batch(ByteReader& reader, Transfer& transfer,
                                                 NodeId source);

/// Writes or reads the ranges of one frame. An element omits a dataset or dependencies that the
/// previous one has too. Another dataset name is written as its difference from the previous one,
/// and a large argument as its difference from the previous one for that dataset. So data that the
/// arguments of a map share crosses the network once.
class RangeCodec {
 public:
  /// A frame ends once its arguments exceed this, because the receiver holds all of them before it
  /// can refuse any. Those of one range, apart from its last, must be smaller too.
  static constexpr size_t kMaxArgumentSize = 2 << 20;

  RangeCodec(Transfer& transfer, NodeId peer) : transfer_(&transfer), peer_(peer) {}

  size_t get_argument_size() const { return argument_size_; }
  bool is_frame_full() const { return argument_size_ > kMaxArgumentSize; }
  void write_range(ByteWriter& writer, const AttemptRange& range);
  AttemptRange read_range(ByteReader& reader, const std::shared_ptr<AttemptBatch>& batch);

 private:
  struct DatasetState {
    const TaskDataset* dataset = nullptr;
    Bytes previous_argument;
  };

  void write_element(ByteWriter& writer, const RangeElement& element, const RangeElement& previous);
  RangeElement read_element(ByteReader& reader, AttemptBatch& batch, const RangeElement& previous);

  Transfer* transfer_;
  NodeId peer_;
  std::string previous_name_;
  boost::unordered_flat_map<std::string, DatasetState> datasets_;
  size_t argument_size_ = 0;
};

}  // namespace alate
