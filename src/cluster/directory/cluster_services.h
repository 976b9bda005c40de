#pragma once

#include "cluster/directory/dataset_locator.h"
#include "cluster/directory/payload_requests.h"

namespace alate {

/// The protocols that datasets, tasks and jobs are built on. They must outlive their users.
struct ClusterServices {
  Endpoint& endpoint;
  Membership& membership;
  RequestService& requests;
  Transfer& transfer;
  PayloadRequests& payload_requests;
  Directory& directory;
  DatasetLocator& locator;
};

}  // namespace alate
