#pragma once

#include <set>

#include "cluster/services/service_registry.h"
#include "cluster/services/shard_owner.h"
#include "cluster/services/shard_stream.h"

namespace alate {

class StorageService;

/// One node's part of the protocol of services (docs/services.md), to which keys, states, requests
/// and handlers are opaque bytes. Until a service is used, it has no timer, watch or request.
class ServiceProtocol final : public Service {
 public:
  /// The arguments must outlive it.
  ServiceProtocol(Endpoint& endpoint, Membership& membership, RequestService& requests,
                  StorageService& storage, StorageQuota& quota, ServiceHost& host);

  ServiceRegistry& get_registry() { return registry_; }
  ShardOwner& get_owner() { return owner_; }

  /// Adds `chunk` to this node's ShardStream. Each of its keys must have `shard_index`.
  void submit_chunk(const std::string& name, size_t shard_index, RequestChunk chunk,
                    ShardStream::Callback on_done);

  void handle_frame(NodeId /*source*/, ByteView /*payload*/) override {}
  void handle_flush() override;
  void handle_member_change(const Member& /*member*/) override { owner_.handle_member_change(); }
  void continue_drain(std::vector<std::string>& remaining) override;

 private:
  using StreamKey = std::pair<std::string, size_t>;

  ServiceContext context_;
  ServiceRegistry registry_{context_};
  ShardOwner owner_{context_};
  /// A stream that has sent a chunk stays, because its sequence numbers may not be used again.
  std::map<StreamKey, ShardStream> streams_;
  std::set<StreamKey> unflushed_streams_;
  size_t swept_stream_count_ = 0;
};

}  // namespace alate
