#pragma once

#include <map>
#include <string>

#include "cluster/storage/retirement/covered_names.h"

namespace alate {

/// Sweeps the final retirements that a caller has left unfinished or a recovery has adopted, and
/// removes abandoned pending ones. One store leader runs it.
class RetirementResumer {
 public:
  RetirementResumer(const StorageContext& context, DatasetLocator& locator, DatasetHolder& holder);

  void handle_tick();

 private:
  struct UnfinishedRetirement {
    RetirementRecord record;
    Instant resumption_time;
  };

  void apply_change(const CatalogChange& change);

  StorageContext context_;
  DatasetLocator& locator_;
  DatasetHolder& holder_;
  std::map<std::string, UnfinishedRetirement> retirements_;
  CatalogFollower follower_;
  bool is_sweeping_ = false;
  CallbackGuard guard_;
};

}  // namespace alate
