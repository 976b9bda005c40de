#pragma once

#include <map>
#include <memory>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "cluster/tasks/job_claims.h"
#include "cluster/tasks/job_record.h"
#include "cluster/tasks/task_dispatcher.h"

namespace alate {

/// The directory entries of a job's keepers.
inline constexpr char kJobRunnerEntry[] = "r";
inline constexpr char kJobBackupEntry[] = "b";
inline constexpr size_t kMaxJobLogSize = 16 << 20;
/// The reply to a refused submission or result.
inline constexpr std::string_view kJobRefusedReply = "memory-limit";

/// The jobs that this node runs or backs up. The two keepers of a job are partners: each replaces
/// the other when that fails or drains, and the backup reruns a job whose runner is down.
///
/// A job has no caller to grant its claim. A run obtains it from JobClaims.
///
/// A finished job stays until it is dropped. Its result can be refused for lack of memory only
/// before any node but the runner has it, so one that a client may have seen is never given up.
class JobKeeper final : public Service {
 public:
  JobKeeper(const ClusterServices& services, TaskDispatcher& dispatcher);

  /// Decides whether `user` may start the processes of another job.
  using AdmissionCheck = std::function<bool(const std::string& user)>;
  void set_admission_check(AdmissionCheck check) { admission_check_ = std::move(check); }

  /// Until the current run of the job `name` ends, `take_text` is polled for its new output.
  void set_log_source(const std::string& name, std::function<Bytes()> take_text);
  /// The progress counts of a job that runs here, or null.
  std::shared_ptr<TaskCounts> find_progress(const std::string& name) const;

  void handle_frame(NodeId source, ByteView payload) override;
  void handle_peer_reachable(NodeId peer) override;
  void handle_member_change(const Member& member) override;
  void continue_drain(std::vector<std::string>& remaining) override;

 private:
  struct Run {
    AttemptId id;  // The parent of `group`.
    TaskGroupPtr group;
    std::function<void()> request_claim;
    std::shared_ptr<TaskCounts> progress = std::make_shared<TaskCounts>();
    std::function<Bytes()> take_log_text;
    bool has_requested_claim = false;
    bool is_log_full = false;
  };
  struct Waiter {
    ReplyAddress address;
    JobQuery query;
    Instant deadline;
  };
  struct Job {
    JobRecord record;
    std::optional<Run> run;
    NodeId partner = kNoNode;
    NodeId former_partner = kNoNode;  // Released once `partner` has the record.
    // Replaced while they were down. They may have kept the job, so they are told how it ends.
    std::vector<NodeId> lost_partners;
    size_t replicated_log_size = 0;
    StorageQuota::Charge record_charge;
    StorageQuota::Charge value_charge;
    bool is_result_refusable = false;
    bool has_unsent_change = false;
    bool is_claimed_elsewhere = false;
    bool is_request_in_flight = false;
    Bytes announced_entry;
    std::vector<Waiter> waiters;
    std::vector<std::function<void()>> replication_callbacks;

    void confirm_replication() {
      for (const auto& callback : std::exchange(replication_callbacks, {})) callback();
    }
  };

  Job* find_job(const std::string& name);

  // In job_retention.cpp.
  bool has_room_for_result(const JobRecord& record, const Payload& result);
  bool is_admitted(const JobRecord& record);
  void update_charge(Job& job);
  void set_value(Job& job, Payload value);
  void refuse_result(Job& job);
  void remove_job(const std::string& name);
  void remove_if_dropped(
      const std::string& name, const std::function<void()>& on_done = [] {});
  void handle_drop(ReplyAddress address, ByteView request);

  void handle_update(ReplyAddress address, ByteView request);
  void adopt_record(Job& job, JobRecord record, size_t log_offset, NodeId partner);
  void handle_query(ReplyAddress address, ByteView request);
  void answer_query(const Job& job, ReplyAddress address, JobQuery query);

  /// Returns false, without calling `on_done`, if the directory already has this role.
  bool announce_role(Job& job, std::function<void()> on_done);
  void schedule_review();
  void review_job(Job& job);
  void select_partner(Job& job);
  void replicate_job(Job& job);
  void update_lost_partners(Job& job);
  void take_over_job(Job& job);

  void start_run(Job& job);
  void collect_run_output(Job& job);
  void finish_run(const std::string& name);
  void stop_run(Job& job);
  Job* find_running_job(const JobClaims::Request& request);
  void request_claim(JobClaims::Request request);
  void apply_claim(const JobClaims::Request& request, std::optional<GlobalId> claimant);

  ClusterServices services_;
  TaskDispatcher& dispatcher_;
  JobClaims claims_{services_};
  StorageQuota& quota_;
  std::map<std::string, Job> jobs_;
  AdmissionCheck admission_check_;
  uint64_t run_count_ = 0;
  size_t recent_log_size_ = 0;  // Collected since the last periodic review began.
  Instant last_drain_time_;     // Of the last continue_drain().
  Instant last_resend_time_;    // When a drain began, or last resent the finished jobs.
  bool is_review_scheduled_ = false;
  bool may_have_missed_drop_ = false;
};

}  // namespace alate
