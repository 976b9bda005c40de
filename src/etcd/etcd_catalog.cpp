// How the gateway uses etcd, and why:
// - The gateway calls etcd through gRPC. Through etcd's JSON interface, a put takes twice the CPU
//   time.
// - Up to 256 concurrent transactions on disjoint keys share one etcd transaction, with two in
//   flight per store. One sync and one gRPC call serve them all.
// - Each batch compares and sets a key under `gateway/` with its request id. A proposal that timed
//   out may commit at any later time. With the fence, a retry applies at most once and learns the
//   outcome.
// - Waiting reads share one entry in Raft's log, and then read at its revision. A linearizable read
//   of etcd 3.4 can be stale after a pause or a change of leader.
// - Changes are published once their member has shown that it has not compacted the preceding ones.
//   A slow watch of etcd 3.4 can skip changes after a compaction, without notice.
// - There is one etcd watch per first segment of a prefix, with the last 100,000 changes. etcd
//   encodes each change again for every watch.
// - Watches report deletions at once, and other changes every 50 ms. Waking every node for each
//   commit would delay the reply to it.
// - One key in 512 is also written under `sample/`, and a listing reads from sample to sample. An
//   etcd range visits every key up to its end, whatever its limit, and blocks writes meanwhile.

#include "etcd/etcd_catalog.h"

#include "cluster/catalog/catalog_state.h"
#include "cluster/catalog/store_registry.h"

namespace alate {
namespace {

using Kind = CatalogFailure::Kind;

constexpr std::string_view kLanePrefix = "gateway/";
/// Leaves time for the failure to reach the caller before its own timeout, which is less precise.
constexpr Duration kRequestTimeout = kCatalogTimeout - std::chrono::milliseconds(300);
/// No key has it, so a condition on it fails and returns the key's entry.
constexpr Revision kImpossibleRevision = UINT64_MAX;

}  // namespace

bool has_space_for(const CatalogTransaction& transaction, SpaceLeft space) {
  if (transaction.writes.empty() || space == SpaceLeft::kForAll) return true;
  return space == SpaceLeft::kForDeletions &&
         std::ranges::any_of(transaction.writes, [](const auto& write) { return !write.value; });
}

EtcdCatalog::EtcdCatalog(Reactor& reactor, ConnectFunction connect, StoreId store_id,
                         uint64_t random_id)
    : reactor_(reactor),
      route_{{reactor, std::move(connect)}},
      batcher_(route_, make_store_key(kLanePrefix, store_id) + "/", random_id),
      read_barrier_(route_, std::bind_front(&EtcdCatalog::queue_ordered_read, this),
                    std::bind_front(&EtcdCatalog::send_requests, this)),
      watches_(std::bind_front(&Reactor::start_timer, &reactor, Duration::zero())) {}

void EtcdCatalog::get_entry(std::string key, Callback callback) {
  commit_transaction({.conditions = {{std::move(key), kImpossibleRevision}}}, std::move(callback));
}

void EtcdCatalog::list_entries(CatalogRange range, Callback callback) {
  range.limit = std::clamp<size_t>(range.limit, 1, kMaxPageEntryCount);
  read_barrier_.add_request(
      register_request({.range = std::move(range), .callback = std::move(callback)}));
}

void EtcdCatalog::commit_transaction(CatalogTransaction transaction, Callback callback) {
  std::optional<CatalogFailure> failure = check_transaction_limits(transaction);
  if (!has_space_for(transaction, space_left_)) failure = {Kind::kNoSpace, "the catalog is full"};
  if (failure) {
    return reactor_.start_timer(Duration::zero(),
                                [failure, callback = std::move(callback)] { callback({failure}); });
  }
  const PendingRequestPtr request =
      register_request({.transaction = std::move(transaction), .callback = std::move(callback)});
  if (request->transaction.writes.empty()) return read_barrier_.add_request(request);
  batcher_.add_request(request);
}

WatchId EtcdCatalog::start_watch(std::string prefix, Revision after_revision,
                                 WatchCallback callback) {
  ChangeFeed& feed = streams_.get_feed(prefix, after_revision);
  streams_.open_streams();
  return watches_.start_watch(feed, std::move(prefix), after_revision, std::move(callback));
}

PendingRequestPtr EtcdCatalog::register_request(PendingRequest request) {
  request.deadline = Clock::now() + kRequestTimeout;
  // The requests of one iteration of the reactor share a batch.
  if (!std::exchange(is_send_scheduled_, true))
    reactor_.start_timer(Duration::zero(), [this] { send_requests(); });
  return requests_.emplace_back(std::make_shared<PendingRequest>(std::move(request)));
}

void EtcdCatalog::queue_ordered_read(PendingRequestPtr request) {
  if (request->range) return page_reader_.add_request(std::move(request));
  batcher_.add_request(std::move(request));
}

void EtcdCatalog::send_requests() {
  is_send_scheduled_ = false;
  read_barrier_.send_barrier();
  batcher_.send_batches();
  page_reader_.send_requests();
}

void EtcdCatalog::handle_tick() {
  for (const Instant now = Clock::now();;) {
    discard_completed_requests(requests_);
    if (requests_.empty() || requests_.front()->deadline > now) break;
    PendingRequest& request = *requests_.front();
    std::string message = "the catalog has no quorum or is overloaded";
    if (!request.last_error.empty()) message += " (" + request.last_error + ")";
    for (const std::string& machine : full_disk_machines_)
      message += "; the disk of machine " + machine + " is full";
    if (!restart_notice_.empty()) message += "; " + restart_notice_;
    request.complete(
        {CatalogFailure{request.may_have_applied ? Kind::kUnknown : Kind::kNotApplied, message}});
  }
  route_.is_usable = true;
  send_requests();
  streams_.publish_changes();
  streams_.open_streams();
}

}  // namespace alate
