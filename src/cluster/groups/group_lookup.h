#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "cluster/failure.h"
#include "cluster/groups/group_context.h"
#include "cluster/groups/group_frames.h"
#include "cluster/groups/listing_queue.h"

namespace alate {

enum class LookupScope : uint8_t {
  kAll,
  /// Omits the hosts that are unreachable. Without the catalog, it asks every node that it knows.
  kReachable,
};

/// The members, sorted. Failure::node is the host that did not answer, or kNoNode for the catalog.
using LookupResult = std::variant<std::vector<GlobalId>, Failure>;

/// One listing of a group. It includes each process that is a member throughout, and none that is
/// a member at no time during it.
///
/// It sends each host a BeginLookupRequest, and reads the group's keys until a read shows only
/// hosts that had replied before it was sent. At the instant of that read, each member is on one of
/// those hosts, or in transit between two of them. That host lists it in its ListMembersReply,
/// wherever it has gone since.
class GroupLookup final : public std::enable_shared_from_this<GroupLookup> {
 public:
  /// Also gets the hosts of the last read.
  using Callback = std::function<void(const LookupResult&, const std::vector<NodeId>& hosts)>;

  GroupLookup(const GroupContext& context, ListingQueue& listings, RequesterId requester,
              GroupId group, LookupScope scope, Callback on_done)
      : context_(context),
        listings_(listings),
        requester_(requester),
        group_(group),
        scope_(scope),
        on_done_(std::move(on_done)) {}

  /// If `expected_hosts` includes every host, one read of the catalog is enough. With
  /// `is_local_host`, every read counts as showing this node, whose keys may have expired.
  void start(const std::vector<NodeId>& expected_hosts, bool is_local_host);

 private:
  using HostNames = std::map<NodeId, std::string>;
  /// A host that has replied to a BeginLookupRequest, or that is omitted.
  struct ReadyHost {
    uint64_t read_count = 0;                  ///< The reads that had been sent by then.
    std::optional<uint64_t> departure_count;  ///< Nothing if it is omitted.
  };

  void schedule_poll();
  void read_hosts();
  void read_all_hosts();
  void handle_read_failure(const CatalogFailure& failure);
  void handle_hosts(HostNames hosts);
  /// Returns false if `host` is needed and unreachable.
  bool begin_at_host(NodeId host);
  void collect_members();
  /// `handle_reply` is not called if the request fails. The last reply ends the current step.
  template <TypedRequest Request, typename Handler>
  void send_request(NodeId host, const Request& request, Handler handle_reply);
  void end_step();
  void fail_for_host(NodeId host);
  void finish(const LookupResult& result);

  const GroupContext& context_;
  ListingQueue& listings_;
  const RequesterId requester_;
  const GroupId group_;
  const LookupScope scope_;
  Callback on_done_;  // Null once the lookup has ended.
  HostNames hosts_;   // Of the last read.
  std::map<NodeId, ReadyHost> ready_hosts_;
  std::map<NodeId, uint64_t> awaited_hosts_;  // With the number of the request.
  std::map<NodeId, std::vector<Location>> arrivals_by_host_;
  std::vector<GlobalId> members_;
  TimerId poll_timer_;
  size_t poll_count_ = 0;
  size_t successor_wait_count_ = 0;
  uint64_t read_count_ = 0;
  uint64_t request_count_ = 0;
  bool is_local_host_ = false;
  bool is_reading_ = false;
  bool is_collecting_ = false;
  bool has_catalog_failed_ = false;
};

}  // namespace alate
