#pragma once

#include "cluster/jobs/job_client.h"
#include "cluster/jobs/job_history.h"
#include "cluster/jobs/job_runner.h"
#include "cluster/storage/storage_service.h"

namespace alate {

/// One node's part of the job protocol.
class JobProtocol {
 public:
  /// The arguments must outlive it.
  JobProtocol(const ClusterServices& services, StorageService& storage, TaskDispatcher& dispatcher,
              JobHost& host)
      : store_(storage.get_context().catalog, services.files),
        services_{services,
                  storage.get_cluster_quota(),
                  storage.get_adoption_registry(),
                  storage.get_server_registry(),
                  store_,
                  host},
        runner_(services_, dispatcher, references_) {}

  JobStore& get_store() { return store_; }
  JobRunner& get_runner() { return runner_; }
  JobClient& get_client() { return client_; }
  /// The first call starts to follow the catalog.
  JobHistory& obtain_history() {
    return history_ ? *history_ : history_.emplace(services_.endpoint, services_.catalog);
  }

 private:
  JobStore store_;
  JobServices services_;
  JobReferences references_{services_};
  JobRunner runner_;
  JobClient client_{services_, references_};
  std::optional<JobHistory> history_;
};

}  // namespace alate
