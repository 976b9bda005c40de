#pragma once

#include <vector>

#include "cluster/storage/files/file_store.h"

namespace alate {

/// Obtains the value of a dataset from a holder's memory or from a replica.
class DatasetLoader {
 public:
  DatasetLoader(const StorageContext& context, FileStore& files)
      : context_(context), files_(files) {}

  /// With `prefers_disk`, a replica in this node's store is read without asking the holders first.
  void load_value(const DatasetRecordPtr& record, bool prefers_disk, const ValueCallback& on_done);

 private:
  /// Asks the last of `nodes` first, and reads the file if none has the value.
  void load_from_nodes(const DatasetRecordPtr& record, const std::vector<NodeId>& nodes,
                       const ValueCallback& on_done);
  ProgressCheck load_from_node(const DatasetRecordPtr& record, NodeId node,
                               const ValueCallback& on_done);
  void load_from_latest_file(const DatasetRecordPtr& record, const ValueCallback& on_done);
  void load_from_file(const DatasetRecord& record, const ValueCallback& on_done);

  StorageContext context_;
  FileStore& files_;
};

}  // namespace alate
