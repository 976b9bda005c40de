#include "cli/evaluator.h"

#include <unistd.h>

#include "base/standard_streams.h"
#include "cli/error_display.h"
#include "cli/interrupt_handler.h"
#include "cli/progress_bar.h"
#include "compiler/top_level/builtin_library.h"
#include "node/components/admin_component.h"
#include "node/components/output_component.h"
#include "process/scheduler.h"
#include "value/identity.h"
#include "value/symbol.h"

namespace alate {
namespace {

constexpr auto kPollInterval = std::chrono::milliseconds(50);

Value get_library_procedure(std::string_view name) {
  return get_procedure_closure(get_builtin_definition(name));
}

}  // namespace

Evaluator::Evaluator(const ClientOptions& options, std::vector<std::string> command_line)
    : command_line_(std::move(command_line)), session_(options), node_(session_->get_node()) {
  spawn_main_process();
}

Evaluator::Evaluator(Node& server, std::vector<std::string> command_line)
    : command_line_(std::move(command_line)), node_(server) {
  spawn_main_process();
}

Evaluator::~Evaluator() {
  if (node_.get_options().is_client) node_.get_component<OutputComponent>().flush_servers();
  node_.stop();
}

void Evaluator::spawn_main_process() {
  const NodeId client = node_.get_options().is_client ? node_.get_id() : kNoNode;
  Scheduler& scheduler = node_.get_scheduler();
  main_pid_ = make_pid({node_.get_id(), scheduler.lease_serials(1)});
  install(this);
  const NodeLock lock;  // The node collector waits for it, so the compiler's Values stay alive.
  scheduler.spawn_process(
      make_message(get_library_procedure("%serve-evaluations")),
      {.owner = scheduler.intern_owner({.client = client, .user = node_.get_options().user}),
       .pid = main_pid_,
       .recovery_procedure = get_library_procedure("%recover-evaluations")});
}

void Evaluator::start_evaluation(EvaluationRequest request, uint64_t scope) {
  request.scope = scope;
  {
    const std::lock_guard lock(mutex_);
    request_ = std::make_shared<EvaluationRequest>(std::move(request));
    is_request_started_ = was_interrupted_ = false;
    is_interruptible_ = true;
  }
  node_.get_scheduler().wake_process(main_pid_);
}

EvaluationResult Evaluator::evaluate_forms(EvaluationRequest request,
                                           const std::function<bool()>& poll_interrupt) {
  const InterruptHandler interrupt_handler;
  start_evaluation(std::move(request), ++last_scope_);
  for (ProgressBar progress_bar;;) {
    if (std::optional<EvaluationResult> result = take_pending_result()) {
      if (result->is_unsolicited && result->status != EvaluationResult::Status::kExited) {
        if (result->status == EvaluationResult::Status::kFailed)
          enqueue_output(STDERR_FILENO, format_failure(*result, {}));
        continue;
      }
      if (was_interrupted_) result->message = "interrupted";
      return std::move(*result);
    }
    if (wait_for_result(kPollInterval)) continue;
    if ((interrupt_handler.take_interrupt() || (poll_interrupt && poll_interrupt())) &&
        accept_interrupt())
      node_.get_component<AdminComponent>().kill_scope(last_scope_);
    progress_bar.update_bar();
  }
}

std::string Evaluator::get_node_name() const {
  const NodeLock lock;
  return std::string(get_symbol_name(get_local_node_name()));
}

bool Evaluator::accept_interrupt() {
  const std::lock_guard lock(mutex_);
  if (!std::exchange(is_interruptible_, false)) return false;
  was_interrupted_ = true;
  return true;
}

bool Evaluator::disable_interrupts() {
  const std::lock_guard lock(mutex_);
  if (is_request_started_) is_interruptible_ = false;
  return !was_interrupted_;
}

std::optional<EvaluationResult> Evaluator::take_pending_result() {
  const std::lock_guard lock(mutex_);
  if (results_.empty()) return std::nullopt;
  EvaluationResult result = std::move(results_.front());
  results_.pop_front();
  has_failed_ |= result.status == EvaluationResult::Status::kFailed;
  return result;
}

bool Evaluator::wait_for_result(Duration timeout) {
  std::unique_lock lock(mutex_);
  return has_result_.wait_for(lock, timeout, [this] { return !results_.empty(); });
}

std::vector<std::string> Evaluator::list_visible_names() {
  const std::vector<std::string_view> builtin_names = list_public_builtin_names();
  const std::lock_guard lock(mutex_);
  std::vector<std::string> names = defined_names_;
  names.insert(names.end(), builtin_names.begin(), builtin_names.end());
  return names;
}

bool Evaluator::is_main_process(Value pid) { return pid == main_pid_ && !is_finished_; }

std::shared_ptr<const EvaluationRequest> Evaluator::get_request() {
  const std::lock_guard lock(mutex_);
  is_request_started_ = request_ != nullptr;
  return request_;
}

void Evaluator::deliver_result(EvaluationResult result) {
  const std::lock_guard lock(mutex_);
  result.is_unsolicited = !std::exchange(is_request_started_, false);
  if (!result.is_unsolicited || result.status == EvaluationResult::Status::kExited)
    request_.reset();
  is_finished_ = !node_.get_options().is_client;
  results_.push_back(std::move(result));
  has_result_.notify_one();
}

void Evaluator::set_defined_names(std::vector<std::string> names) {
  const std::lock_guard lock(mutex_);
  defined_names_ = std::move(names);
}

}  // namespace alate
