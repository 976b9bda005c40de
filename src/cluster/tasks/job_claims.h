#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "cluster/directory/cluster_services.h"

namespace alate {

/// Grants each job's claim to at most one of its runs, also across a partition.
///
/// A run needs the votes of over half of the job's arbiters, which are fixed at submission and vote
/// once. The votes of all arbiters that have not exited also suffice, so that a job outlasts a
/// rolling restart. An exit loses votes, so the run also binds a directory key, which is handed
/// over.
class JobClaims {
 public:
  static constexpr size_t kArbiterCount = 5;
  /// A request that reaches too few servers for this long is refused.
  static constexpr std::chrono::minutes kClaimTimeout{5};

  struct Request {
    std::string job_name;
    NameBinding job_binding;
    std::vector<NodeId> arbiters;
    GlobalId run;
    /// The votes then suffice. The key would make a backup that lacks the result report a loss.
    bool has_ended = false;
  };
  /// Gets the run that has the claim, or nothing if that is not known.
  using Callback = std::function<void(std::optional<GlobalId> claimant)>;

  explicit JobClaims(const ClusterServices& services);

  /// Retries while `is_needed` returns true. `on_done` never runs during this call.
  void request_claim(Request request, std::function<bool()> is_needed, Callback on_done);
  /// Looks up the directory key, which may miss a claim that was granted during a partition.
  void look_up_claim(const std::string& job_name, Directory::LookupCallback on_done);

 private:
  struct PendingClaim;
  using PendingClaimPtr = std::shared_ptr<PendingClaim>;

  void request_votes(const PendingClaimPtr& claim);
  /// Returns false if `votes` decide nothing yet.
  bool count_votes(const PendingClaimPtr& claim, std::map<NodeId, GlobalId> votes);
  void bind_claim(const PendingClaimPtr& claim);
  void retry_claim(const PendingClaimPtr& claim);

  ClusterServices services_;
  boost::unordered_flat_map<ContentHash, GlobalId, ContentHashHasher> cast_votes_;
};

}  // namespace alate
