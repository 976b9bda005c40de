#pragma once

#include <string>

#include "cli/evaluator.h"

namespace alate {

/// The program of --load, which runs on a server as a daemon. The destructor stops the server.
class StartupProgram {
 public:
  /// Waits a few seconds at most, because the program may be a server loop. Throws if the program
  /// fails within that time.
  StartupProgram(Node& server, const std::string& path);

  /// Prints a failure that has not been printed yet, and returns whether there was one.
  bool report_failure();

 private:
  const std::string path_;
  const std::string text_;
  Evaluator evaluator_;
  bool has_ended_ = false;
};

}  // namespace alate
