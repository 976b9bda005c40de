#pragma once

#include <functional>
#include <thread>
#include <vector>

namespace alate {

/// While one exists, SIGTERM, SIGHUP and SIGINT run `clean_up` on a thread of its own before they
/// end the OS process. A signal that is ignored or handled already is left alone.
class TerminationWatcher {
 public:
  explicit TerminationWatcher(std::function<void()> clean_up);
  ~TerminationWatcher();

 private:
  std::vector<int> handled_signals_;
  std::thread thread_;
};

}  // namespace alate
