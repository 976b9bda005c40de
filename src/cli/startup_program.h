#pragma once

#include <optional>
#include <string>

#include "base/bytes.h"
#include "cli/evaluator.h"

namespace alate {

class StartupComponent;

/// The program of --load, which runs on a server as a daemon. The destructor stops the server.
class StartupProgram {
 public:
  StartupProgram(Node& server, const std::string& path);

  /// Waits a few seconds at most, because the program may be a server loop. If the program fails
  /// within that time, it kills the program's processes here and returns false.
  bool await_start();

  /// Whether the program has not started, because a host of its earlier run has not answered.
  bool is_waiting() const { return request_.has_value(); }
  /// For a program that is waiting. Returns whether it has started.
  bool try_start();

  /// Prints a failure that has not been printed yet, and returns whether there was one.
  bool report_failure();

 private:
  const std::string path_;
  const std::string text_;
  Evaluator evaluator_;
  StartupComponent& startup_;
  Bytes sources_;
  std::optional<EvaluationRequest> request_;  // Until the program starts.
  bool has_ended_ = false;
};

}  // namespace alate
