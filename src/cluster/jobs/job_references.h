#pragma once

#include <map>
#include <string>
#include <utility>
#include <vector>

#include "base/backoff.h"
#include "cluster/jobs/job_services.h"

namespace alate {

/// The node-bound objects that `value` reaches, also through its blobs.
std::vector<BoundReference> list_references(const Payload& value);

/// Keeps alive the cells and ports that thunks and results reach, which a file names only by id.
/// Two servers and the homes of the objects hold the references of a thunk until the job ends, and
/// those of a result until the job is dropped. A holder whose partner stops finds another.
class JobReferences {
 public:
  explicit JobReferences(const JobServices& services);

  /// Holds the references of `value` here and on other servers, while the job is in `job.state`.
  void hold_references(const JobRecord& job, const Payload& value);
  /// Decodes the stored thunk or result of `job`. If that has references, it also obtains them from
  /// their holder, so that they keep their objects alive and follow those that have moved.
  void decode_value(const JobRecord& job, SharedBytes bytes, const ValueCallback& on_done);
  void release_thunk_references(const std::string& name) {
    holds_.erase({name, JobState::kRunning});
  }
  void handle_server_change(const Member& server);
  /// See Service::continue_drain.
  void continue_drain(std::vector<std::string>& remaining);

 private:
  using Key = std::pair<std::string, JobState>;
  struct Hold {
    Payload references;
    NodeId partner = kNoNode;  ///< Another holder.
    bool is_moving = false;
  };

  void add_hold(const Key& key, const Payload& references, NodeId partner);
  void select_partner(const Key& key);
  /// Repeats send_hold() while `server` is reachable.
  void copy_hold(NodeId server, const Key& key);
  void send_hold(NodeId server, const Key& key,
                 const std::function<void(std::optional<bool>)>& on_reply);
  void fetch_references(const Key& key, const std::function<void()>& on_done);
  void schedule_verification(const Key& key, Backoff backoff);

  const JobServices& services_;
  std::map<Key, Hold> holds_;
};

}  // namespace alate
