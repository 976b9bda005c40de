#include "cluster/storage/replicas/replica_verifier.h"

#include <algorithm>
#include <utility>

#include "base/first_call.h"
#include "cluster/storage/files/file_requests.h"

namespace alate {
namespace {

using namespace std::chrono_literals;

/// A replica whose disk takes longer counts as unverified.
constexpr Duration kBaseTimeout = 5s;
constexpr Duration kTimeoutPerByte = 200ns;

}  // namespace

struct ReplicaVerifier::Verification {
  std::string key;
  FileRecord record;  // Has the replicas that have not been read. The last is next.
  size_t missing_count = 0;
  Callback on_done;
  size_t pending_count = 0;
};

ReplicaVerifier::ReplicaVerifier(const StorageContext& context) : context_(context) {
  context.requests.register_method<HashReplicaRequest>([this](const auto& request, auto respond) {
    context_.disk.hash_file(get_replica_path(request.upload_id),
                            [respond](const DiskResult& result) {
                              result.failure ? respond() : respond({result.hash});
                            });
  });
}

void ReplicaVerifier::verify_replicas(const std::string& key, const FileRecord& record,
                                      size_t required_count, Callback on_done) {
  const auto verification =
      std::make_shared<Verification>(Verification{key, record, required_count, std::move(on_done)});
  std::vector<Replica>& replicas = verification->record.replicas;
  std::stable_partition(replicas.begin(), replicas.end(), [this](const Replica& replica) {
    return replica.store != context_.get_store();
  });
  continue_verification(verification);
}

void ReplicaVerifier::continue_verification(const std::shared_ptr<Verification>& verification) {
  FileRecord& record = verification->record;
  while (verification->pending_count < verification->missing_count && !record.replicas.empty()) {
    const Replica replica = record.replicas.back();
    record.replicas.pop_back();
    const NodeId node = context_.placement.select_random_node(replica.store);
    if (node == kNoNode) continue;
    ++verification->pending_count;
    const auto finish_replica = accept_first_call<bool>([=, this](bool is_intact) {
      --verification->pending_count;
      if (is_intact) --verification->missing_count;
      continue_verification(verification);
    });
    const TimerId timer = context_.endpoint.start_timer(
        kBaseTimeout + kTimeoutPerByte * record.size, std::bind_front(finish_replica, false));
    context_.requests.send_request(
        node, HashReplicaRequest{replica.upload_id},
        [=, this, key = verification->key, hash = record.hash](const auto& reply) {
          context_.endpoint.cancel_timer(timer);
          const bool is_intact = reply && reply->hash && *reply->hash == hash;
          if (reply && !is_intact) report_damaged_replica(replica.store, key);
          finish_replica(is_intact);
        });
  }
  if (verification->pending_count == 0) verification->on_done(verification->missing_count == 0);
}

void ReplicaVerifier::report_damaged_replica(StoreId store, const std::string& key) {
  const NodeId leader = context_.placement.find_leader(store);
  if (leader != kNoNode) context_.requests.send_request(leader, ReportDamagedReplicaRequest{key});
}

}  // namespace alate
