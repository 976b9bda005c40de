// The part of JobKeeper that charges users for the records of their jobs, and frees dropped ones.
#include <utility>

#include "cluster/tasks/job_keeper.h"

namespace alate {
namespace {

/// Roughly what the keeper uses for an empty job.
constexpr size_t kJobOverheadBytes = 2048;
/// A result or error of at most this size is always kept.
constexpr size_t kSmallResultBytes = 1024;

uint64_t estimate_record_bytes(const JobRecord& record) {
  return kJobOverheadBytes + 3 * record.name.size() + record.log.capacity();
}

}  // namespace

bool JobKeeper::has_room_for_result(const JobRecord& record, const Payload& result) {
  return (result.dependencies.blobs.empty() && result.bytes.size() <= kSmallResultBytes) ||
         quota_.has_room(record.binding.user, 0, result);
}

bool JobKeeper::is_admitted(const JobRecord& record) {
  if (record.state != JobState::kRunning) return has_room_for_result(record, record.value);
  const std::string& user = record.binding.user;
  return jobs_.contains(record.name) ||
         (quota_.has_room(user, estimate_record_bytes(record), record.value) &&
          (!admission_check_ || admission_check_(user)));
}

void JobKeeper::update_charge(Job& job) {
  job.record_charge =
      quota_.charge_value(job.record.binding.user, estimate_record_bytes(job.record));
}

void JobKeeper::set_value(Job& job, Payload value) {
  job.value_charge = quota_.charge_value(job.record.binding.user, 0, value);
  job.record.value = std::move(value);
  job.record.value.bytes.shrink_to_fit();
  job.is_result_refusable = false;
}

void JobKeeper::refuse_result(Job& job) {
  job.record.state = JobState::kOverLimit;
  set_value(job, {});
  job.has_unsent_change = true;
}

void JobKeeper::remove_job(const std::string& name) {
  Job& job = jobs_.at(name);
  stop_run(job);
  job.confirm_replication();
  for (const Waiter& waiter : job.waiters) services_.requests.send_reply(waiter.address, {});
  services_.directory.announce_entry(kJobKeyPrefix + name, job.record.binding, {});
  jobs_.erase(name);
}

// The directory is the authority, so a keeper that was unreachable during a drop catches up later.
void JobKeeper::remove_if_dropped(const std::string& name, const std::function<void()>& on_done) {
  services_.directory.look_up_key(kJobKeyPrefix + name, [=, this](const auto& record) {
    Job* job = find_job(name);
    if (job != nullptr && record && record->binding.state == BindingState::kDropped &&
        record->binding.hash == job->record.binding.hash) {
      job->record.binding = record->binding;
      remove_job(name);
    } else if (job != nullptr && record && job->record.state == JobState::kRunning && !job->run &&
               !record->entries.contains(job->record.runner) &&
               services_.membership.is_draining(job->record.runner)) {
      // A runner that replaced this backup and was then drained never reports the end.
      const NodeId self = services_.endpoint.get_node_id();
      for (const auto& [keeper, role] : record->entries) {
        if (keeper == self) continue;
        services_.payload_requests.send_request(keeper, "job.update", job->record.value,
                                                encode_job_update(job->record, self, 0),
                                                [](auto) {});
      }
    }
    on_done();
  });
}

void JobKeeper::handle_drop(ReplyAddress address, ByteView request) {
  remove_if_dropped(std::string(request),
                    [=, this] { services_.requests.send_reply(address, {}); });
}

}  // namespace alate
