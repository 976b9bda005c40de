#pragma once

#include <map>
#include <string>
#include <variant>

#include "cluster/directory/cluster_services.h"
#include "cluster/tasks/job_record.h"

namespace alate {

/// Submits jobs to their keepers and queries them. It keeps no state, so any node can use any job.
class JobClient {
 public:
  using QueryResult = std::variant<JobRecord, Failure>;
  using QueryCallback = std::function<void(const QueryResult&)>;

  explicit JobClient(const ClusterServices& services) : services_(services) {}

  /// `job` needs its name, binding.user, context, is_idempotent and value. A name is used once.
  void submit_job(JobRecord job, const CompletionCallback& on_done);
  /// The record has the log only for kLog, and the value only for kResult. A keeper answers kResult
  /// with a running job after about a second, so that a waiting client follows new keepers.
  void query_job(const std::string& name, JobQuery query, const QueryCallback& on_done);
  /// Frees the result and log of a finished job, which `user` must have submitted.
  void drop_job(const std::string& name, const std::string& user,
                const CompletionCallback& on_done);

 private:
  using RecordCallback = std::function<void(std::optional<JobRecord>)>;

  /// `previous_entries` are the keepers that did not answer the previous attempt. An attempt uses
  /// one of `retry_count` only if the directory still lists exactly those.
  void locate_and_query(const std::string& name, JobQuery query, const QueryCallback& on_done,
                        const std::map<NodeId, Bytes>& previous_entries, int retry_count);
  /// Asks `keepers`, from the last, until one reports the job's end. If none does, the result is
  /// the first answer, if any.
  void query_keepers(std::vector<NodeId> keepers, const Bytes& request,
                     const RecordCallback& on_done);
  void send_drops(const std::string& name, NameBinding binding,
                  const std::map<NodeId, Bytes>& keepers, const CompletionCallback& on_done);
  std::vector<NodeId> select_random_servers(size_t count);
  void confirm_binding(const JobRecord& job, const CompletionCallback& on_done);
  void send_to_keepers(JobRecord job, int retry_count, const CompletionCallback& on_done);

  ClusterServices services_;
};

}  // namespace alate
