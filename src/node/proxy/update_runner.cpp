#include "node/proxy/update_runner.h"

#include "codec/wire/wire.h"
#include "node/components/scope_component.h"
#include "node/node.h"
#include "node/proxy/home_call.h"
#include "node/proxy/messages.h"
#include "process/scheduler.h"
#include "process/workers/worker.h"

namespace alate {

struct UpdateRunner::RunningBatch {
  struct Update {
    GlobalId id;
    Payload result;
    bool is_raised = false;
  };

  ProxyRequest request;
  std::vector<Update> updates;
  size_t finished_count = 0;
};

void UpdateRunner::start_updates(const ProxyRequest& request, ByteReader& details,
                                 std::span<const Operation> operations) {
  const auto batch = std::make_shared<RunningBatch>(RunningBatch{request});
  std::vector<OwnerId> owners;
  for (const Operation& operation : operations) {
    if (!is_shared_pointer(operation.first)) throw DecodeError("an update is not read-only");
    batch->updates.push_back({details.read_fixed<GlobalId>()});
    owners.push_back(read_owner_id(details));
  }
  if (operations.empty()) return send_results(*batch);
  Scheduler& scheduler = get_scheduler();
  for (size_t index = 0; index < operations.size(); ++index) {
    const auto on_exit = [this, batch, index](ExitKind kind, Value value) {
      finish_update(*batch, index, kind != ExitKind::kReturned,
                    convert_exit_value(Worker::get_current().get_heap(), kind, value));
    };
    pids_[batch->updates[index].id] = scheduler.spawn_process(
        make_message(operations[index].first),
        {.owner = get_scope_component().intern_remote_owner(owners[index]), .on_exit = on_exit});
  }
  schedule_caller_check(batch);
}

void UpdateRunner::finish_update(RunningBatch& batch, size_t index, bool is_raised, Value value) {
  Payload result = encode_value(Worker::get_current().get_heap(), value, kProxySendOptions);
  {
    const NodeLock lock;
    RunningBatch::Update& update = batch.updates[index];
    update.result = std::move(result);
    update.is_raised = is_raised;
    pids_.erase(update.id);
    if (++batch.finished_count < batch.updates.size()) return;
  }
  send_results(batch);
}

void UpdateRunner::send_results(const RunningBatch& batch) {
  const ScratchHeap scratch;
  Heap& heap = scratch.get_heap();
  heap.set_allocation_limit(SIZE_MAX);  // What has been applied must be reported.
  std::vector<OperationResult> results;
  results.reserve(batch.updates.size());
  for (const RunningBatch::Update& update : batch.updates)
    results.push_back({unpack_message(heap, *decode_to_message(update.result)), update.is_raised});
  const Payload payload =
      encode_results(heap, BoundObject::from_reference(batch.request.object).get_id(), results);
  const NodeLock lock;
  service_.send_reply(batch.request, payload);
}

void UpdateRunner::schedule_caller_check(const std::weak_ptr<RunningBatch>& weak_batch) {
  constexpr std::chrono::milliseconds kCallerCheckInterval{250};
  service_.get_endpoint().start_timer(kCallerCheckInterval, [this, weak_batch] {
    const std::shared_ptr<RunningBatch> batch = weak_batch.lock();
    if (!batch) return;
    if (service_.is_awaited(batch->request) &&
        !service_.get_endpoint().has_exited(batch->request.source)) {
      return schedule_caller_check(weak_batch);
    }
    for (const RunningBatch::Update& update : batch->updates) kill_update(update.id);
  });
}

void UpdateRunner::kill_update(GlobalId id) {
  if (const auto entry = pids_.find(id); entry != pids_.end())
    get_scheduler().kill_process(entry->second);
}

}  // namespace alate
