#pragma once

#include <list>
#include <map>

#include "cluster/frame_codec.h"
#include "cluster/membership/server_view.h"
#include "cluster/request_service.h"
#include "cluster/traces/task_trace.h"

namespace alate {

/// A map that has taken over a second.
struct SlowMap {
  enum class State : uint8_t {
    kRunning,
    kDone,
    kFailed,   ///< It has raised, or was cancelled.
    kUnknown,  ///< It was running when its caller last reported.
  };
  friend constexpr State get_last_enumerator(State /*type*/) { return State::kUnknown; }

  GlobalId id;  ///< Its first task.
  std::string user;
  std::string job;        ///< Empty outside a job.
  Duration start_time{};  ///< Since the Unix epoch.
  State state = State::kRunning;
  MapTrace trace;
};

/// Adds or replaces a map.
struct StoreSlowMapRequest {
  static constexpr std::string_view kMethod = "trace.store_map";
  using Reply = EmptyReply;
  SlowMap map;
  bool is_copy = false;  ///< If not, the receiver passes it on to a second server.
};

/// Keeps the slow maps of the last hour in the memory of two servers, on different machines if
/// there are several. A report that is lost is not repeated.
class SlowMapStore {
 public:
  static constexpr std::chrono::seconds kMinElapsed{1};
  static constexpr std::chrono::hours kLifetime{1};
  /// Per server. The oldest map is removed early.
  static constexpr size_t kMaxMapCount = 8192;
  /// A running map that is not reported again within this time is in State::kUnknown.
  static constexpr std::chrono::seconds kReportTimeout{10};

  SlowMapStore(Endpoint& endpoint, RequestService& requests, const ServerView& servers);

  void report_map(const SlowMap& map);
  /// Those that this server keeps, the most recently reported first.
  std::vector<SlowMap> list_maps(size_t max_count);

 private:
  struct Entry {
    SlowMap map;
    Instant report_time;
  };

  void store_map(const SlowMap& map, bool is_copy);
  void remove_old_maps();

  Endpoint& endpoint_;
  RequestService& requests_;
  const ServerView& servers_;
  std::list<Entry> entries_;  // The most recently reported first.
  std::map<GlobalId, std::list<Entry>::iterator> entries_by_id_;
};

}  // namespace alate
