#pragma once

#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "cluster/storage/files/file_record.h"
#include "cluster/storage/storage_context.h"

namespace alate {

/// Has stores read their replicas, because a listed and reachable replica may not be intact.
class ReplicaVerifier {
 public:
  using Callback = std::function<void(bool is_verified)>;

  explicit ReplicaVerifier(const StorageContext& context);

  /// Reports whether `required_count` of the replicas of `record` match its hash. It reads no more
  /// than needed, and reports the damaged ones. `on_done` may run during the call.
  void verify_replicas(const std::string& key, const FileRecord& record, size_t required_count,
                       Callback on_done);
  /// Asks the leader of `store` to replace its replica of `key`.
  void report_damaged_replica(StoreId store, const std::string& key);

 private:
  struct Verification;

  void continue_verification(const std::shared_ptr<Verification>& verification);

  StorageContext context_;
};

}  // namespace alate
