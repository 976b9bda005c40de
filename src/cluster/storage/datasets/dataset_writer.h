#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "cluster/storage/datasets/dataset_holder.h"
#include "cluster/storage/datasets/dataset_requests.h"
#include "cluster/storage/files/cluster_quota.h"
#include "cluster/storage/files/put_limiter.h"
#include "cluster/storage/recovery/catalog_history.h"

namespace alate {

/// Carries out puts on a server: stages the value on its holders, writes its file, and commits it.
///
/// 1. The commit is a compare-and-set on the name's record and its tombstone, and replaces either
///    only if it has the same digest. So a name has one value, for good.
///    It also requires that no retirement covers the name: see DatasetRetirer.
/// 2. A put that fails before its commit leaves the name free, and no memory reserved.
/// 3. The caller is answered only after each holder that is not down has the record, so the loss of
///    one holder together with the quorum leaves the dataset usable.
class DatasetWriter {
 public:
  DatasetWriter(const StorageContext& context, FileStore& files, DatasetLocator& locator,
                DatasetHolder& holder, ClusterQuota& cluster_quota, CatalogHistory& history);

  bool is_staged(const std::string& name) const { return staged_names_.contains(name); }
  void handle_epoch_end(NodeId peer);
  void continue_drain(std::vector<std::string>& remaining) const;

 private:
  class Put;
  struct Stage {
    std::multiset<std::string>::iterator name;
    StagedValue content;
  };
  using StageMap = std::map<GlobalId, Stage>;  // By the coordinator and its serial of the put.

  void handle_stage(const Payload& value, const StageDatasetRequest& request,
                    Responder<StageDatasetRequest> respond);
  void handle_unstage(const UnstageDatasetRequest& request,
                      Responder<UnstageDatasetRequest> respond);
  StageMap::iterator erase_stage(StageMap::iterator stage);

  StorageContext context_;
  FileStore& files_;
  DatasetLocator& locator_;
  DatasetHolder& holder_;
  ClusterQuota& cluster_quota_;
  CatalogHistory& history_;
  // More large writes add no throughput, and take cores and bandwidth from interactive work.
  PutLimiter write_limiter_{context_.endpoint, {{0, SIZE_MAX}, {1 << 20, 4}, {64 << 20, 4}}};
  StageMap stages_;
  std::multiset<std::string> staged_names_;
  uint64_t put_count_ = 0;
  uint64_t finished_put_count_ = 0;
};

}  // namespace alate
