#include "helper/helper_main.h"

#include <fcntl.h>
#include <poll.h>
#include <sys/prctl.h>

#include <csignal>
#include <fstream>

#include "base/system_allocator.h"
#include "helper/foreign_calls.h"
#include "helper/sql/sql_requests.h"

namespace alate {
namespace {

void configure_process() {
  ::prctl(PR_SET_NAME, "alate-helper");
  for (const int descriptor : {kMemoryDescriptor, kSocketDescriptor, kLifetimeDescriptor}) {
    if (::fcntl(descriptor, F_SETFD, FD_CLOEXEC) != 0)
      throw std::runtime_error("only a node can start a helper");
  }
  // The kernel kills this process when the node's end of the pipe closes, also inside a call.
  // PR_SET_PDEATHSIG would do so when the thread that started it ends.
  ::fcntl(kLifetimeDescriptor, F_SETOWN, ::getpid());
  ::fcntl(kLifetimeDescriptor, F_SETSIG, SIGKILL);
  ::fcntl(kLifetimeDescriptor, F_SETFL, O_ASYNC);
  std::ofstream("/proc/self/oom_score_adj") << 1000;
  // A sanitizer would report a library's crash as a failure of this executable.
  for (const int number : {SIGSEGV, SIGBUS, SIGFPE}) std::signal(number, SIG_DFL);
  // A shutdown signals every process of the machine, and the node's drain still needs this one.
  std::signal(SIGTERM, SIG_IGN);
  std::signal(SIGTTOU, SIG_IGN);  // The process group is not the terminal's.
  ::setvbuf(stdout, nullptr, _IOLBF, BUFSIZ);
}

void answer_request(HelperChannel& channel) {
  ByteReader request(channel.get_content());
  switch (const auto operation = request.read_fixed<HelperOperation>()) {
    case HelperOperation::kLocateLibrary:
      return channel.write_raw(locate_library(std::string(request.read_bytes())));
    case HelperOperation::kCallForeign:
      return answer_foreign_calls(request, channel);
    default:
      answer_sql_request(operation, request, channel);
      release_free_pages(size_t{8} << 20);
  }
}

}  // namespace

void run_helper() {
  configure_process();
  HelperChannel channel(HelperChannel::End::kHelper, FileDescriptor(kMemoryDescriptor),
                        FileDescriptor(kSocketDescriptor));
  // The node may have exited before configure_process, and left a request that never returns.
  if (pollfd entry{.fd = kLifetimeDescriptor}; ::poll(&entry, 1, 0) > 0) ::_exit(0);
  while (channel.await_message(std::nullopt) == HelperChannel::WaitResult::kReady) {
    const size_t request_size = channel.get_size();
    try {
      answer_request(channel);
      channel.send_message();
    } catch (const std::exception& error) {
      channel.truncate(request_size);
      channel.write_raw(error.what());
      const auto* const helper_error = dynamic_cast<const HelperError*>(&error);
      channel.send_message(helper_error != nullptr ? helper_error->status : HelperStatus::kFailed);
    }
  }
  ::_exit(0);  // A library's destructors may hang.
}

}  // namespace alate
