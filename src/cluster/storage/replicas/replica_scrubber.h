#pragma once

#include <functional>
#include <string>

#include "cluster/storage/files/file_index.h"

namespace alate {

/// Slowly verifies a store's replicas, so that one that no holder reads is not found to be corrupt
/// only after the others are lost.
class ReplicaScrubber {
 public:
  ReplicaScrubber(const StorageContext& context, const FileIndex& index,
                  std::function<void(const std::string& key)> on_damaged_replica);

 private:
  void schedule_step(Duration delay);
  void verify_next_replica();

  StorageContext context_;
  const FileIndex& index_;
  std::function<void(const std::string& key)> on_damaged_replica_;
  std::string last_key_;
  CallbackGuard guard_;
};

}  // namespace alate
