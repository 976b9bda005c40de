#include "cli/evaluator.h"

#include <csignal>

#include "compiler/builtin_library.h"
#include "node/admin_component.h"
#include "process/scheduler.h"
#include "value/identity.h"

namespace alate {
namespace {

constexpr auto kInterruptPollInterval = std::chrono::milliseconds(50);

std::atomic<bool> is_interrupt_pending = false;

/// While it exists, SIGINT sets `is_interrupt_pending`.
class InterruptHandler {
 public:
  InterruptHandler() {
    is_interrupt_pending = false;
    previous_handler_ = std::signal(SIGINT, [](int) { is_interrupt_pending = true; });
  }
  InterruptHandler(const InterruptHandler&) = delete;
  InterruptHandler& operator=(const InterruptHandler&) = delete;
  ~InterruptHandler() { std::signal(SIGINT, previous_handler_); }

 private:
  void (*previous_handler_)(int);
};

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

Evaluator::~Evaluator() { node_.stop(); }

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

void Evaluator::start_evaluation(EvaluationRequest request) {
  request.scope = ++last_scope_;
  {
    const std::lock_guard lock(mutex_);
    if (results_.empty()) request_ = std::make_shared<EvaluationRequest>(std::move(request));
  }
  node_.get_scheduler().wake_process(main_pid_);
}

EvaluationResult Evaluator::evaluate_forms(EvaluationRequest request) {
  const InterruptHandler interrupt_handler;
  was_interrupted_ = false;
  start_evaluation(std::move(request));
  while (true) {
    if (std::optional<EvaluationResult> result = take_pending_result()) return std::move(*result);
    if (is_interrupt_pending.exchange(false)) {
      was_interrupted_ = true;
      node_.get_component<AdminComponent>().kill_scope(last_scope_);
    }
    std::unique_lock lock(mutex_);
    has_result_.wait_for(lock, kInterruptPollInterval, [this] { return !results_.empty(); });
  }
}

std::optional<EvaluationResult> Evaluator::take_pending_result() {
  const std::lock_guard lock(mutex_);
  if (results_.empty()) return std::nullopt;
  EvaluationResult result = std::move(results_.front());
  results_.pop_front();
  return result;
}

std::vector<std::string> Evaluator::get_defined_names() {
  const std::lock_guard lock(mutex_);
  return defined_names_;
}

bool Evaluator::is_main_process(Value pid) { return pid == main_pid_; }

std::shared_ptr<const EvaluationRequest> Evaluator::get_request() {
  const std::lock_guard lock(mutex_);
  return request_;
}

void Evaluator::deliver_result(EvaluationResult result) {
  const std::lock_guard lock(mutex_);
  request_.reset();
  results_.push_back(std::move(result));
  has_result_.notify_one();
}

void Evaluator::set_defined_names(std::vector<std::string> names) {
  const std::lock_guard lock(mutex_);
  defined_names_ = std::move(names);
}

}  // namespace alate
