#include "etcd/local_etcd.h"

#include <sys/wait.h>

#include "base/log.h"
#include "cluster/catalog/store_registry.h"
#include "etcd/etcd_encoding.h"
#include "net/private_files.h"

namespace alate {
namespace {

namespace fs = std::filesystem;
using rpc::StatusResponse;

constexpr std::chrono::seconds kStepTimeout{1};

struct ChangeRequest {
  std::string_view action;
  std::string_view method;
  Bytes body;
};

std::optional<ChangeRequest> encode_change(const MemberChange& change) {
  const Bytes id = encode_protobuf_field(rpc::kTargetMemberId, change.member.etcd_id);
  switch (change.kind) {
    case MemberChange::Kind::kAddLearner:
      return ChangeRequest{"add", "Cluster/MemberAdd",
                           encode_protobuf_field(rpc::MemberAddRequest::kPeerUrls,
                                                 format_member_url(change.member)) +
                               encode_protobuf_field(rpc::MemberAddRequest::kIsLearner, true)};
    case MemberChange::Kind::kPromote:
      return ChangeRequest{"promote", "Cluster/MemberPromote", id};
    case MemberChange::Kind::kRemove:
      return ChangeRequest{"remove", "Cluster/MemberRemove", id};
    case MemberChange::Kind::kMoveLeader:
      return ChangeRequest{"transfer-leadership", "Maintenance/MoveLeader", id};
    default:
      return std::nullopt;
  }
}

/// etcd receives INDEX.snap.db, syncs a .snap file and its log, and then renames the former to db.
bool has_installed_snapshot(const StoreDirectory& directory) {
  const auto has_file = [&](std::string_view extension) {
    return std::ranges::any_of(
        fs::directory_iterator(directory.get_etcd_path() / "member/snap"),
        [&](const fs::directory_entry& entry) { return entry.path().extension() == extension; });
  };
  return has_file(".snap") && !has_file(".db");
}

}  // namespace

LocalEtcd::LocalEtcd(Reactor& reactor, StoreDirectory directory)
    : directory_(std::move(directory)),
      client_(reactor, std::bind_front(&LocalEtcd::connect_to_process, this)),
      verifier_(reactor, std::bind_front(&LocalEtcd::connect_to_process, this)) {}

void LocalEtcd::connect_to_process(const StreamConnectionPtr& connection) const {
  connection->connect_to_path(directory_.get_sockets_path() / kClientSocketName);
}

void LocalEtcd::start_process(const LocalMemberState& member) {
  const CatalogMember* const self = member.member_list.find_member(member.key);
  if (self == nullptr) throw std::runtime_error("this store is not in its own member list");
  std::vector<std::string> arguments = make_server_arguments(directory_.get_etcd_path());
  std::ranges::move(make_membership_arguments(*self, member.member_list),
                    std::back_inserter(arguments));
  if (member.has_log || member.member_list.members.size() > 1)
    arguments.emplace_back("--initial-cluster-state=existing");
  if (!member.has_log) {
    // etcd does not sync the directories that it creates.
    const fs::path path = directory_.get_etcd_path();
    directory_.retire_etcd_files(member);
    for (const fs::path& created : {path, path / "member", path / "member/snap"}) {
      create_private_directory(created);
      sync_path(created.parent_path());
    }
  }
  arguments_ = std::move(arguments);
  awaits_first_snapshot_ = !member.has_log && self->is_learner;
  spawn_process();
}

void LocalEtcd::spawn_process() {
  for (const char* name : {kPeerSocketName, kClientSocketName})
    fs::remove(directory_.get_sockets_path() / name);
  process_.emplace(directory_, EtcdProcess::kServerProgram, arguments_);
}

// etcd serves only once it has applied its own start-up proposal. If a snapshot covers that entry,
// etcd waits 7 s before it proposes again, whereas a new process proposes at once.
void LocalEtcd::restart_after_first_snapshot() {
  if (!awaits_first_snapshot_ || !has_installed_snapshot(directory_) || has_exited()) return;
  stop_process();
  spawn_process();
}

void LocalEtcd::stop_process() {
  awaits_first_snapshot_ = false;
  operation_.reset();
  process_.reset();
  client_.close_connections();
  verifier_.reset_result();
}

bool LocalEtcd::has_reported_failure() {
  const std::optional<int> status = process_ ? process_->poll_exit_status() : std::nullopt;
  return status && WIFEXITED(*status);
}

void LocalEtcd::send_step(std::string_view method, ByteView request,
                          EtcdClient::Callback callback) {
  client_.send_request(method, request, kStepTimeout,
                       [operation = std::weak_ptr(operation_),
                        callback = std::move(callback)](const EtcdResponse& response) {
                         if (!operation.expired()) callback(response);
                       });
}

void LocalEtcd::apply_and_observe(const MemberChange& change, bool must_commit,
                                  ObservationCallback callback) {
  operation_ = std::make_shared<Operation>(Operation{std::move(callback)});
  const std::optional<ChangeRequest> request = encode_change(change);
  if (!request) return must_commit ? commit_empty_entry() : read_decommissioned_stores();
  send_step(request->method, request->body,
            [this, change, action = request->action](const EtcdResponse& response) {
              log_info("catalog_member_change",
                       {{"action", action},
                        {"store", format_id(change.member.store_id)},
                        {"result", response.error.empty() ? "ok" : response.error}});
              // A member syncs its commit index only with the next log entry. Until then, a restart
              // makes it forget that a change of members has committed, and require a quorum of the
              // former voters.
              commit_empty_entry();
            });
}

void LocalEtcd::commit_empty_entry() {
  send_step("KV/DeleteRange", encode_protobuf_field(rpc::RangeRequest::kKey, kUnusedKey),
            [this](const EtcdResponse& response) {
              operation_->observation.has_committed_entry = response.error.empty();
              read_decommissioned_stores();
            });
}

// This read is linearizable, so it also proves a quorum and that all committed changes are applied.
void LocalEtcd::read_decommissioned_stores() {
  const std::string prefix(kDecommissionedPrefix);
  send_step(
      "KV/Range", encode_key_range(prefix, compute_prefix_end(prefix)),
      [this](const EtcdResponse& response) {
        if (!response.error.empty()) return read_status();
        EtcdObservation& observation = operation_->observation;
        observation.health.is_serving = true;
        observation.member_list.term =
            response.body.get_message(rpc::kHeader).get_integer(rpc::ResponseHeader::kRaftTerm);
        for (const auto record : response.body.list_messages(rpc::RangeResponse::kKeyValues)) {
          observation.decommissioned_stores.insert(
              parse_store_key(record.get_bytes(rpc::KeyValue::kKey)));
        }
        read_members();
      });
}

void LocalEtcd::read_members() {
  send_step("Cluster/MemberList", {}, [this](const EtcdResponse& response) {
    for (const auto entry : response.body.list_messages(rpc::MemberListResponse::kMembers)) {
      CatalogMember member = parse_member_url(Bytes(entry.get_bytes(rpc::Member::kPeerUrls)));
      member.etcd_id = entry.get_integer(rpc::Member::kId);
      member.is_learner = entry.get_integer(rpc::Member::kIsLearner) != 0;
      operation_->observation.member_list.members.push_back(member);
    }
    read_status();
  });
}

void LocalEtcd::read_status() {
  send_step("Maintenance/Status", {}, [this](const EtcdResponse& response) {
    const std::shared_ptr<Operation> operation = std::exchange(operation_, nullptr);
    EtcdObservation& observation = operation->observation;
    EtcdHealth& health = observation.health;
    const ProtobufMessage status = response.body;
    health.is_ready = response.error.empty();
    health.is_serving &= health.is_ready;
    awaits_first_snapshot_ &= !health.is_ready;
    for (const ProtobufMessage error : status.list_messages(StatusResponse::kErrors))
      health.is_full |= error.bytes.find("NOSPACE") != ByteView::npos;
    health.term = status.get_integer(StatusResponse::kRaftTerm);
    health.database_bytes = status.get_integer(StatusResponse::kDatabaseSize);
    health.is_leader =
        health.is_serving && health.term == observation.member_list.term &&
        !observation.member_list.members.empty() &&
        status.get_integer(StatusResponse::kLeader) ==
            status.get_message(rpc::kHeader).get_integer(rpc::ResponseHeader::kMemberId);
    observation.revision = read_response_revision(status);
    observation.log_index = status.get_integer(StatusResponse::kRaftAppliedIndex);
    operation->callback(observation);
  });
}

}  // namespace alate
