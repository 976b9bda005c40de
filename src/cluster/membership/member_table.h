#pragma once

#include <cstdint>
#include <map>
#include <set>
#include <string_view>
#include <vector>

#include <boost/unordered/unordered_flat_map.hpp>
#include <boost/unordered/unordered_flat_set.hpp>

#include "base/time.h"
#include "cluster/membership/member.h"

namespace alate {

/// For how long the record of a server that is down is kept and gossiped. A pool may use thousands
/// of ephemeral servers a day, and none returns under its name.
inline Duration get_down_retention(const Member& server) {
  return server.is_ephemeral ? std::chrono::minutes(10) : std::chrono::hours(24);
}

struct MemberDigestEntry;
struct MemberRecord;

/// The server records of one node. Merging is commutative and idempotent, so tables that have seen
/// the same records are equal.
class MemberTable {
 public:
  const Member* find_member(NodeId node) const;
  /// The live member called `name`, else the latest one that had the name, else null.
  const Member* find_member(std::string_view name) const;
  /// Sorted by name, and by join order among equal names.
  const std::vector<const Member*>& get_live_members() const { return live_members_; }
  /// The members that failed or stopped without a complete drain, and whose name no later one has
  /// taken.
  std::vector<Member> list_failed_members() const;
  /// When each member in the state kDown entered it, which may precede this node's start.
  std::map<NodeId, Instant> list_down_times() const;
  bool is_down(NodeId node) const { return !down_nodes_.empty() && down_nodes_.contains(node); }
  bool is_draining(NodeId node) const {
    return !draining_nodes_.empty() && draining_nodes_.contains(node);
  }

  /// Increases with every record that is stored.
  uint64_t get_version() const { return version_; }

  /// Stores `member` if it supersedes the current record, and returns whether it did.
  bool merge_member(const Member& member, Instant change_time);
  /// Forgets the members that have not been live since `time`.
  void remove_expired_members(Instant now);

  /// The predecessor and successor of the live member `node` on each of two hash rings.
  std::set<NodeId> select_neighbors(NodeId node) const;
  uint64_t get_max_join_order() const;

  /// Equal for tables with the same records. Those of down members count, because routing looks a
  /// migrated process up once it knows that the pid's home is down.
  uint64_t compute_checksum() const;
  /// The id, version and state of every record.
  std::vector<MemberDigestEntry> compute_digest() const;
  /// The nodes whose record here supersedes, or is absent from, another table's `digest`.
  std::set<NodeId> select_newer_records(const std::vector<MemberDigestEntry>& digest) const;
  std::vector<MemberRecord> list_records(const std::set<NodeId>& nodes, Instant now) const;

 private:
  struct Record {
    Member member;
    Instant change_time;
  };

  std::map<NodeId, Record> records_;
  boost::unordered_flat_map<NodeId, const Member*> members_by_id_;  // Fewer cache misses.
  std::vector<const Member*> live_members_;
  boost::unordered_flat_set<NodeId> down_nodes_;
  boost::unordered_flat_set<NodeId> draining_nodes_;
  uint64_t version_ = 0;
};

}  // namespace alate
