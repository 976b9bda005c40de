#pragma once

#include <map>
#include <set>

#include "process/accounting/memory_review.h"
#include "value/census.h"

namespace alate {

/// Measures every MemoryShare during one cycle of the node collector, on the collector's thread.
class ShareCensus {
 public:
  /// Construct it before the cycle starts.
  ShareCensus();

  // See Scheduler::RootVisitor.
  void begin_process(PayerId payer) {
    census_.set_adopter(payer);
    payer_ = payer;
  }
  void end_process(PayerId payer, Value pid);
  /// Whether the shared space takes a quarter of the share of the current process.
  bool is_share_crowded() const { return crowded_payers_.contains(payer_); }

  /// Call after the sweep.
  void apply_results();

 private:
  OwnerTable::ShareList list_;
  Census census_;
  std::map<PayerId, CensusResult> results_;
  std::set<PayerId> crowded_payers_;
  PayerId payer_ = kNoPayer;
};

}  // namespace alate
