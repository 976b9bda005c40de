#pragma once

#include "heap/heap.h"

namespace alate {

/// Suspends the allocation limit of a heap, for an error object or other runtime data that must be
/// built although the process has just exceeded that limit.
class UnlimitedAllocation {
 public:
  explicit UnlimitedAllocation(Heap& heap) : heap_(heap), limit_(heap.get_allocation_limit()) {
    heap.set_allocation_limit(SIZE_MAX);
  }
  UnlimitedAllocation(const UnlimitedAllocation&) = delete;
  UnlimitedAllocation& operator=(const UnlimitedAllocation&) = delete;
  ~UnlimitedAllocation() { heap_.set_allocation_limit(limit_); }

 private:
  Heap& heap_;
  size_t limit_;
};

}  // namespace alate
