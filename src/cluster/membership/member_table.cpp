#include "cluster/membership/member_table.h"

#include <algorithm>
#include <tuple>

#include "base/mix_bits.h"
#include "cluster/membership/membership_frames.h"
#include "cluster/safeguards.h"

namespace alate {
namespace {

constexpr uint64_t kRingCount = 2;

/// Of two records for one node, the one with the higher precedence is current.
uint64_t get_precedence(const Member& member) {
  const uint64_t version = member.state >= MemberState::kLeaving ? UINT32_MAX : member.version;
  return 1 + version * 8 + static_cast<uint64_t>(member.state);
}

bool is_ordered_before(const Member* left, const Member* right) {
  return std::tie(left->name, left->join_order, left->id) <
         std::tie(right->name, right->join_order, right->id);
}

}  // namespace

const Member* MemberTable::find_member(NodeId node) const {
  const auto entry = members_by_id_.find(node);
  return entry == members_by_id_.end() ? nullptr : entry->second;
}

const Member* MemberTable::find_member(std::string_view name) const {
  const auto end = std::ranges::partition_point(
      live_members_, [&](const Member* member) { return member->name <= name; });
  if (end != live_members_.begin() && end[-1]->name == name) return end[-1];

  const Member* latest = nullptr;
  for (const NodeId node : down_nodes_) {
    const Member* member = find_member(node);
    if (member->name == name && (latest == nullptr || is_ordered_before(latest, member))) {
      latest = member;
    }
  }
  return latest;
}

std::vector<Member> MemberTable::list_failed_members() const {
  std::vector<Member> members;
  for (const NodeId node : down_nodes_) {
    const Member* member = find_member(node);
    const bool has_left = member->is_draining && member->drain_backlog == DrainBacklog::kNone &&
                          member->state >= MemberState::kLeaving;
    if (!has_left && !member->is_ephemeral && find_member(member->name) == member)
      members.push_back(*member);
  }
  std::ranges::sort(members, {}, &Member::name);
  return members;
}

std::map<NodeId, Instant> MemberTable::list_down_times() const {
  std::map<NodeId, Instant> down_times;
  for (const NodeId node : down_nodes_) {
    const Record& record = records_.at(node);
    if (record.member.state == MemberState::kDown) down_times.emplace(node, record.change_time);
  }
  return down_times;
}

bool MemberTable::merge_member(const Member& member, Instant change_time) {
  const auto [entry, is_new] = records_.try_emplace(member.id);
  const Member* stored = &entry->second.member;
  if (!is_new) {
    if (get_precedence(member) <= get_precedence(*stored)) return false;
    std::erase(live_members_, stored);
  }
  entry->second = {member, change_time};
  members_by_id_[member.id] = stored;
  ++version_;
  draining_nodes_.erase(member.id);
  if (member.is_live()) {
    if (member.is_draining) draining_nodes_.insert(member.id);
    live_members_.insert(std::ranges::lower_bound(live_members_, stored, is_ordered_before),
                         stored);
    down_nodes_.erase(member.id);
  } else {
    down_nodes_.insert(member.id);
  }
  return true;
}

void MemberTable::remove_expired_members(Instant now) {
  erase_if(down_nodes_, [&](NodeId node) {
    if (now - records_.at(node).change_time < get_down_retention(*find_member(node))) return false;
    members_by_id_.erase(node);
    records_.erase(node);
    return true;
  });
}

std::set<NodeId> MemberTable::select_neighbors(NodeId node) const {
  std::set<NodeId> neighbors;
  std::vector<NodeId> live_nodes;
  live_nodes.reserve(live_members_.size());
  for (const auto& [id, member] : members_by_id_) {
    if (!is_down(id)) live_nodes.push_back(id);
  }
  if (live_nodes.empty()) return neighbors;
  const uint64_t ring_count =
      is_enabled(Safeguard::kFixedDegree) ? kRingCount : live_members_.size() / 16 + 1;
  for (uint64_t ring = 1; ring <= ring_count; ++ring) {
    const uint64_t position = mix_bits(node * ring + ring);
    for (const uint64_t direction : {uint64_t{1}, UINT64_MAX}) {
      // Subtracting one makes the distance from `node` to itself the largest.
      const auto get_distance = [&](NodeId other) {
        return (mix_bits(other * ring + ring) - position) * direction - 1;
      };
      neighbors.insert(std::ranges::min(live_nodes, {}, get_distance));
    }
  }
  neighbors.erase(node);
  return neighbors;
}

uint64_t MemberTable::get_max_join_order() const {
  uint64_t max_order = 0;
  for (const auto& [node, record] : records_) {
    max_order = std::max(max_order, record.member.join_order);
  }
  return max_order;
}

uint64_t MemberTable::compute_checksum() const {
  uint64_t checksum = 0;
  for (const auto& [node, member] : members_by_id_) {
    checksum += mix_bits(mix_bits(node) + get_precedence(*member));
  }
  return checksum;
}

std::vector<MemberDigestEntry> MemberTable::compute_digest() const {
  std::vector<MemberDigestEntry> digest;
  digest.reserve(records_.size());
  for (const auto& [node, record] : records_)
    digest.push_back({node, get_precedence(record.member)});
  return digest;
}

std::set<NodeId> MemberTable::select_newer_records(
    const std::vector<MemberDigestEntry>& digest) const {
  std::set<NodeId> nodes;
  auto entry = digest.begin();  // Sorted by id, as `records_` is.
  for (const auto& [node, record] : records_) {
    while (entry != digest.end() && entry->node < node) ++entry;
    if (entry == digest.end() || entry->node != node ||
        entry->precedence < get_precedence(record.member)) {
      nodes.insert(nodes.end(), node);
    }
  }
  return nodes;
}

std::vector<MemberRecord> MemberTable::list_records(const std::set<NodeId>& nodes,
                                                    Instant now) const {
  std::vector<MemberRecord> records;
  records.reserve(nodes.size());
  for (const NodeId node : nodes) {
    const auto record = records_.find(node);
    if (record == records_.end()) continue;
    // Rounding up means that a record cannot outlive its retention by being passed around.
    const auto age = std::chrono::ceil<std::chrono::seconds>(now - record->second.change_time);
    records.push_back({record->second.member, age.count()});
  }
  return records;
}

}  // namespace alate
