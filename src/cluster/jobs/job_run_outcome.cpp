// The part of JobRun that stores the result and the log.
#include "cluster/jobs/job_run.h"
#include "cluster/safeguards.h"

namespace alate {
namespace {

/// Each attempt may send the whole result to several machines.
constexpr std::chrono::seconds kSpaceRetryDelay{2};

/// The whole lines at the end of `text` that fit in a record, after a notice.
Bytes truncate_log(ByteView text) {
  const size_t index = text.find('\n', text.size() - kMaxInlineFileSize);
  return "[earlier output is dropped: no disk has space for it]" +
         Bytes(index == ByteView::npos ? "\n" : text.substr(index));
}

}  // namespace

void JobRun::handle_thunk_exit() {
  const TaskGroupPtr group = group_;
  if (group->failure) return finish_job(JobState::kCancelled);
  if (!group->failed_index) {
    set_phase(Phase::kStoringOutcome);
    const auto finish = [this](const std::string& message) {
      message.empty() ? finish_job(JobState::kReturned, {}, std::move(group_->tasks[0].result))
                      : finish_job(JobState::kAborted, std::string(kLostOutputPrefix) + message);
    };
    return file_check_.check_files(bind_to_phase(finish));
  }
  const RaisedValue raised = services_.host.describe_raised_value(group->tasks[0].result);
  const auto restart_or_fail = bind_to_phase([this, raised] {
    if (!try_restart_job(raised))
      finish_job(JobState::kRaised, raised.description, std::move(group_->tasks[0].result));
  });
  // The number of runs depends on whether the absent stores have been replaced.
  if (raised.is_node_down && has_down_server())
    return services_.server_registry.read_records(restart_or_fail);
  restart_or_fail();
}

void JobRun::finish_job(JobState state, std::string failure, Payload result) {
  was_thunk_repeatable_ = is_repeatable();
  set_phase(Phase::kStoringOutcome);
  stop_thunk();
  outcome_ =
      make_ended_record(get_status(), state, services_.host.get_unix_time(), std::move(failure));
  outcome_.is_claimed = state != JobState::kCancelled;
  value_ = std::move(result);
  stored_result_ = share_bytes({});
  if (state != JobState::kReturned && state != JobState::kRaised) return store_result();
  services_.host.encode_job_value(
      value_, bind_to_phase([this](const auto& encoded) {
        if (const auto* error = std::get_if<Failure>(&encoded))
          return finish_job(JobState::kAborted, "its result cannot be stored: " + error->message);
        stored_result_ = std::get<SharedBytes>(encoded);
        store_result();
      }));
}

void JobRun::store_result() {
  store_content(stored_result_, outcome_.inline_value, uploads_.value,
                [this](const std::optional<Failure>& failure) {
                  space_failure_.clear();
                  failure ? handle_result_failure(*failure) : store_log();
                });
}

// The result waits in memory until the disks accept it.
void JobRun::handle_result_failure(const Failure& failure) {
  const bool are_disks_full = failure.kind == FailureKind::kMemoryLimit;
  if (are_disks_full && release_checkpoint_space()) {
    services_.endpoint.start_timer(kSpaceRetryDelay, bind_to_phase([this] { store_result(); }));
    return;
  }
  if (result_charge_.is_empty()) {
    const size_t size = stored_result_->size();
    const bool can_wait = services_.quota.has_room(record_.user, size, value_) &&
                          is_enabled(Safeguard::kJobResultRetention);
    if (are_disks_full && !can_wait)
      return finish_job(JobState::kOverLimit, "its result was not kept: " + failure.message);
    result_charge_ = services_.quota.charge_value(record_.user, size, value_);
  }
  if (are_disks_full) space_failure_ = "its result waits for disk space: " + failure.message;
  services_.endpoint.start_timer(are_disks_full ? Duration(kSpaceRetryDelay) : kRetryDelay,
                                 bind_to_phase([this] { store_result(); }));
}

void JobRun::store_log() {
  const auto commit_outcome = [this](const std::optional<Failure>& failure) {
    if (failure && (failure->kind != FailureKind::kMemoryLimit || release_checkpoint_space())) {
      services_.endpoint.start_timer(kRetryDelay, bind_to_phase([this] { store_log(); }));
      return;
    }
    if (failure) outcome_.inline_log = truncate_log(log_.get_text());
    set_phase(Phase::kCommittingOutcome);
  };
  store_content(share_bytes(log_.get_text()), outcome_.inline_log, uploads_.log, commit_outcome);
}

void JobRun::store_content(const SharedBytes& content, std::optional<Bytes>& inline_content,
                           UploadPtr& upload, const CompletionCallback& on_done) {
  upload = nullptr;
  if (content->size() <= kMaxInlineFileSize) {
    inline_content = *content;
    return on_done(std::nullopt);
  }
  inline_content.reset();
  const auto handle_upload = [&upload, on_done](const FileStore::WriteResult& result) {
    if (const auto* failure = std::get_if<Failure>(&result)) return on_done(*failure);
    upload = std::get<UploadPtr>(result);
    on_done(std::nullopt);
  };
  services_.files.write_file(record_.user, content, bind_to_phase(handle_upload));
}

}  // namespace alate
