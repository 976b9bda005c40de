#include "cluster/storage/files/second_copy.h"

#include <algorithm>

#include "base/first_call.h"
#include "cluster/wire_format.h"

namespace alate {
namespace {

using namespace std::chrono_literals;

constexpr Duration kRetryDelay = 100ms;
constexpr Duration kSyncTimeout = 20s;

/// Returns the member that must get a copy of the commit at `revision`, or null. The result is
/// valid until the endpoint is next driven.
const CatalogStatus::Member* find_second_member(const StorageContext& context, Revision revision) {
  const auto members = context.host.get_catalog_members();
  const auto is_outvoted = [&](const CatalogStatus::Member& candidate) {
    return std::ranges::any_of(members, [&](const CatalogStatus::Member& other) {
      return has_voter_majority(context, other.machine) && other.machine != candidate.machine;
    });
  };
  const auto member = std::ranges::find_if(members, is_outvoted);
  if (member == members.end()) return nullptr;
  // A machine that has no server or no space for a marker can still have the commit in its etcd.
  const bool is_live_learner = member->contact == CatalogStatus::Contact::kLive &&
                               member->role == CatalogStatus::Role::kLearner;
  if (is_live_learner && member->learner_revision >= revision) return nullptr;
  const Placement::StoreMap& stores = context.placement.get_stores();
  const auto store = stores.find(member->store_id);
  if (store != stores.end())
    return member->is_inactive && store->second.available_servers.empty() ? nullptr : &*member;
  const bool may_be_partitioned =
      member->contact == CatalogStatus::Contact::kSilent && !member->is_inactive;
  return is_live_learner || may_be_partitioned ? &*member : nullptr;
}

Failure make_copy_failure(const StorageContext& context, FailureKind kind,
                          const std::string& action, const std::string& reason) {
  // The caller tries another coordinator, which may reach both machines.
  return {kind, "cannot " + action + ": " + reason, context.endpoint.get_node_id()};
}

void request_sync(const StorageContext& context, const std::string& action, const Bytes& request,
                  Revision revision, Instant deadline, const CompletionCallback& on_done) {
  if (std::optional<Failure> failure = check_second_copy(context, action)) {
    failure->kind = FailureKind::kNodeDownUnknown;
    return on_done(failure);
  }
  const CatalogStatus::Member* const member = find_second_member(context, revision);
  if (member == nullptr) return on_done(std::nullopt);
  const auto handle_reply = [=](std::optional<ByteView> reply) {
    if (reply == encode_fields(true)) return on_done(std::nullopt);
    if (context.endpoint.get_now() >= deadline) return;
    context.endpoint.start_timer(
        kRetryDelay, [=] { request_sync(context, action, request, revision, deadline, on_done); });
  };
  const NodeId leader = context.placement.find_leader(member->store_id);
  if (leader == kNoNode) return handle_reply(std::nullopt);
  context.requests.send_request(leader, kSyncMarkerMethod, request, handle_reply);
}

}  // namespace

bool has_voter_majority(const StorageContext& context, std::string_view machine) {
  int vote_margin = 0;
  for (const CatalogStatus::Member& member : context.host.get_catalog_members()) {
    if (member.role != CatalogStatus::Role::kLearner)
      vote_margin += member.machine == machine ? 1 : -1;
  }
  return vote_margin > 0;
}

std::optional<Failure> check_second_copy(const StorageContext& context, const std::string& action) {
  const CatalogStatus::Member* const member = find_second_member(context, kAbsentRevision);
  if (member == nullptr || context.placement.find_leader(member->store_id) != kNoNode)
    return std::nullopt;
  return make_copy_failure(context, FailureKind::kNodeDownNotApplied, action,
                           "machine " + member->machine +
                               ", which keeps the second copy, is unreachable; if it is lost, run "
                               "`alate decommission " +
                               member->machine + "`");
}

void sync_second_copy(const StorageContext& context, const std::string& action,
                      const std::string& key, const FileRecord& record,
                      const CompletionCallback& on_done) {
  const CatalogStatus::Member* const member = find_second_member(context, record.revision);
  if (member == nullptr) return on_done(std::nullopt);
  Bytes request;
  ByteWriter writer(request);
  writer.write_bytes(key);
  record.write(writer);
  Endpoint& endpoint = context.endpoint;
  const CompletionCallback finish = accept_first_call(on_done);
  const TimerId timer = endpoint.start_timer(
      kSyncTimeout,
      std::bind_front(finish, make_copy_failure(context, FailureKind::kNodeDownUnknown, action,
                                                "machine " + member->machine +
                                                    " has not written the second copy to disk")));
  request_sync(context, action, request, record.revision, endpoint.get_now() + kSyncTimeout,
               [=, &endpoint](const std::optional<Failure>& failure) {
                 endpoint.cancel_timer(timer);
                 finish(failure);
               });
}

}  // namespace alate
