#pragma once

#include <map>
#include <set>
#include <tuple>
#include <vector>

#include "cluster/jobs/job_record.h"
#include "cluster/storage/catalog_follower.h"

namespace alate {

/// A copy of the catalog's job records, without values and logs, for `alate top` and the live page.
/// It lists them once and then follows the changes, so an outage only makes it stale.
class JobHistory {
 public:
  static constexpr size_t kMaxEndedCount = 200;
  /// Further ones, so that many short jobs hide no failure.
  static constexpr size_t kMaxFailedCount = 100;

  JobHistory(Endpoint& endpoint, Catalog& catalog);

  /// Whether a listing is complete, or cannot continue for now.
  bool is_settled() const;
  bool is_complete() const { return is_running_listed_ && is_ended_listed_; }
  /// The running jobs and then the latest ended ones, each newest first. `statuses` come from the
  /// runners, and add the progress and the trace.
  std::vector<JobRecord> list_jobs(const std::vector<JobRecord>& statuses) const;

 private:
  using EndKey = std::tuple<JobTime, Revision, std::string>;

  void apply_running_change(const CatalogChange& change);
  void apply_ended_change(const CatalogChange& change);

  std::map<std::string, JobRecord> running_jobs_;
  std::map<EndKey, JobRecord, std::greater<>> ended_jobs_;
  std::set<EndKey, std::greater<>> failed_keys_;
  std::map<std::string, EndKey> keys_by_name_;
  bool is_running_listed_ = false;
  bool is_ended_listed_ = false;
  CatalogFollower running_follower_;
  CatalogFollower ended_follower_;
};

}  // namespace alate
