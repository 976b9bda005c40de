#include "cluster/tasks/sum_merger.h"

#include <utility>

namespace alate {
namespace {

constexpr char kAwaitMergesMethod[] = "sum.await_merges";

}  // namespace

SumMerger::SumMerger(RequestService& requests, TaskHost& host) : requests_(requests), host_(host) {
  requests.register_method(kAwaitMergesMethod, [this](ReplyAddress address, ByteView) {
    waiters_.emplace(merge_count_, address);
    answer_waiters();
  });
}

void SumMerger::merge_sums(TaskHost::SumParts parts, TaskHost::SumCallback on_done) {
  running_serials_.insert(++merge_count_);
  host_.merge_sums(std::move(parts), [this, serial = merge_count_,
                                      on_done = std::move(on_done)](std::optional<Bytes> sum) {
    running_serials_.erase(serial);
    on_done(std::move(sum));
    answer_waiters();
  });
}

// A part that arrives during a merge is in the next one, so this waits for both.
void SumMerger::call_when_merged(NodeId node, std::function<void()> on_done) {
  await_running_merges(
      node, [this, node, on_done = std::move(on_done)] { await_running_merges(node, on_done); });
}

void SumMerger::await_running_merges(NodeId node, std::function<void()> on_done) {
  requests_.send_request(node, kAwaitMergesMethod, {},
                         [on_done = std::move(on_done)](auto /*reply*/) { on_done(); });
}

void SumMerger::answer_waiters() {
  while (!waiters_.empty() &&
         (running_serials_.empty() || waiters_.begin()->first < *running_serials_.begin())) {
    requests_.send_reply(waiters_.begin()->second, {});
    waiters_.erase(waiters_.begin());
  }
}

}  // namespace alate
