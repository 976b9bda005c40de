#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <vector>

#include "cluster/cluster_services.h"
#include "cluster/frame_codec.h"
#include "cluster/tasks/task_frames.h"

namespace alate {

template <>
struct FieldCodec<AttemptId> {
  static void write(ByteWriter& writer, const AttemptId& id) {
    writer.write_fixed(id.task.node);
    write_attempt_id(writer, id);
  }
  static AttemptId read(ByteReader& reader) {
    return read_attempt_id(reader, reader.read_fixed<NodeId>());
  }
};

/// A node to which another has sent a process of an attempt.
struct AttemptDestination {
  NodeId node = kNoNode;
  Varint event_count;  ///< The sender's, after its last departure to `node`.
};

/// What one node has of an attempt that is not permitted.
struct AttemptActivity {
  /// It has a process, an undelivered signal, or a nested task that has not terminated. On the node
  /// where the attempt's first process runs, neither that process nor a nested task counts.
  bool is_active = false;
  /// Increases whenever a process arrives or leaves, and whenever a task that counts is started.
  Varint event_count;
  std::vector<AttemptDestination> destinations;
};

struct DescribeAttemptsRequest {
  static constexpr std::string_view kMethod = "task.describe_attempts";
  using Reply = std::vector<AttemptActivity>;  ///< In the order of `ids`.
  std::vector<AttemptId> ids;
};

/// In ascending order of precedence, for a set of attempts.
enum class TerminationStatus : uint8_t {
  kTerminated,
  kUnknown,  ///< A node that may have a process does not answer.
  kActive,
};

/// Proves that attempts without the permit have nothing left on any node or in transit.
///
/// It asks the *participants* of each attempt in rounds. Each names the nodes to which it has sent
/// a process, and those become participants. An attempt has terminated if two consecutive rounds
/// find the same participants, all inactive and with equal event counts: between those rounds none
/// was active, and only an active node can activate another. A missing reply proves nothing.
///
/// A live attempt can be proved repeatedly. Only its first process can have activated a node since
/// the last proof, so the next one starts at its executor and follows only the later departures.
class TerminationDetector : public std::enable_shared_from_this<TerminationDetector> {
 public:
  using EventCounts = std::map<NodeId, uint64_t>;
  struct Attempt {
    AttemptId id;
    std::set<NodeId> nodes;  ///< Its executor, and the nodes that have joined it.
    /// Its caller cancels it after the proof, so an abandoned node cannot continue it.
    bool is_finished = false;
    /// By node, the count in the last proof that it took part in. A successful proof updates it.
    /// Null for a finished attempt.
    std::shared_ptr<EventCounts> proved_event_counts;
    NodeId executor = kNoNode;  ///< Required with `proved_event_counts`.
  };
  using Callback =
      std::function<void(TerminationStatus, const std::vector<AttemptId>& terminated_ids)>;

  /// `on_done` runs once, possibly during this call.
  static void detect_terminations(const ClusterServices& services,
                                  const std::vector<Attempt>& attempts, Callback on_done);

 private:
  struct Candidate {
    Attempt attempt;
    /// By participant. Nothing before its first reply.
    std::map<NodeId, std::optional<uint64_t>> event_counts;
    std::set<NodeId> failed_nodes;
    bool needs_round = false;
  };

  TerminationDetector(const ClusterServices& services, Callback on_done)
      : services_(services), on_done_(std::move(on_done)) {}

  void add_participant(Candidate& candidate, NodeId node);
  void start_round();
  void record_activity(NodeId node, const AttemptId& id, const AttemptActivity& activity);
  void reject_candidate(const AttemptId& id, TerminationStatus status);
  void finish_round();
  static void record_proof(const Candidate& candidate);

  const ClusterServices& services_;
  Callback on_done_;
  std::map<AttemptId, Candidate> candidates_;
  std::vector<AttemptId> terminated_ids_;
  TerminationStatus status_ = TerminationStatus::kTerminated;
};

}  // namespace alate
