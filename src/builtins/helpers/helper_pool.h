#pragma once

#include "base/content_hash.h"
#include "helper/helper_process.h"
#include "process/accounting/account.h"
#include "process/messaging/request.h"

// Each account has, for each HelperKind, up to one helper process per worker. A thread charges
// their memory and CPU time to the account, and ends those that exceed its share or stay idle.

namespace alate {

/// A native library never shares a process with DuckDB, whose state it could damage, nor with
/// another library: the loader merges their C++ inline variables and template statics by name.
struct HelperKind {
  bool is_sql = false;
  ContentHash library_hash{};  ///< Zero for the helpers that call no library.

  auto operator<=>(const HelperKind&) const = default;
};

struct Helper;

/// The exclusive use of one helper. It may be destroyed with any lock held.
class HelperLease {
 public:
  explicit HelperLease(Helper& helper) : helper_(&helper) {}
  HelperLease(const HelperLease&) = delete;
  HelperLease& operator=(const HelperLease&) = delete;
  ~HelperLease() { release_helper(); }

  /// Starts the process if this is its first use. Throws a SchemeError or std::system_error.
  HelperProcess& obtain_process();
  /// Whether the process has loaded the library of its HelperKind.
  bool has_library() const;
  void mark_library_loaded();
  bool has_exceeded_share() const;
  /// Call when the worker stops waiting, so that its time no longer stands for the helper's.
  void start_cpu_metering();
  /// Releases the helper, and passes it to a process that waits. Needs that no lock is held.
  void finish();

  /// The size of the request, once it has been sent.
  std::optional<size_t> request_size;
  /// If false, the end of the lease kills the helper.
  bool is_reusable = true;

 private:
  /// Returns whether a process waits for a helper.
  bool release_helper();

  Helper* helper_;
};

using HelperLeasePtr = std::shared_ptr<HelperLease>;

/// Returns null if the caller must wait.
HelperLeasePtr try_lease_helper(Account& account, const HelperKind& kind);
/// Completes `token` with a HelperLeasePtr, in the order of the calls.
void enqueue_helper_waiter(Account& account, const HelperKind& kind, RequestToken token);

}  // namespace alate
