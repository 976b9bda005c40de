// A node buffers the writes for an unreachable client, and replays them in batches while new
// writers wait. A process that migrates takes its position in that backlog along, and its new node
// sends nothing until the old one has passed it. Writes to a job's log are not buffered, because
// the log closes when the job ends.

#include "node/proxy/console_relay.h"

#include <fmt/format.h>

#include "cluster/routing/undelivered_messages.h"
#include "cluster/wire_format.h"
#include "node/node.h"
#include "node/proxy/batch.h"
#include "node/proxy/messages.h"
#include "objects/standard_ports.h"

namespace alate {
namespace {

using Status = ProxyReply::Status;

constexpr size_t kMaxTextSize = size_t{4} << 20;
/// Only writes of a few bytes that alternate between processes or ports reach this first.
constexpr size_t kMaxMemorySize = size_t{64} << 20;
/// The home applies a request of this size without a background thread.
constexpr size_t kMaxBatchSize = size_t{24} << 10;
constexpr std::chrono::milliseconds kRetryInterval{250};

NodeId get_home(const ConsoleWrite& write) { return get_handle(write.port).get_id().node; }

/// Whether the home of `port` has answered with an error.
bool has_write_failed(const BoundReference& port, const ProxyReply& reply) {
  if (reply.status != Status::kApplied) return reply.status == Status::kTooLarge;
  const ScratchHeap scratch;
  try {
    return decode_results(scratch.get_heap(), get_handle(port).get_id(), reply.payload, 1)
        .front()
        .is_raised;
  } catch (const std::exception&) {
    return true;
  }
}

}  // namespace

ConsoleRelay::ConsoleRelay(Endpoint& endpoint, const Membership& membership,
                           RequestService& requests, ProxyService& service)
    : endpoint_(endpoint), membership_(membership), requests_(requests), service_(service) {
  requests.register_method<AwaitConsoleRequest>(
      [this](auto request, auto respond) { await_position(request.position, respond); });
}

void ConsoleRelay::write_text(ConsoleWrite write, std::function<void()> on_done,
                              ReplyCallback on_applied) {
  if (backlogs_.contains(get_home(write))) return buffer_write(write, std::move(on_done));
  const auto kept = std::make_shared<const ConsoleWrite>(std::move(write));
  send_write(*kept, [this, kept, on_done = std::move(on_done),
                     on_applied = std::move(on_applied)](const ProxyReply& reply) {
    if (reply.status != Status::kApplied) return buffer_write(*kept, on_done);
    on_applied ? on_applied(reply) : on_done();
  });
}

void ConsoleRelay::flush_port(const BoundReference& port, GlobalId pid,
                              std::function<void()> on_done, ReplyCallback on_applied) {
  const auto send_flush = [this, port, on_done = std::move(on_done),
                           on_applied = std::move(on_applied)] {
    send_operation(port, {OperationKind::kFlush}, [on_done, on_applied](const ProxyReply& reply) {
      reply.status == Status::kApplied&& on_applied ? on_applied(reply) : on_done();
    });
  };
  if (!has_buffered_output(get_handle(port).get_id().node, pid)) return send_flush();
  // An empty write waits for the backlog, but only while the home is reachable.
  buffer_write({.port = port, .pid = pid}, send_flush);
}

void ConsoleRelay::post_write(std::function<void()> write) {
  const std::lock_guard guard(posted_writes_lock_);
  if (posted_writes_.empty()) post_to_node([this] { run_posted_writes(); });
  posted_writes_.push_back(std::move(write));
}

void ConsoleRelay::run_posted_writes() {
  std::unique_lock guard(posted_writes_lock_);
  const auto writes = std::exchange(posted_writes_, {});
  guard.unlock();
  is_combining_ = writes.size() > 1;
  for (const auto& write : writes) write();
  is_combining_ = false;
  for (auto& [port, combined] : std::exchange(combined_writes_, {}))
    send_combined_write(std::move(combined));
}

void ConsoleRelay::send_combined_write(CombinedWrite combined) {
  const auto kept = std::make_shared<const CombinedWrite>(std::move(combined));
  send_batch(kept->writes.front().first.port, kept->batch, [this, kept](const ProxyReply& reply) {
    // Each writer needs its own error. The home skips the writes that it has applied.
    const bool must_split = has_write_failed(kept->writes.front().first.port, reply);
    for (const auto& [write, on_reply] : kept->writes)
      must_split ? send_write(write, on_reply) : on_reply(reply);
  });
}

void ConsoleRelay::send_write(const ConsoleWrite& write, ReplyCallback on_reply) {
  const auto entry = combined_writes_.find(get_handle(write.port).get_id());
  const size_t combined_size = entry != combined_writes_.end() ? entry->second.batch.get_size() : 0;
  if (is_combining_ && combined_size + write.text.size() <= kMaxBatchSize) {
    CombinedWrite& combined = combined_writes_[get_handle(write.port).get_id()];
    combined.batch.append_write(write.text, write.writer, write.ordinal);
    combined.writes.emplace_back(write, std::move(on_reply));
    return;
  }
  ConsoleBatch batch;
  batch.append_write(write.text, write.writer, write.ordinal);
  send_batch(write.port, batch, std::move(on_reply));
}

void ConsoleRelay::send_batch(const BoundReference& port, const ConsoleBatch& batch,
                              ReplyCallback on_reply) {
  const ScratchHeap scratch;
  send_operation(port, batch.make_operation(scratch.get_heap()), std::move(on_reply));
}

void ConsoleRelay::send_operation(const BoundReference& port, const Operation& operation,
                                  ReplyCallback on_reply) {
  const ScratchHeap scratch;
  service_.send_request(get_handle(port).get_id(), OperationBatch().encode_details(),
                        encode_operations(scratch.get_heap(), {&operation, 1}),
                        std::move(on_reply));
}

void ConsoleRelay::buffer_write(const ConsoleWrite& write, std::function<void()> on_done) {
  const NodeId home = get_home(write);
  if (endpoint_.is_abandoned(home)) return on_done();
  Backlog& backlog = obtain_backlog(home);
  backlog.writer_pids.insert(write.pid);
  if (!endpoint_.is_unreachable(home)) {
    append_drop_notice(home, backlog);
    append_write(backlog, write);
    backlog.waiting_writers.emplace_back(backlog.entries.back().sequence, std::move(on_done));
    return send_backlog(home);
  }
  if (backlog.dropped_size != 0 || backlog.text_size + write.text.size() > kMaxTextSize ||
      backlog.memory_size > kMaxMemorySize) {
    backlog.dropped_size += write.text.size();
  } else {
    append_write(backlog, write);
  }
  on_done();
}

ConsoleRelay::Backlog& ConsoleRelay::obtain_backlog(NodeId node) {
  const auto [entry, is_new] = backlogs_.try_emplace(node);
  if (is_new) {
    endpoint_.watch_peer(node);
    entry->second.timer = endpoint_.start_timer(kRetryInterval, [=, this] { check_backlog(node); });
  }
  return entry->second;
}

ConsoleRelay::Entry& ConsoleRelay::append_entry(Backlog& backlog) {
  backlog.memory_size += sizeof(Entry);
  return backlog.entries.emplace_back(Entry{.sequence = ++last_sequence_});
}

void ConsoleRelay::append_write(Backlog& backlog, const ConsoleWrite& write) {
  auto& entries = backlog.entries;
  if (entries.size() == (backlog.is_sending ? 1 : 0) || entries.back().port != write.port ||
      entries.back().batch.get_size() + write.text.size() > kMaxBatchSize)
    append_entry(backlog).port = write.port;
  ConsoleBatch& batch = entries.back().batch;
  backlog.memory_size -= batch.get_size();
  batch.append_write(write.text, write.writer, write.ordinal);
  backlog.memory_size += batch.get_size();
  backlog.text_size += write.text.size();
}

void ConsoleRelay::append_drop_notice(NodeId node, Backlog& backlog) {
  if (backlog.dropped_size == 0) return;
  append_write(backlog,
               {get_standard_port(StandardStream::kError, node).get_reference(),
                fmt::format("alate: {} dropped {} bytes of output while this node was unreachable "
                            "or short of memory\n",
                            get_node().get_name(), std::exchange(backlog.dropped_size, 0)),
                static_cast<int64_t>(endpoint_.generate_random())});
}

void ConsoleRelay::call_when_flushed(NodeId node, std::function<void()> on_done) {
  const auto backlog = backlogs_.find(node);
  if (backlog == backlogs_.end()) return on_done();
  if (!endpoint_.is_unreachable(node) || backlog->second.entries.empty())
    append_drop_notice(node, backlog->second);
  await_position({endpoint_.get_node_id(), node, last_sequence_}, std::move(on_done));
  send_backlog(node);
}

void ConsoleRelay::await_position(const BacklogPosition& position, std::function<void()> on_done) {
  const auto backlog = backlogs_.find(position.home);
  if (backlog == backlogs_.end()) return on_done();
  auto& entries = backlog->second.entries;
  const auto later = std::ranges::upper_bound(entries, position.sequence, {}, &Entry::sequence);
  if (later == entries.begin()) return on_done();
  std::prev(later)->flush_callbacks.push_back(std::move(on_done));
}

bool ConsoleRelay::has_buffered_output(NodeId home, GlobalId pid) const {
  const auto backlog = backlogs_.find(home);
  return backlog != backlogs_.end() && backlog->second.writer_pids.contains(pid);
}

void ConsoleRelay::write_backlog_positions(ByteWriter& writer, GlobalId pid) const {
  std::vector<BacklogPosition> positions;
  for (const auto& [home, backlog] : backlogs_) {
    if (backlog.writer_pids.contains(pid))
      positions.push_back({endpoint_.get_node_id(), home, last_sequence_});
  }
  write_fixed_list(writer, positions);
}

void ConsoleRelay::restore_backlog_positions(ByteReader& reader, GlobalId pid) {
  for (const BacklogPosition& position : read_fixed_list<BacklogPosition>(reader)) {
    Backlog& backlog = obtain_backlog(position.home);
    backlog.writer_pids.insert(pid);
    append_entry(backlog).predecessor = position;
    send_backlog(position.home);
  }
}

void ConsoleRelay::continue_drain(std::vector<std::string>& remaining) const {
  for (const auto& [home, backlog] : backlogs_) {
    if (is_client_node(membership_, home) && backlog.text_size + backlog.dropped_size != 0)
      remaining.push_back("console output that " + membership_.get_name(home) +
                          " has not received");
  }
}

void ConsoleRelay::check_backlog(NodeId node) {
  if (endpoint_.is_abandoned(node)) return remove_backlog(node);
  Backlog& backlog = backlogs_.at(node);
  backlog.timer = endpoint_.start_timer(kRetryInterval, [=, this] { check_backlog(node); });
  if (endpoint_.is_unreachable(node)) {
    for (const auto& [sequence, on_done] : std::exchange(backlog.waiting_writers, {})) on_done();
  }
  send_backlog(node);
}

void ConsoleRelay::send_backlog(NodeId node) {
  const auto found = backlogs_.find(node);
  if (found == backlogs_.end() || found->second.is_sending) return;
  Backlog& backlog = found->second;
  if (!endpoint_.is_unreachable(node)) append_drop_notice(node, backlog);
  if (backlog.entries.empty()) {
    if (backlog.dropped_size == 0) remove_backlog(node);
    return;
  }
  backlog.is_sending = true;
  const Entry& entry = backlog.entries.front();
  const auto finish = std::bind_front(&ConsoleRelay::finish_entry, this, node, entry.sequence);
  if (entry.port) {
    return send_batch(entry.port, entry.batch,
                      [finish](const ProxyReply& reply) { finish(reply.status); });
  }
  requests_.send_request(entry.predecessor.holder, AwaitConsoleRequest{entry.predecessor},
                         [finish](std::optional<EmptyReply>) { finish(Status::kApplied); });
}

void ConsoleRelay::finish_entry(NodeId node, uint64_t sequence, Status status) {
  const auto found = backlogs_.find(node);
  if (found == backlogs_.end()) return;
  Backlog& backlog = found->second;
  if (backlog.entries.empty() || backlog.entries.front().sequence != sequence) return;
  // A reachable home refuses a request only if the port no longer exists.
  if (status == Status::kUnknown ||
      (status == Status::kNotApplied && endpoint_.is_unreachable(node))) {
    backlog.is_sending = false;
    return;
  }
  if (status == Status::kTooLarge)
    backlog.dropped_size += backlog.entries.front().batch.get_text_size();
  pop_entry(backlog);
  backlog.is_sending = false;
  send_backlog(node);
}

void ConsoleRelay::pop_entry(Backlog& backlog) {
  const Entry entry = std::move(backlog.entries.front());
  backlog.entries.pop_front();
  backlog.text_size -= entry.batch.get_text_size();
  backlog.memory_size -= sizeof(Entry) + entry.batch.get_size();
  auto& writers = backlog.waiting_writers;
  for (; !writers.empty() && writers.front().first <= entry.sequence; writers.pop_front())
    writers.front().second();
  // A callback may write to this backlog.
  for (const auto& callback : entry.flush_callbacks) post_to_node(callback);
}

void ConsoleRelay::remove_backlog(NodeId node) {
  Backlog backlog = std::move(backlogs_.extract(node).mapped());
  endpoint_.cancel_timer(backlog.timer);
  endpoint_.unwatch_peer(node);
  while (!backlog.entries.empty()) pop_entry(backlog);
}

}  // namespace alate
