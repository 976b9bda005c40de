#include "process/messaging/request.h"

#include "process/file_flush.h"
#include "process/messaging/signal_delivery.h"
#include "process/workers/worker.h"
#include "value/identity.h"

namespace alate {
namespace {

RequestToken install_request(Request::Mobility mobility, std::optional<Duration> timeout,
                             Value target) {
  Process& process = Worker::get_current().get_process();
  auto request = std::make_unique_for_overwrite<Request>();
  request->ref = make_ref(generate_global_id());
  request->target = target;
  request->is_tracked = target.is_pid();
  request->mobility = mobility;
  if (timeout) request->deadline = Clock::now() + std::min(*timeout, kMaxTimeout);
  const std::lock_guard guard(process.lock);
  std::swap(process.request, request);
  return {process.get_pid(), process.request->ref};
}

std::optional<Answer> end_request(Worker& worker, std::unique_lock<SpinLock> guard) {
  Process& process = worker.get_process();
  const std::unique_ptr<Request> request = std::move(process.request);
  if (process.has_interrupt.load(std::memory_order_relaxed)) {
    // A pause may be waiting for the end of this request.
    process.flags.is_ready = true;
    worker.get_machine().request_poll();
  }
  guard.unlock();
  if (request->is_tracked) {
    route_signal(worker.get_runtime(), {.kind = SignalKind::kDemonitor,
                                        .sender = process.get_pid(),
                                        .target = request->target,
                                        .ref = request->ref});
  }
  return std::move(request->answer);
}

}  // namespace

bool RequestToken::complete(Answer answer) const {
  Runtime& runtime = get_runtime();
  const LockedProcess process = runtime.processes.find_process(pid);
  return process && complete_request(runtime, *process, ref, std::move(answer));
}

bool RequestToken::is_pending() const {
  const LockedProcess process = get_runtime().processes.find_process(pid);
  return process && process->request && process->request->ref == ref && !process->request->answer;
}

bool has_started_request() { return Worker::get_current().get_process().request != nullptr; }

RequestToken begin_request(const RequestOptions& options) {
  using enum Request::Mobility;
  if (!options.is_allowed_in_update) check_blocking_allowed(Worker::get_current().get_process());
  flush_recent_writes();  // The request may contact another node.
  return install_request(options.is_restartable ? kRestartable : kFixed, options.timeout, kFalse);
}

RequestToken begin_signal_request(Value target, std::optional<Duration> timeout) {
  check_blocking_allowed(Worker::get_current().get_process());
  return install_request(Request::Mobility::kPortable, timeout, target);
}

void cancel_unsent_request() {
  Process& process = Worker::get_current().get_process();
  const std::lock_guard guard(process.lock);
  process.request.reset();
}

std::optional<Answer> take_answer() {
  Worker& worker = Worker::get_current();
  Request& request = *worker.get_process().request;
  std::unique_lock guard(worker.get_process().lock);
  if (!request.answer) {
    if (!request.deadline || Clock::now() < *request.deadline) {
      guard.unlock();
      if (request.deadline) worker.wake_at(*request.deadline);
      return std::nullopt;
    }
    request.answer = Answer{.has_timed_out = true};
  }
  std::optional<Answer> answer = end_request(worker, std::move(guard));
  if (answer->error) std::rethrow_exception(answer->error);
  return answer;
}

void cancel_request() {
  Worker& worker = Worker::get_current();
  if (has_started_request()) end_request(worker, std::unique_lock(worker.get_process().lock));
}

void set_request_state(std::shared_ptr<void> state) {
  Worker::get_current().get_process().request->state = std::move(state);
}

}  // namespace alate
