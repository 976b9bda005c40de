#include "node/components/job_component.h"

#include <algorithm>
#include <set>
#include <utility>

#include "base/utf8_prefix.h"
#include "cluster/jobs/job_file_check.h"
#include "cluster/timing.h"
#include "codec/wire/wire.h"
#include "data/error_report.h"
#include "heap/condition.h"
#include "net/routed_frame.h"
#include "node/components/fence_component.h"
#include "node/components/job_checkpoint_file.h"
#include "node/components/job_log_buffer.h"
#include "node/components/job_process.h"
#include "node/components/task_component.h"
#include "node/profiling/trace_component.h"
#include "node/proxy/reference_component.h"
#include "node/storage/background_call.h"
#include "node/storage/storage_component.h"
#include "objects/console_port.h"
#include "objects/file_output_port.h"
#include "process/accounting/memory_quota.h"
#include "process/migration.h"
#include "process/runtime.h"
#include "value/symbol.h"

namespace alate {
namespace {

constexpr std::chrono::milliseconds kLogCollectionDelay{100};
/// Copying the output of hundreds of jobs at once would delay heartbeats.
constexpr size_t kMaxLogBytesPerCollection = 4 << 20;
/// A larger raised value is not decoded under the NodeLock.
constexpr size_t kMaxDescribedValueBytes = 64 << 10;
constexpr size_t kMaxDescriptionSize = 200;

std::string format_description(Value raised) {
  const std::string text = format_raised_object(raised);
  return std::string(get_utf8_prefix(text, std::min(text.find('\n'), kMaxDescriptionSize)));
}

void poll_job_files(GlobalId job_task, Instant end_time, const FileCheckCallback& on_done) {
  constexpr std::chrono::milliseconds kPollInterval{5};
  const std::optional<std::string> message = FileOutputPort::find_job_failure(job_task, end_time);
  if (message ||
      Clock::now() - end_time > get_node().get_endpoint().get_timing().job_file_check_timeout)
    return on_done(message.value_or(""));
  get_node().get_endpoint().start_timer(kPollInterval,
                                        [=] { poll_job_files(job_task, end_time, on_done); });
}

/// A drain waits for the run itself. After the run's end, writes are dropped, also if its node is
/// down.
class JobLogPort final : public ConsolePort {
 public:
  explicit JobLogPort(Sink sink) : ConsolePort(std::move(sink), "job-log") {}
  bool is_discardable() const override { return true; }
};

}  // namespace

JobComponent::JobComponent(Node& node)
    : protocol_(get_task_component().get_services(), get_storage_component().get_service(),
                get_task_component().get_dispatcher(), *this),
      stall_detector_(node) {
  node.get_component<TaskComponent>().set_job_listener(*this);
}

JobRun* JobComponent::find_run(const OwnerId& owner) {
  JobRun* run = protocol_.get_runner().find_executing_run(owner.job);
  return run != nullptr && run->get_job_task() == owner.task ? run : nullptr;
}

JobCheckpointer* JobComponent::find_checkpointer(const OwnerId& owner) {
  const JobRun* run = find_run(owner);
  return run != nullptr ? run->find_checkpointer() : nullptr;
}

void JobComponent::handle_job_group(const OwnerId& caller, const TaskGroupPtr& group) {
  if (const JobRun* run = protocol_.get_runner().find_executing_run(caller.job))
    group->shared_counts = run->get_progress();
  JobCheckpointer* checkpointer = group->ends_with_caller ? find_checkpointer(caller) : nullptr;
  if (checkpointer != nullptr) checkpointer->attach_map(group);
}

void JobComponent::handle_remote_job_process(const OwnerId& owner) {
  if (JobCheckpointer* checkpointer = find_checkpointer(owner))
    checkpointer->record_remote_process();
}

void JobComponent::encode_job_value(Payload value, StorageHost::EncodeCallback on_done) {
  encode_in_background(std::move(value), StoredStamps::kKeep, std::move(on_done));
}

void JobComponent::decode_job_value(SharedBytes bytes, JobFile file, ValueCallback on_done) {
  const SegmentKind kind =
      file == JobFile::kThunk ? SegmentKind::kTaskCapture : SegmentKind::kCopyOnWrite;
  decode_in_background(std::move(bytes), kind, std::move(on_done));
}

JobTime JobComponent::get_unix_time() {
  return std::chrono::duration_cast<JobTime>(std::chrono::system_clock::now().time_since_epoch());
}

Bytes JobComponent::encode_job_context(const JobRecord& job) {
  return encode_task_context({.user = job.user, .job = job.name});
}

RaisedValue JobComponent::describe_raised_value(const Payload& value) {
  if (compute_payload_size(value) > kMaxDescribedValueBytes) return {"it raised a large value"};
  try {
    const Value raised = decode_frozen(value);
    RaisedValue result{format_description(raised)};
    // The exit reason that a link delivers.
    result.is_node_down = is_symbol(raised) && get_symbol_name(raised) == "node-down";
    if (!ConditionRef::matches(raised)) return result;
    result.is_node_down = ConditionRef(raised).has_kind(ErrorKind::kNodeDown);
    result.is_dataset_error = ConditionRef(raised).has_kind(ErrorKind::kDataset);
    result.is_lost_job_error =
        result.is_node_down && format_raised_object(raised).ends_with(kLostJobFailure);
    if (const Value node = load_slot(raised, ConditionRef::kNode); is_symbol(node))
      result.node_name = get_symbol_name(node);
    return result;
  } catch (const SchemeError& error) {
    return {"it raised a value that cannot be printed: " + error.message};
  }
}

void JobComponent::fence_job(const std::string& name) {
  get_fence_service().issue_fence({Fence::Kind::kJob, {}, name});
}

bool JobComponent::has_job_state(const std::optional<JobUsers>& jobs) {
  OwnerTable& owners = get_runtime().owners;
  const auto has_job_process = [&](const OwnerPtr& owner) {
    const std::string& name = owner->get_id().job;
    return !name.empty() && owner->get_process_count() > 0 && (!jobs || jobs->contains(name));
  };
  // An object records only its payer, which is the same for all jobs and daemons of a user.
  std::set<PayerId> payers;
  for (const auto& [name, user] : jobs.value_or(JobUsers()))
    payers.insert(owners.obtain_share(kNoNode, user)->get_payer());
  const auto is_job_object = [&](const BoundReference& reference) {
    const BoundObject& object = BoundObject::from_reference(reference);
    return !object.has_flag(BoundObject::kConsole) &&
           (!jobs || payers.contains(object.get_payer()));
  };
  return std::ranges::any_of(owners.list_owners(), has_job_process) ||
         std::ranges::any_of(
             get_node().get_component<ReferenceComponent>().get_service().list_exports(),
             is_job_object);
}

void JobComponent::check_job_idleness(const std::string& name, std::function<void(bool)> on_done) {
  stall_detector_.check_idleness(name, std::move(on_done));
}

void JobComponent::add_running_maps(const std::string& name, TaskTrace& trace) {
  get_trace_component().add_running_maps(name, trace);
}

bool JobComponent::can_start_job(const std::string& user, size_t byte_count,
                                 size_t reserved_byte_count) {
  constexpr double kMaxPressureOfUnusedShare = 1.0 / 16;
  const MemorySharePtr share = get_runtime().owners.obtain_share(kNoNode, user);
  if (byte_count + reserved_byte_count == 0) return share->get_pressure() <= kMaxSpawnPressure;
  // The size may include garbage, so it must not exclude every server.
  return (reserved_byte_count == 0 && share->get_pressure() < kMaxPressureOfUnusedShare) ||
         has_room_for_arrival(*share, byte_count + reserved_byte_count);
}

void JobComponent::check_job_files(GlobalId job_task, FileCheckCallback on_done) {
  poll_job_files(job_task, Clock::now(), on_done);
}

uint64_t JobComponent::get_checkpoint_version() { return kWireVersion; }

void JobComponent::capture_job_process(const AttemptId& job_attempt, CaptureCallbacks callbacks) {
  alate::capture_job_process(job_attempt, std::move(callbacks));
}

void JobComponent::encode_checkpoint(std::shared_ptr<const JobCheckpoint> checkpoint,
                                     std::vector<GlobalId> replaced_objects,
                                     StorageHost::EncodeCallback on_done) {
  const auto encode_file =
      [checkpoint = std::move(checkpoint),
       ids = std::move(replaced_objects)]() -> std::variant<SharedBytes, Failure> {
    try {
      return share_bytes(encode_checkpoint_file(*checkpoint, ids));
    } catch (const std::exception& error) {
      return Failure{FailureKind::kMemoryLimit, error.what()};
    }
  };
  call_in_background(get_runtime().background, encode_file, std::move(on_done));
}

Payload JobComponent::make_resumption_procedure(const Payload& /*thunk*/) {
  return alate::make_resumption_procedure();
}

// A port's sink may not take the NodeLock, so the run reads the text from a buffer.
Value JobComponent::create_log_port(const std::string& name) {
  const auto buffer = std::make_shared<JobLogBuffer>();
  JobRun* run = protocol_.get_runner().find_executing_run(name);
  if (run != nullptr && !get_current_owner().is_killed())
    run->get_log().set_source([buffer] { return buffer->take_text(); });
  const auto append_text = [this, name,
                            weak_buffer = std::weak_ptr(buffer)](std::string_view text) {
    const auto open_buffer = weak_buffer.lock();
    if (open_buffer && open_buffer->append_text(text)) schedule_log_collection(name);
  };
  return (new JobLogPort(append_text))->get_value();
}

void JobComponent::schedule_log_collection(const std::string& name) {
  get_runtime().background.submit_work(this, [this, name] {
    const NodeLock lock;
    jobs_with_output_.push_back(name);
    if (jobs_with_output_.size() == 1)
      get_node().get_endpoint().start_timer(kLogCollectionDelay, [this] { collect_logs(); });
  });
}

void JobComponent::collect_logs() {
  for (size_t byte_count = 0; !jobs_with_output_.empty() && byte_count < kMaxLogBytesPerCollection;
       jobs_with_output_.pop_front()) {
    if (JobRun* run = protocol_.get_runner().find_executing_run(jobs_with_output_.front()))
      byte_count += run->get_log().collect_text();
  }
  if (!jobs_with_output_.empty())
    get_node().get_endpoint().start_timer(kLogCollectionDelay, [this] { collect_logs(); });
}

}  // namespace alate
