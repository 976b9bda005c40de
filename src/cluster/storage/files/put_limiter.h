#pragma once

#include <functional>
#include <map>
#include <string>

#include "base/payload.h"
#include "cluster/channel/endpoint.h"

namespace alate {

/// Bounds the concurrent puts of each size class, so that a backlog waits here, where it can be
/// ordered fairly, and not in the FIFO queues of the network, the disks and the catalog.
///
/// 1. A put never waits for one of another size class.
/// 2. Waiting puts form a prefix tree of their user and name, and the branches of each of its nodes
///    get equal shares. So a flood of similar names has the share of one put with another name.
class PutLimiter {
 public:
  /// Ends the put's use of its slot. Call it once.
  using ReleaseFunction = std::function<void()>;
  using StartFunction = std::function<void(ReleaseFunction)>;

  /// `slot_counts` maps the least size in bytes of each class to its limit. One size must be 0.
  PutLimiter(Endpoint& endpoint, const std::map<uint64_t, size_t>& slot_counts);

  /// `start_put` runs during this call if a slot is free.
  void acquire_slot(const std::string& user, const std::string& name, const Payload& value,
                    StartFunction start_put);

 private:
  using WaitingPuts = std::multimap<std::string, StartFunction>;
  struct SizeClass {
    size_t free_slot_count = 0;
    WaitingPuts waiting_puts;
  };

  WaitingPuts::iterator select_put(WaitingPuts& puts);
  ReleaseFunction make_release_function(SizeClass& size_class);
  void start_next_put(SizeClass& size_class);

  Endpoint& endpoint_;
  std::map<uint64_t, SizeClass> size_classes_;
};

}  // namespace alate
