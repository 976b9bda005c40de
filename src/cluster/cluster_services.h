#pragma once

#include "cluster/storage/datasets/dataset_locator.h"
#include "cluster/transfer/payload_requests.h"

namespace alate {

/// The protocols that datasets, tasks and jobs are built on. They must outlive their users.
struct ClusterServices {
  Endpoint& endpoint;
  Membership& membership;
  RequestService& requests;
  Transfer& transfer;
  PayloadRequests& payload_requests;
  const ServerView& servers;
  Catalog& catalog;
  FileStore& files;
  StorageQuota& quota;
  DatasetLocator& locator;
};

}  // namespace alate
