#pragma once

#include <map>
#include <variant>

#include "cluster/services/service_catalog.h"
#include "cluster/services/shard_log.h"
#include "cluster/services/state_table.h"
#include "cluster/services/stream_table.h"

namespace alate {

/// A shard that this node has taken over, with everything that was committed before.
struct LoadedShard {
  ShardEntries entries;
  ShardLog log;
  StreamTable streams;
  std::shared_ptr<StateTable> table = std::make_shared<StateTable>();
  std::shared_ptr<ServiceHandler> handler;
};

/// Takes shards over and reads them. The takeover comes first, and makes every later commit of a
/// former owner fail, so the files that are then listed are complete.
class ShardLoader {
 public:
  /// A refusal is the reply for the requests that have waited.
  using Result = std::variant<std::shared_ptr<LoadedShard>, ApplyReply>;
  using Callback = std::function<void(const Result&)>;

  explicit ShardLoader(const ServiceContext& context) : context_(context) {}

  /// Refuses unless the owner is `consenting_owner` or is_owner_replaceable(). `on_done` does not
  /// run during the call.
  void load_shard(const ShardAddress& address, NodeId consenting_owner, Callback on_done);

 private:
  class Load;

  const ServiceContext& context_;
  /// By get_handler_key(). The shards of a service share its compiled code.
  std::map<std::string, std::weak_ptr<ServiceHandler>> handlers_;
};

}  // namespace alate
