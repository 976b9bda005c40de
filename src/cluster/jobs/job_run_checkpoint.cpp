// The part of JobRun that commits checkpoints, and resumes from one.
#include "base/bound_handle.h"
#include "cluster/jobs/job_run.h"
#include "cluster/safeguards.h"
#include "cluster/timing.h"

namespace alate {
namespace {

/// The stores delete a file within this time after its removal from the catalog.
constexpr std::chrono::seconds kSpaceReleaseTimeout{15};
/// By then, the share of its user counts the process and the results of a run that has resumed.
constexpr std::chrono::milliseconds kMemoryChargeDelay{500};

}  // namespace

bool JobRun::has_usable_checkpoint() const {
  return record_.checkpoint_version != 0 &&
         (record_.checkpoint_version == services_.host.get_checkpoint_version() ||
          !is_enabled(Safeguard::kCheckpointVersion));
}

void JobRun::load_checkpoint(const Payload& thunk, Instant start_time) {
  const auto start = bind_to_phase([=, this](const auto& content) {
    if (const auto* file = std::get_if<SharedBytes>(&content)) {
      checkpoint_file_ = *file;
      return start_thunk(thunk);
    }
    Endpoint& endpoint = services_.endpoint;
    if (endpoint.get_now() - start_time >= endpoint.get_timing().job_checkpoint_read_timeout)
      return restart_from_beginning();
    endpoint.start_timer(kRetryDelay,
                         bind_to_phase([=, this] { load_checkpoint(thunk, start_time); }));
  });
  services_.store.read_content(record_, JobFile::kCheckpoint, start);
}

void JobRun::restore_checkpoint(const JobCheckpoint& checkpoint) {
  if (!checkpointer_) return;
  has_resumed_ = true;
  resumption_time_ = services_.endpoint.get_now();
  checkpoint_file_ = nullptr;
  checkpointer_->restore_checkpoint(checkpoint);
  if (checkpoint.has_lost_process) handle_process_loss(kNoNode);
}

size_t JobRun::get_reserved_memory_size() const {
  const bool is_loading = has_resumed_
                              ? services_.endpoint.get_now() - resumption_time_ < kMemoryChargeDelay
                              : counts_as_resumption_ && phase_ <= Phase::kRunning;
  return is_loading ? record_.checkpoint_memory_size : 0;
}

void JobRun::restart_from_beginning() {
  discards_checkpoint_ = true;
  hand_over_job();
}

void JobRun::start_checkpointer(const Payload& thunk) {
  JobCheckpointer::Run run{
      record_,          *group_,          log_, *progress_, checkpoint_obstacle_,
      checkpoint_time_, has_lost_process_};
  for (const BoundReference& reference : list_references(thunk))
    run.thunk_objects.insert(get_handle(reference).get_id());
  has_thunk_objects_ = !run.thunk_objects.empty();
  // The jobs of a client that is alone end with it.
  if (services_.servers.is_on_client()) return;
  run.commit_upload = [this](UploadPtr upload, size_t memory_size) {
    checkpoint_memory_size_ = memory_size;
    checkpoint_upload_ = std::move(upload);
    reconcile_record();
  };
  checkpointer_ = std::make_shared<JobCheckpointer>(services_, dispatcher_, std::move(run));
  checkpointer_->start_attempts();
}

void JobRun::stop_checkpointer() {
  checkpointer_ = nullptr;
  checkpoint_upload_ = nullptr;
  checkpoint_file_ = nullptr;
}

void JobRun::commit_checkpoint(const JobStore::Callback& on_done) {
  JobRecord record = record_;
  ++record.checkpoint_number;
  record.checkpoint_memory_size = checkpoint_memory_size_;
  record.checkpoint_version = services_.host.get_checkpoint_version();
  services_.store.commit_record(record, {.record = record_, .revision = revision_},
                                {.checkpoint = checkpoint_upload_}, on_done);
}

bool JobRun::release_checkpoint_space() {
  if (record_.checkpoint_number != 0 && !std::exchange(is_checkpoint_released_, true)) {
    stop_checkpointer();
    checkpoint_obstacle_ = "the job itself has found no space on the disks";
    reconcile_record();
  }
  const Instant now = services_.endpoint.get_now();
  if (record_.checkpoint_number != 0) space_release_time_ = now + kSpaceReleaseTimeout;
  return now < space_release_time_;
}

void JobRun::remove_checkpoint(const JobStore::Callback& on_done) {
  JobRecord record = record_;
  record.checkpoint_number = record.checkpoint_version = 0;
  services_.store.commit_record(record, {.record = record_, .revision = revision_}, {}, on_done);
}

}  // namespace alate
