#include "node/proxy/console_relay.h"

#include <fmt/format.h>

#include "cluster/proxy/references.h"
#include "node/node.h"
#include "node/proxy/batch.h"
#include "node/proxy/messages.h"
#include "objects/console_port.h"
#include "objects/standard_ports.h"

namespace alate {
namespace {

constexpr size_t kMaxBacklogSize = size_t{4} << 20;
constexpr std::chrono::milliseconds kRetryInterval{250};

NodeId get_home(const ConsoleWrite& write) { return get_handle(write.port).get_id().node; }
size_t get_buffered_size(const ConsoleWrite& write) { return sizeof(write) + write.text.size(); }

}  // namespace

void ConsoleRelay::write_text(ConsoleWrite write, std::function<void()> on_done) {
  if (backlogs_.contains(get_home(write))) {
    buffer_write(std::move(write));
    return on_done();
  }
  send_write(write, [this, write, on_done = std::move(on_done)](bool is_written) {
    if (!is_written) buffer_write(write);
    on_done();
  });
}

void ConsoleRelay::call_when_flushed(NodeId node, std::function<void()> on_done) {
  const auto backlog = backlogs_.find(node);
  if (backlog == backlogs_.end()) return on_done();
  backlog->second.flush_callbacks.push_back(std::move(on_done));
}

void ConsoleRelay::remove_backlog(NodeId node) {
  const auto backlog = backlogs_.extract(node);
  for (const auto& callback : backlog.mapped().flush_callbacks) callback();
}

void ConsoleRelay::send_write(const ConsoleWrite& write, std::function<void(bool)> callback) {
  const ScratchHeap scratch;
  Heap& heap = scratch.get_heap();
  const Operation operation =
      ConsolePort::make_write(heap, write.text, write.writer, write.ordinal);
  service_.send_request(get_handle(write.port).get_id(), OperationBatch().encode_details(),
                        encode_operations(heap, {&operation, 1}),
                        [callback = std::move(callback)](const ProxyReply& reply) {
                          callback(reply.status == ProxyReply::Status::kApplied);
                        });
}

void ConsoleRelay::buffer_write(ConsoleWrite write) {
  const auto [entry, is_new] = backlogs_.try_emplace(get_home(write));
  Backlog& backlog = entry->second;
  if (is_new) {
    backlog.expiry = endpoint_.get_now() + ReferenceService::kHolderTimeout;
    schedule_retry(entry->first);
  }
  if (backlog.size + get_buffered_size(write) > kMaxBacklogSize) {
    backlog.dropped_size += write.text.size();
  } else {
    backlog.size += get_buffered_size(write);
    backlog.writes.push_back(std::move(write));
  }
}

void ConsoleRelay::schedule_retry(NodeId node) {
  if (endpoint_.has_exited(node) || backlogs_[node].expiry <= endpoint_.get_now()) {
    endpoint_.start_timer(kRetryInterval, [this, node] { remove_backlog(node); });
  } else {
    endpoint_.start_timer(kRetryInterval, [this, node] { send_backlog(node); });
  }
}

void ConsoleRelay::send_backlog(NodeId node) {
  Backlog& backlog = backlogs_[node];
  if (backlog.writes.empty() && backlog.dropped_size != 0) {
    buffer_write(
        {get_standard_port(StandardStream::kError, node).get_reference(),
         fmt::format("alate: {} dropped {} bytes of output while this node was unreachable\n",
                     get_node().get_name(), std::exchange(backlog.dropped_size, 0)),
         static_cast<int64_t>(endpoint_.generate_random())});
  }
  if (backlog.writes.empty()) return remove_backlog(node);
  send_write(backlog.writes.front(), [this, node, &backlog](bool is_written) {
    if (!is_written) return schedule_retry(node);
    backlog.size -= get_buffered_size(backlog.writes.front());
    backlog.writes.pop_front();
    send_backlog(node);
  });
}

}  // namespace alate
