#pragma once

#include <string>

#include "cluster/catalog/quorum_monitor.h"
#include "cluster/storage/retirement/covered_names.h"

namespace alate {

/// Carries out `dataset-retire!` on its caller's node.
///
/// 1. A pending record commits first. No put commits while a record covers its name.
/// 2. The owners of the names are listed after that. The record then becomes final by a
///    compare-and-set, which fails if anyone has removed it meanwhile. So a final record covers
///    only names of its user, for good.
/// 3. Names are deleted only under a final record, which stays unless a shorter one covers it.
class DatasetRetirer {
 public:
  DatasetRetirer(const StorageContext& context, FileStore& files, DatasetLocator& locator,
                 DatasetHolder& holder)
      : context_(context), files_(files), locator_(locator), holder_(holder) {}

  /// `prefix` must be within the limits in retirement_record.h. A Failure of the kind kInvalidName
  /// has changed nothing. After kNodeDownUnknown the call may be repeated.
  void retire_prefix(const std::string& prefix, const std::string& user,
                     const CompletionCallback& on_done);

 private:
  class Operation;

  StorageContext context_;
  FileStore& files_;
  DatasetLocator& locator_;
  DatasetHolder& holder_;
  QuorumMonitor quorum_monitor_{context_.endpoint, context_.catalog};
};

}  // namespace alate
