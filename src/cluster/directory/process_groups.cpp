#include "cluster/directory/process_groups.h"

#include <utility>

#include "cluster/wire_format.h"

namespace alate {
namespace {

constexpr size_t kRecordBytes = 384;
constexpr size_t kDeparturesPerStep = 32;
/// Not zero, so that the network is polled between steps.
constexpr std::chrono::microseconds kDepartureStepDelay{1};

std::string make_key(const std::string& name) { return "group:" + name; }

}  // namespace

ProcessGroups::Group& ProcessGroups::obtain_group(const std::string& name) {
  const auto [entry, is_new] = groups_.try_emplace(name);
  if (is_new) directory_bytes_ += kRecordBytes + name.size();
  return entry->second;
}

void ProcessGroups::set_membership(const std::string& name, GlobalId pid, bool is_member,
                                   std::function<void()> on_done) {
  Group& group = obtain_group(name);
  group.members.erase(pid);
  if (is_member) group.members.insert(pid);
  schedule_announcement(name, std::move(on_done));
}

void ProcessGroups::remove_departed_member(const std::string& name, GlobalId pid) {
  obtain_group(name).members.erase(pid);
  if (departure_names_.empty()) schedule_departure_step();
  departure_names_.push_back(name);
}

void ProcessGroups::schedule_departure_step() {
  endpoint_.start_timer(kDepartureStepDelay, [this] {
    for (size_t count = 0; count < kDeparturesPerStep && !departure_names_.empty();) {
      // A departure that shares a pending announcement costs little.
      if (!obtain_group(departure_names_.front()).is_announcing) ++count;
      schedule_announcement(departure_names_.front(), [] {});
      departure_names_.pop_front();
    }
    if (!departure_names_.empty()) schedule_departure_step();
  });
}

void ProcessGroups::schedule_announcement(const std::string& name, std::function<void()> on_done) {
  Group& group = obtain_group(name);
  group.waiting_callbacks.push_back(std::move(on_done));
  if (std::exchange(group.is_announcing, true)) return;
  // An entry lists all local members, so the delay grows with them to bound the cost per change.
  endpoint_.start_timer(std::chrono::microseconds(group.members.size()),
                        [this, name] { announce_changes(name); });
}

void ProcessGroups::announce_changes(const std::string& name) {
  Group& group = groups_[name];
  if (group.waiting_callbacks.empty()) {
    group.is_announcing = false;
    if (!group.members.empty()) return;
    directory_bytes_ -= kRecordBytes + name.size();
    groups_.erase(name);
    return;
  }
  Bytes entry;
  ByteWriter writer(entry);
  if (!group.members.empty()) write_fixed_list(writer, group.members);
  directory_.announce_entry(make_key(name), {}, std::move(entry),
                            [this, name, callbacks = std::exchange(group.waiting_callbacks, {})] {
                              for (const auto& callback : callbacks) callback();
                              announce_changes(name);
                            });
}

void ProcessGroups::list_members(const std::string& name,
                                 std::function<void(std::set<GlobalId>)> on_done) {
  directory_.look_up_key(make_key(name), [this, name, on_done = std::move(on_done)](
                                             const std::optional<DirectoryRecord>& result) {
    const auto group = groups_.find(name);
    std::set<GlobalId> members;
    if (group != groups_.end()) members = group->second.members;
    const DirectoryRecord record = result.value_or(DirectoryRecord());
    for (const auto& [node, entry] : record.entries) {
      if (node == endpoint_.get_node_id()) continue;
      ByteReader reader(entry);
      for (const GlobalId pid : read_fixed_list<GlobalId>(reader)) members.insert(pid);
    }
    on_done(std::move(members));
  });
}

}  // namespace alate
