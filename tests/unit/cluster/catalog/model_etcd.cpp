#include "unit/cluster/catalog/model_etcd.h"

#include <sstream>

namespace alate {

LogTail ModelLog::encode_entries() const {
  LogTail tail;
  for (const ModelEntry& entry : entries) {
    std::ostringstream content;
    content << entry.value;
    for (const CatalogMember& member : entry.members)
      content << ' ' << member.store_id << ' ' << member.key << ' ' << member.is_learner;
    tail.push_back({get_position(tail.size() + 1), content.str()});
  }
  return tail;
}

void ModelLog::apply_repair(const LogRepair& repair) {
  if (term < repair.min_term || (term == repair.min_term && vote == 0)) {
    term = repair.min_term;
    vote = UINT64_MAX;
  }
  for (size_t index = 1; index < repair.entries.size(); ++index) {
    if (repair.entries[index - 1].position != get_last_position()) continue;
    std::istringstream content(repair.entries[index].content);
    ModelEntry& entry = entries.emplace_back(ModelEntry{repair.entries[index].position.term});
    content >> entry.value;
    for (CatalogMember member; content >> member.store_id >> member.key >> member.is_learner;)
      entry.members.push_back(member);
  }
}

ModelLog ModelEtcd::get_synced_log() const {
  ModelLog log = log_;
  log.entries.resize(synced_count_);
  return log;
}

std::vector<CatalogMember> ModelEtcd::get_members() const {
  if (log_.commit_count == 0) return {};
  return log_.entries[log_.commit_count - 1].members;
}

bool ModelEtcd::is_voter(MemberKey key) const {
  return std::ranges::any_of(get_members(), [key](const CatalogMember& member) {
    return member.key == key && !member.is_learner;
  });
}

bool ModelEtcd::is_majority(const std::set<MemberKey>& keys) const {
  const size_t count = std::ranges::count_if(keys, [this](MemberKey key) { return is_voter(key); });
  return 2 * count > MemberList{.members = get_members()}.count_voters();
}

bool ModelEtcd::is_idle() const {
  return log_.commit_count == log_.entries.size() && log_.get_last_position().term == log_.term;
}

size_t ModelEtcd::count_copied_entries() const {
  size_t copied_count = 0;
  for (const auto& [key, count] : acknowledged_counts_)
    copied_count = std::max(copied_count, count);
  return copied_count;
}

bool ModelEtcd::accepts_log(const ModelEtcd& candidate) const {
  return candidate.log_.get_last_position() >= log_.get_last_position();
}

void ModelEtcd::observe_term(uint64_t term) {
  if (term <= log_.term) return;
  log_.term = term;
  log_.vote = 0;
  role_ = Role::kFollower;
  synced_count_ = log_.entries.size();
}

void ModelEtcd::start_election() {
  if (is_leader() || !is_voter(key_)) return;
  observe_term(log_.term + 1);
  log_.vote = key_;
  role_ = Role::kCandidate;
  votes_ = {key_};
}

void ModelEtcd::request_vote(ModelEtcd& voter) {
  if (role_ != Role::kCandidate) return;
  voter.observe_term(log_.term);
  observe_term(voter.log_.term);
  if (role_ != Role::kCandidate || voter.log_.vote != 0 || !voter.accepts_log(*this)) return;
  voter.log_.vote = key_;
  votes_.insert(voter.key_);
}

bool ModelEtcd::count_votes() {
  if (role_ != Role::kCandidate || !is_majority(votes_)) return false;
  role_ = Role::kLeader;
  acknowledged_counts_.clear();
  return true;
}

void ModelEtcd::propose_entry(uint64_t value, std::vector<CatalogMember> members) {
  log_.entries.push_back({log_.term, value, std::move(members)});
}

bool ModelEtcd::send_entries(ModelEtcd& follower, size_t max_count) {
  observe_term(follower.log_.term);
  if (!is_leader() || MemberList{.members = get_members()}.find_member(follower.key_) == nullptr)
    return true;
  follower.observe_term(log_.term);
  follower.role_ = Role::kFollower;
  ModelLog& target = follower.log_;
  size_t count = std::min(target.entries.size(), log_.entries.size());
  while (count > 0 && target.get_position(count) != log_.get_position(count)) --count;
  size_t& acknowledged_count = acknowledged_counts_[follower.key_];
  if (count < acknowledged_count || count < target.commit_count) return false;
  for (; max_count > 0 && count < log_.entries.size(); --max_count) {
    target.entries.resize(count);
    target.entries.push_back(log_.entries[count++]);
  }
  follower.synced_count_ = target.entries.size();
  target.commit_count = std::max(target.commit_count, std::min(count, log_.commit_count));
  acknowledged_count = count;
  return true;
}

void ModelEtcd::sync_and_commit() {
  synced_count_ = log_.entries.size();
  for (size_t count = log_.commit_count + 1; is_leader() && count <= synced_count_; ++count) {
    std::set<MemberKey> keys = {key_};
    for (const auto& [key, acknowledged_count] : acknowledged_counts_) {
      if (acknowledged_count >= count) keys.insert(key);
    }
    if (log_.entries[count - 1].term == log_.term && is_majority(keys)) log_.commit_count = count;
  }
  if (!is_voter(key_)) role_ = Role::kFollower;
}

}  // namespace alate
