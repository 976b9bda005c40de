#include "cluster/groups/group_presence.h"

#include <algorithm>

#include "cluster/groups/group_table.h"

namespace alate {

GroupBucket compute_group_bucket(std::string_view name) {
  return hash_group_name(name) % GroupPresence::kBucketCount;
}

void GroupPresence::set_presence(NodeId node, GroupBucket bucket, bool has_members) {
  if (bucket >= kBucketCount) throw DecodeError("group bucket out of range");
  if (buckets_by_node_[node].set(bucket, has_members).none()) clear_presence(node);
}

void GroupPresence::record_member_change(const Member& member) {
  std::erase_if(failure_times_,
                [this](const auto& entry) { return endpoint_.has_exited(entry.first); });
  if (member.state == MemberState::kDown) {
    failure_times_.try_emplace(member.id, endpoint_.get_now());
  } else {
    failure_times_.erase(member.id);
  }
}

std::vector<NodeId> GroupPresence::list_hosts(std::string_view name) const {
  const GroupBucket bucket = compute_group_bucket(name);
  std::vector<NodeId> hosts;
  for (const auto& [node, buckets] : buckets_by_node_) {
    if (buckets.test(bucket) && may_be_alive(node)) hosts.push_back(node);
  }
  return hosts;
}

bool GroupPresence::may_be_alive(NodeId node) const {
  if (membership_.may_answer(node)) return true;
  if (endpoint_.is_abandoned(node)) return false;
  const Member* member = membership_.find_member(node);
  if (member != nullptr && !member->is_client &&
      (member->state >= MemberState::kLeaving || membership_.find_member(member->name) != member)) {
    return false;
  }
  const auto failure = failure_times_.find(node);
  return failure == failure_times_.end() ||
         endpoint_.get_now() - failure->second < kAbandonmentTimeout;
}

bool GroupPresence::has_unreachable_server() const {
  return std::ranges::any_of(failure_times_,
                             [this](const auto& entry) { return may_be_alive(entry.first); });
}

}  // namespace alate
