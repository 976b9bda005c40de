#include "cluster/storage/backup/archive_operation.h"

namespace alate {
namespace {

/// New files are progress, so a file that stays unreadable might otherwise be tried forever.
constexpr size_t kMaxFailureCount = 60;
constexpr size_t kMaxRunningStepCount = 16;
constexpr uint64_t kMaxRunningStepBytes = uint64_t{256} << 20;

struct StepRunner : std::enable_shared_from_this<StepRunner> {
  void start_steps() {
    while (!failure && next_index < sizes.size() && running_count < kMaxRunningStepCount &&
           (running_count == 0 || running_bytes + sizes[next_index] <= kMaxRunningStepBytes)) {
      const size_t index = next_index++;
      ++running_count;
      running_bytes += sizes[index];
      step(index, std::bind_front(&StepRunner::end_step, shared_from_this(), index));
    }
    if (running_count == 0) on_done(failure);
  }

  void end_step(size_t index, const std::optional<Failure>& step_failure) {
    --running_count;
    running_bytes -= sizes[index];
    if (!failure) failure = step_failure;
    start_steps();
  }

  std::vector<uint64_t> sizes;
  std::function<void(size_t, const CompletionCallback&)> step;
  CompletionCallback on_done;
  size_t next_index = 0;
  size_t running_count = 0;
  uint64_t running_bytes = 0;
  std::optional<Failure> failure;
};

}  // namespace

void ArchiveOperation::start_operation(Callback on_done) {
  on_done_ = std::move(on_done);
  record_progress();
  start_attempt();
}

void ArchiveOperation::end_attempt(const std::optional<Failure>& failure) {
  if (!failure) return on_done_(summary_);
  const bool is_final =
      failure->kind == FailureKind::kInvalidName || failure->kind == FailureKind::kMemoryLimit;
  if (is_final || ++failure_count_ == kMaxFailureCount ||
      context_.endpoint.get_now() - progress_time_ >= kProgressTimeout)
    return on_done_(*failure);
  context_.endpoint.start_timer(backoff_.take_delay(), [this] { start_attempt(); });
}

void ArchiveOperation::run_steps(std::vector<uint64_t> sizes, Step step,
                                 CompletionCallback on_done) {
  const auto runner = std::make_shared<StepRunner>();
  runner->sizes = std::move(sizes);
  runner->step = std::move(step);
  runner->on_done = std::move(on_done);
  runner->start_steps();
}

Disk::Callback ArchiveOperation::check_disk_result(CompletionCallback on_failure,
                                                   Disk::Callback on_success) {
  return [on_failure = std::move(on_failure),
          on_success = std::move(on_success)](const DiskResult& result) {
    result.failure ? on_failure(make_final_failure(result.failure->message)) : on_success(result);
  };
}

}  // namespace alate
