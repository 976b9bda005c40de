#pragma once

#include <map>
#include <string>

#include "cluster/storage/datasets/dataset_holder.h"
#include "cluster/storage/datasets/dataset_requests.h"

namespace alate {

/// Adds holders to a dataset whose tasks overload one, and removes them when they are unused.
///
/// Copies never feed an overload: a node takes one only while it has been idle, one at a time, and
/// within a fixed share of its free memory. For interactive tasks, a node that is not congested
/// counts as idle, because its batch work yields. An overloaded holder makes one offer at a time.
class ExtraHolders {
 public:
  /// As the methods of CongestionMonitor.
  struct CongestionTests {
    std::function<bool()> is_overloaded = [] { return false; };
    std::function<bool(NodeId)> is_congested = [](NodeId) { return false; };
  };

  ExtraHolders(const StorageContext& context, DatasetLocator& locator, DatasetHolder& holder);

  void set_congestion_tests(CongestionTests tests) { congestion_ = std::move(tests); }
  /// Accounts for `count` tasks on `name` that each spent `duration` here, queueing included.
  void record_tasks(const std::string& name, size_t count, Duration duration, bool is_interactive);
  void handle_tick(Duration interval);

 private:
  struct Usage {
    size_t task_count = 0;
    Duration task_time{};
    size_t interactive_task_count = 0;
    // These cover consecutive intervals.
    int hot_interval_count = 0;
    int interactive_interval_count = 0;
    double mean_interactive_task_count = 0;
  };
  struct ExtraCopy {
    uint64_t size;
    Instant last_use_time;
  };

  /// The dataset with the most interactive tasks, of those that have them steadily, or null.
  const std::string* find_popular_dataset() const;
  bool may_gain_holder(const std::string& name) const;
  void offer_dataset(const std::string& name, bool is_interactive);
  void handle_offer(const OfferDatasetRequest& request, Responder<OfferDatasetRequest> respond);
  void update_record(const DatasetRecord& record, bool is_extra_holder,
                     const std::function<void(bool is_committed)>& on_done);
  void remove_unused_copies();

  StorageContext context_;
  DatasetLocator& locator_;
  DatasetHolder& holder_;
  CongestionTests congestion_;
  std::map<std::string, Usage> usages_;  // Of the datasets that had a task in the last interval.
  std::map<std::string, ExtraCopy> copies_;
  int idle_interval_count_ = 0;
  bool is_offering_ = false;
  bool is_accepting_ = false;
};

}  // namespace alate
