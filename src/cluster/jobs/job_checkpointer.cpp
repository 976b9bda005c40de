#include "cluster/jobs/job_checkpointer.h"

#include <algorithm>

#include "base/bound_handle.h"
#include "cluster/jobs/job_references.h"
#include "cluster/safeguards.h"
#include "cluster/timing.h"

namespace alate {
namespace {

using namespace std::chrono_literals;

/// Attempts take at most a tenth of the time.
constexpr int kIntervalPerDuration = 10;
constexpr Duration kObstacleRetryDelay = 1s;
constexpr Duration kRepetitionDelay = 20ms;
/// These bound one hold of the node's lock.
constexpr size_t kTasksPerStep = 16 << 10;
constexpr size_t kBytesPerStep = 1 << 20;
/// A checkpoint is in memory as its parts, its encoding and its file.
constexpr size_t kCopyCount = 3;

constexpr char kNoMapObstacle[] = "its main process is not waiting in a map";
constexpr char kStorageObstaclePrefix[] = "its checkpoint cannot be stored: ";

}  // namespace

JobCheckpointer::~JobCheckpointer() {
  if (run_.obstacle == kNoMapObstacle) run_.obstacle.clear();
  services_.endpoint.cancel_timer(timer_);
}

void JobCheckpointer::start_attempts() {
  schedule_attempt(services_.endpoint.get_timing().job_checkpoint_interval);
}

void JobCheckpointer::restore_checkpoint(const JobCheckpoint& checkpoint) {
  run_.log.restore_text(checkpoint.log, checkpoint.is_log_closed);
  run_.progress = checkpoint.earlier_progress;
  restored_map_.emplace(checkpoint.task_count, checkpoint.finished_tasks);
}

void JobCheckpointer::attach_map(const TaskGroupPtr& group) {
  if (group->tasks.empty()) return;
  map_ = group;
  ++map_count_;
  progress_before_map_ = run_.progress;
  if (run_.obstacle == kNoMapObstacle) run_.obstacle.clear();
  if (restored_map_ && restored_map_->first == group->tasks.size()) {
    TaskDispatcher::restore_results(*group, restored_map_->second.list_tasks());
    stored_position_ = {map_count_, group->completed_count};
  }
  restored_map_.reset();
  if (is_waiting_for_map_) schedule_attempt({});
}

bool JobCheckpointer::prepare_handover() {
  if (map_count_ == 0 || !is_enabled(Safeguard::kDrainCheckpoint)) return true;
  const Instant now = services_.endpoint.get_now();
  if (!drain_start_time_) {
    drain_start_time_ = now;
    if (!attempt_) schedule_attempt({});
  }
  const Timing& timing = services_.endpoint.get_timing();
  return has_drain_attempt_ended_ ||
         now - *drain_start_time_ >=
             (attempt_ ? timing.drain_checkpoint_timeout : timing.drain_map_timeout);
}

AttemptId JobCheckpointer::get_job_attempt() const {
  return {{services_.endpoint.get_node_id(), run_.job_group.first_serial},
          run_.job_group.tasks[0].attempt_count};
}

TaskGroupPtr JobCheckpointer::find_running_map() const {
  TaskGroupPtr map = map_.lock();
  return map && !map->is_done ? map : nullptr;
}

void JobCheckpointer::schedule_attempt(Duration delay) {
  is_waiting_for_map_ = false;
  services_.endpoint.cancel_timer(timer_);
  timer_ = services_.endpoint.start_timer(delay, bind_to_attempt([this] { start_attempt(); }));
}

void JobCheckpointer::start_attempt() {
  if (!services_.membership.get_self().is_draining) {
    drain_start_time_.reset();
    has_drain_attempt_ended_ = false;
  }
  const TaskGroupPtr map = find_running_map();
  if (!map) {
    is_waiting_for_map_ = true;
    timer_ = services_.endpoint.start_timer(kObstacleRetryDelay,
                                            [this] { run_.obstacle = kNoMapObstacle; });
    return;
  }
  attempt_ = {.start_time = services_.endpoint.get_now(),
              .unix_start_time = services_.host.get_unix_time(),
              .map = map,
              .map_number = map_count_,
              .completed_count = map->completed_count};
  if (stored_position_ == std::pair(map_count_, map->completed_count)) return end_attempt({});
  if (dispatcher_.has_other_group(get_job_attempt(), *map) &&
      is_enabled(Safeguard::kCheckpointProcessCheck))
    return end_attempt("it has an unfinished task outside its map");
  attempt_->checkpoint->task_count = map->tasks.size();
  attempt_->checkpoint->earlier_progress = progress_before_map_;
  copy_results();
}

// The parts of a sum cover each task once only at one instant, and only between two merges.
void JobCheckpointer::copy_results() {
  const TaskGroupPtr map = attempt_->map.lock();
  if (!map || map->is_done) return repeat_attempt();
  if (map->is_merging && is_enabled(Safeguard::kCheckpointMergeWait)) {
    map->on_merge_end = bind_to_attempt([this] { copy_results(); });
    // That callback never runs if the map fails first.
    timer_ = services_.endpoint.start_timer(kObstacleRetryDelay, [this] { copy_results(); });
    return;
  }
  map->on_merge_end = nullptr;
  services_.endpoint.cancel_timer(timer_);

  std::vector<bool>& is_copied = attempt_->is_result_copied;
  FinishedTaskList& results = attempt_->checkpoint->finished_tasks;
  const size_t max_index = is_copied.size() + kTasksPerStep;
  const size_t max_size = results.get_encoding().bytes.size() + kBytesPerStep;
  for (size_t index = is_copied.size(); index < map->tasks.size(); ++index) {
    if (!map->is_sum && (index == max_index || results.get_encoding().bytes.size() > max_size))
      break;
    const Task& task = map->tasks[index];
    is_copied.push_back(task.is_complete && !task.result.dependencies.is_refused);
    if (is_copied.back()) results.append_result(index, task.result);
  }
  if (!reserve_memory(results.get_encoding().bytes.size())) return;
  if (is_copied.size() == map->tasks.size()) return check_other_processes(*map);
  // A delay of zero would continue in the same hold of the node's lock.
  timer_ = services_.endpoint.start_timer(Duration(1), [this] { copy_results(); });
}

void JobCheckpointer::check_other_processes(const TaskGroup& map) {
  const auto handle_status = [this, count = remote_process_count_](TerminationStatus status) {
    if (status == TerminationStatus::kActive)
      return end_attempt(std::string(kOtherProcessObstacle));
    if (status == TerminationStatus::kUnknown)
      return end_attempt("a server that may have its processes does not answer");
    terminated_process_count_ = count;
    capture_process();
  };
  dispatcher_.detect_terminations(list_outstanding_attempts(map), bind_to_attempt(handle_status));
}

std::vector<AttemptId> JobCheckpointer::list_outstanding_attempts(const TaskGroup& map) const {
  if (!is_enabled(Safeguard::kCheckpointProcessCheck)) return {};
  std::vector<AttemptId> ids = dispatcher_.list_undecided_attempts(get_job_attempt());
  std::erase_if(ids, [&](const AttemptId& id) {
    const uint64_t index = id.task.serial - map.first_serial;
    return index < attempt_->is_result_copied.size() && !attempt_->is_result_copied[index];
  });
  if (terminated_process_count_ != remote_process_count_) ids.push_back(get_job_attempt());
  return ids;
}

void JobCheckpointer::capture_process() {
  if (attempt_->map_number != map_count_ || !find_running_map()) return repeat_attempt();
  services_.host.capture_job_process(
      get_job_attempt(), {.has_memory =
                              [weak_self = weak_from_this()](size_t byte_count) {
                                const auto self = weak_self.lock();
                                return self && self->has_memory(byte_count);
                              },
                          .collect_log = bind_to_attempt([this] { run_.log.collect_text(); }),
                          .on_done = bind_to_attempt([this](const CapturedJobProcess& process) {
                            handle_captured_process(process);
                          })});
}

void JobCheckpointer::handle_captured_process(const CapturedJobProcess& captured) {
  if (!captured.obstacle.empty()) return end_attempt(captured.obstacle);
  const TaskGroupPtr map = attempt_->map.lock();
  if (!captured.is_in_map || attempt_->map_number != map_count_ || !map || map->failed_index ||
      !list_outstanding_attempts(*map).empty())
    return repeat_attempt();
  // A process that has exited since the first check may have started one.
  if (dispatcher_.has_other_group(get_job_attempt(), *map) &&
      is_enabled(Safeguard::kCheckpointProcessCheck))
    return repeat_attempt();

  JobCheckpoint& checkpoint = *attempt_->checkpoint;
  checkpoint.process = captured.state;
  checkpoint.log = run_.log.get_text();
  checkpoint.is_log_closed = run_.log.is_closed();
  checkpoint.log_writers = captured.log_writers;
  checkpoint.has_lost_process = run_.has_lost_process;
  checkpoint.remote_processes = captured.remote_processes;
  if (std::string obstacle = find_reference_obstacle(captured.replaced_objects); !obstacle.empty())
    return end_attempt(std::move(obstacle));
  const size_t process_size = compute_memory_size(checkpoint.process);
  const size_t result_size = compute_memory_size(checkpoint.finished_tasks.get_encoding());
  attempt_->memory_size = std::max(process_size, captured.heap_size) + result_size;
  if (!reserve_memory(process_size + checkpoint.log.size() + result_size)) return;
  services_.host.encode_checkpoint(
      std::move(attempt_->checkpoint), captured.replaced_objects,
      bind_to_attempt([this](const std::variant<SharedBytes, Failure>& file) {
        if (const auto* failure = std::get_if<Failure>(&file)) return end_attempt(failure->message);
        upload_file(std::get<SharedBytes>(file));
      }));
}

// A file names such an object only by its id, so it would load without error and fail when used.
std::string JobCheckpointer::find_reference_obstacle(
    const std::vector<GlobalId>& replaced_objects) const {
  if (!is_enabled(Safeguard::kCheckpointReferenceCheck)) return {};
  const JobCheckpoint& checkpoint = *attempt_->checkpoint;
  for (const Payload* part : {&checkpoint.process, &checkpoint.finished_tasks.get_encoding()}) {
    for (const BoundReference& reference : list_references(*part)) {
      const GlobalId id = get_handle(reference).get_id();
      if (std::ranges::count(replaced_objects, id) > 0) continue;
      if (id.node == services_.endpoint.get_node_id())
        return "it reaches a shared cell, port or task whose home is its node";
      if (!run_.thunk_objects.contains(id))
        return "it reaches a shared cell, port or task that its thunk does not reach";
    }
  }
  return {};
}

bool JobCheckpointer::has_memory(size_t byte_count) const {
  return services_.quota.has_room(run_.record.user, kCopyCount * byte_count);
}

bool JobCheckpointer::reserve_memory(size_t byte_count) {
  attempt_->charge = {};
  if (!has_memory(byte_count)) {
    end_attempt(std::string(kMemoryObstacle));
    return false;
  }
  attempt_->charge = services_.quota.charge_value(run_.record.user, kCopyCount * byte_count);
  return true;
}

void JobCheckpointer::upload_file(const SharedBytes& file) {
  services_.files.write_file(
      run_.record.user, file, bind_to_attempt([this](const FileStore::WriteResult& result) {
        if (const auto* failure = std::get_if<Failure>(&result))
          return end_attempt(kStorageObstaclePrefix + failure->message);
        run_.commit_upload(std::get<UploadPtr>(result), attempt_->memory_size);
      }));
}

void JobCheckpointer::handle_commit_end(bool is_committed) {
  if (!is_committed) return end_attempt(std::string(kStorageObstaclePrefix) + "its upload expired");
  stored_position_ = {attempt_->map_number, attempt_->completed_count};
  end_attempt({});
}

void JobCheckpointer::end_attempt(std::string obstacle) {
  const Instant start_time = attempt_->start_time;
  if (obstacle.empty()) run_.checkpoint_time = attempt_->unix_start_time;
  attempt_.reset();
  ++ended_attempt_count_;
  run_.obstacle = std::move(obstacle);
  if (drain_start_time_ && start_time < *drain_start_time_) return schedule_attempt({});
  has_drain_attempt_ended_ = drain_start_time_.has_value();
  // One attempt that has waited for a failed machine says nothing about the cost of the next.
  const Duration duration = services_.endpoint.get_now() - start_time;
  const Duration cost = std::min(duration, std::exchange(previous_duration_, duration));
  const Duration interval = run_.obstacle.empty()
                                ? services_.endpoint.get_timing().job_checkpoint_interval
                                : kObstacleRetryDelay;
  schedule_attempt(std::max(std::max(interval, kIntervalPerDuration * cost) - duration, {}));
}

void JobCheckpointer::repeat_attempt() {
  const Duration duration = services_.endpoint.get_now() - attempt_->start_time;
  attempt_.reset();
  ++ended_attempt_count_;
  schedule_attempt(std::clamp(kIntervalPerDuration * duration, kRepetitionDelay,
                              services_.endpoint.get_timing().job_checkpoint_interval));
}

}  // namespace alate
