#include "cluster/services/service_protocol.h"

#include "cluster/storage/storage_service.h"

namespace alate {

ServiceProtocol::ServiceProtocol(Endpoint& endpoint, Membership& membership,
                                 RequestService& requests, StorageService& storage,
                                 StorageQuota& quota, ServiceHost& host)
    : context_{endpoint,
               membership,
               requests,
               storage.get_server_view(),
               storage.get_context().catalog,
               storage.get_files(),
               quota,
               storage.get_cluster_quota(),
               storage.get_adoption_registry(),
               storage.get_adoption_registry().get_history(),
               host} {
  endpoint.register_service(ServiceId::kShards, *this);
}

void ServiceProtocol::submit_chunk(const std::string& name, size_t shard_index, RequestChunk chunk,
                                   ShardStream::Callback on_done) {
  const StreamKey key(name, shard_index);
  streams_.try_emplace(key, context_, name, shard_index)
      .first->second.add_chunk(std::move(chunk), std::move(on_done));
  unflushed_streams_.insert(key);
  context_.endpoint.request_flush(ServiceId::kShards);
}

void ServiceProtocol::handle_flush() {
  constexpr size_t kMinSweptStreamCount = 1024;
  for (const StreamKey& key : std::exchange(unflushed_streams_, {}))
    streams_.at(key).send_batches();
  // Each request to a name that has never had a service leaves an unused stream.
  if (streams_.size() < std::max(kMinSweptStreamCount, 2 * swept_stream_count_)) return;
  std::erase_if(streams_, [](const auto& entry) { return entry.second.is_unused(); });
  swept_stream_count_ = streams_.size();
}

void ServiceProtocol::continue_drain(std::vector<std::string>& remaining) {
  std::set<std::string> names;
  for (const auto& [key, stream] : streams_) {
    if (stream.has_unconfirmed_request()) names.insert(key.first);
  }
  for (const std::string& name : names)
    remaining.push_back("unconfirmed requests to the service " + name);
}

}  // namespace alate
