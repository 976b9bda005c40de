#pragma once

#include <functional>

#include "cluster/frame_codec.h"
#include "cluster/request_service.h"
#include "cluster/transfer/transfer_sender.h"
#include "node/node.h"
#include "node/profiling/sampler.h"
#include "process/accounting/owner.h"

namespace alate {

template <>
struct FieldCodec<OwnerId> {
  static void write(ByteWriter& writer, const OwnerId& id) { write_owner_id(writer, id); }
  static OwnerId read(ByteReader& reader) { return read_owner_id(reader); }
};

enum class MeasurementKind : uint8_t { kTime, kProfile, kTrace };
constexpr MeasurementKind get_last_enumerator(MeasurementKind /*type*/) {
  return MeasurementKind::kTrace;
}

/// The reply has no profile.
struct StartProfileRequest {
  static constexpr std::string_view kMethod = "start_profile";
  using Reply = std::optional<Profile>;
  GlobalId measurement;
  GlobalId pid;
  MeasurementKind kind = MeasurementKind::kTime;
  OwnerId owner;
};

struct StopProfileRequest {
  static constexpr std::string_view kMethod = "stop_profile";
  using Reply = std::optional<Profile>;  ///< Nothing if the receiver has no such measurement.
  GlobalId measurement;
};

/// The reply is whether the process that has started a measurement still exists on the receiver.
struct RenewProfileRequest {
  static constexpr std::string_view kMethod = "renew_profile";
  using Reply = bool;
  GlobalId pid;
};

/// Runs a Sampler on this node and on every server, for `time`, `profile` and `trace-tasks`. Needs
/// the NodeLock.
///
/// 1. A node that does not answer in time is left out, and is counted in the report.
/// 2. A sampler is leased: it ends when the process that started it no longer exists on its node.
class ProfileComponent {
 public:
  struct Report {
    Profile profile;
    size_t node_count = 0;
    size_t reported_node_count = 0;
    size_t active_node_count = 0;  ///< Those that reported any CPU time.
  };
  using ReportCallback = std::function<void(const Report&)>;

  explicit ProfileComponent(Node& node);

  /// Each of a map's tasks may be timed, so a task other than a job's first measures only its node.
  static bool is_cluster_wide(const OwnerId& owner) {
    return owner.task_depth <= (owner.job.empty() ? 0U : 1U);
  }

  /// `id` is new, and `owner` is that of the process `pid` on this node.
  void start_measurement(GlobalId id, GlobalId pid, const OwnerId& owner, MeasurementKind kind,
                         ReportCallback on_done);
  void stop_measurement(GlobalId id, const OwnerId& owner, ReportCallback on_done);

  bool is_measuring() const { return !measurements_.empty(); }
  /// A process of `caller` on this node has called `map`, which has ended.
  void record_map(const OwnerId& caller, const MapTrace& map);

 private:
  struct Measurement {
    Measurement(std::shared_ptr<Account> account, bool is_detailed)
        : sampler(std::move(account), is_detailed) {}

    Sampler sampler;
    OwnerId owner;
    std::optional<TaskTrace> trace;
    /// Only on the node that evaluates `profile`, because transfers belong to no account.
    std::optional<TransferSender::Waits> initial_transfer_waits;
  };

  TransferSender::Waits get_transfer_waits() const;
  Profile compute_profile(const Measurement& measurement) const;
  template <TypedRequest Request>
  void broadcast_request(const Request& request, const OwnerId& owner, ReportCallback on_done);
  void handle_start(NodeId caller, const StartProfileRequest& request);
  void renew_lease(GlobalId id, NodeId caller, GlobalId pid);

  Node& node_;
  std::map<GlobalId, Measurement> measurements_;
};

}  // namespace alate
