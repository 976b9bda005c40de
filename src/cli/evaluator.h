#pragma once

#include <atomic>
#include <condition_variable>
#include <deque>
#include <functional>
#include <mutex>

#include "base/time.h"
#include "builtins/language/evaluation_channel.h"
#include "cli/client_session.h"

namespace alate {

/// A client node and its main process, which evaluates forms for `run`, `eval` and `repl`. At most
/// one exists, and one thread calls its public methods.
class Evaluator final : private EvaluationChannel {
 public:
  /// `command_line` becomes the value of (command-line).
  Evaluator(const ClientOptions& options, std::vector<std::string> command_line);
  /// Evaluates on a running server instead, as a daemon. The destructor stops `server`.
  Evaluator(Node& server, std::vector<std::string> command_line);
  ~Evaluator();

  /// Returns at once. take_pending_result() gives the result.
  void start_evaluation(EvaluationRequest request, uint64_t scope);

  /// Blocks until the evaluation ends. Meanwhile SIGINT kills every process that it has started,
  /// on every node, and makes it fail. So does a true result of `poll_interrupt`, if that is given.
  /// Prints the failures from before it began.
  EvaluationResult evaluate_forms(EvaluationRequest request,
                                  const std::function<bool()>& poll_interrupt = nullptr);
  std::string get_node_name() const;
  bool was_interrupted() const { return was_interrupted_; }

  /// Whether it has returned or printed a failure.
  bool has_failed() const { return has_failed_; }

  /// Returns a failure or exit that happened between two evaluations.
  std::optional<EvaluationResult> take_pending_result();
  /// Returns the built-in names and those that the user has bound.
  std::vector<std::string> list_visible_names();

 private:
  void spawn_main_process();
  bool wait_for_result(Duration timeout);
  /// Returns false if the evaluation is ending, or has been interrupted already.
  bool accept_interrupt();
  bool is_main_process(Value pid) override;
  std::shared_ptr<const EvaluationRequest> get_request() override;
  bool disable_interrupts() override;
  void deliver_result(EvaluationResult result) override;
  void set_defined_names(std::vector<std::string> names) override;
  const std::vector<std::string>& get_command_line() const override { return command_line_; }

  const std::vector<std::string> command_line_;
  uint64_t last_scope_ = 0;
  bool has_failed_ = false;
  Value main_pid_ = kFalse;
  /// A server's main process exits after its one evaluation, because a drain cannot move it.
  std::atomic<bool> is_finished_ = false;

  std::mutex mutex_;  // Guards the following seven members.
  std::condition_variable has_result_;
  std::shared_ptr<const EvaluationRequest> request_;
  bool is_request_started_ = false;
  bool is_interruptible_ = false;
  bool was_interrupted_ = false;  // The thread of the public methods reads it without the lock.
  std::deque<EvaluationResult> results_;
  std::vector<std::string> defined_names_;

  std::optional<ClientSession> session_;
  Node& node_;
};

}  // namespace alate
