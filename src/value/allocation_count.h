#pragma once

#include <cstddef>
#include <cstdint>
#include <utility>

namespace alate {

/// Identifies the client or user that is charged for a NodeObject. Ids are not reused.
using PayerId = uint32_t;
inline constexpr PayerId kNoPayer = 0;
/// The object is part of a dataset or a job's record, which is charged as a whole.
inline constexpr PayerId kStoragePayer = 1;

/// The payer of the objects that the calling thread creates.
inline thread_local constinit PayerId current_payer = kNoPayer;

/// The calling thread's part of SharedSpaceUsage::allocated_bytes. A worker resets it when it
/// charges an account.
inline thread_local constinit size_t uncharged_shared_bytes = 0;

/// Until it is destroyed, the calling thread allocates for `payer` and not for its current process.
class PayerScope {
 public:
  explicit PayerScope(PayerId payer) : previous_payer_(std::exchange(current_payer, payer)) {}
  PayerScope(const PayerScope&) = delete;
  PayerScope& operator=(const PayerScope&) = delete;
  ~PayerScope() {
    current_payer = previous_payer_;
    uncharged_shared_bytes = previous_bytes_;
  }

 private:
  PayerId previous_payer_;
  size_t previous_bytes_ = uncharged_shared_bytes;
};

}  // namespace alate
