#pragma once

#include <array>
#include <list>
#include <mutex>

#include "cluster/services/shard_stream.h"
#include "process/unconfirmed_sends.h"

namespace alate {

/// What a process has not been told about its sends.
struct SendErrors {
  bool is_empty() const { return !failure && raised_values.empty(); }
  /// For errors that no process can raise any more.
  std::vector<std::string> format_messages() const;

  /// Of a send that no owner has confirmed. The next operation on any service raises it.
  std::optional<Failure> failure;
  /// By service, the datum that the handler first raised. A flush raises it.
  std::map<std::string, Bytes> raised_values;
};

/// One process's requests to services. A send only appends to a buffer per shard, without the
/// NodeLock. The buffers become chunks after a few milliseconds, or when the process waits.
///
/// The process migrates only once none of its requests can be applied later. Those that it sends
/// from another node are in other streams, and could otherwise be overtaken.
class ProcessSends final : public UnconfirmedSends,
                           public std::enable_shared_from_this<ProcessSends> {
 public:
  enum class AddStatus : uint8_t { kAdded, kUnknownService, kFailed, kFull, kPausing };
  /// What the process may wait for.
  enum class Condition : uint8_t { kRoom, kServiceFlushed, kAllFlushed, kSettled };

  explicit ProcessSends(Value pid) : pid_(pid) {}

  /// Null unless the running process has made a request, here or before a migration.
  static ProcessSends* find_current(CallContext& call);
  static ProcessSends& obtain_current(CallContext& call);

  // These are thread-safe.

  /// With any status but kAdded, it has no effect. kUnknownService precedes set_service_known().
  AddStatus add_send(std::string_view name, ByteView key_id, ByteView body);
  bool is_service_known(std::string_view name);
  void set_service_known(std::string_view name, bool is_known);
  std::optional<Failure> take_failure();
  /// An empty `name` stands for any service.
  std::optional<Bytes> take_raised_value(const std::string& name);
  SendErrors take_errors();

  bool try_allow_pause() override;
  void save_errors(CallContext& call) override;

  // These need the NodeLock.

  /// `kind` is that of the chunks.
  void submit_buffers(ChunkKind kind);
  /// Follows the earlier sends. The answer's data is the ChunkOutcome.
  void submit_call(const std::string& name, ByteView key_id, ByteView body, RequestToken token);
  /// `name` is for Condition::kServiceFlushed.
  void await_condition(Condition condition, std::string name, RequestToken token);

 private:
  struct Target {
    std::string name;
    std::array<Bytes, kShardCount> buffers;
    size_t chunk_count = 0;  ///< Of the buffers with a request, and the unconfirmed sent ones.
    bool is_known = false;
  };
  struct Waiter {
    Condition condition;
    std::string name;
    RequestToken token;
  };

  // These need the mutex.
  Target& obtain_target(std::string_view name);
  bool is_full() const;

  bool is_satisfied(const Waiter& waiter);
  void finish_sends(Target& target, size_t shard_index, size_t size, const ChunkOutcome& outcome);
  /// Ends one of `pending_count_`, unless its request may still be applied. It then lasts until the
  /// shard confirms a later chunk, after which it refuses the request.
  void finish_chunk(const std::string& name, size_t shard_index, bool may_be_applied_later);
  void load_errors(CallContext& call);

  const Value pid_;
  std::atomic<size_t> pending_count_ = 0;  // Of all buffers and chunks, calls included.
  std::atomic<bool> is_pause_waiting_ = false;
  bool has_saved_errors_ = false;  // Needs the claim of the process.
  std::optional<Waiter> waiter_;   // Needs the NodeLock.

  std::mutex mutex_;
  std::list<Target> targets_;
  size_t buffered_size_ = 0;
  size_t submitted_size_ = 0;
  SendErrors errors_;
};

}  // namespace alate
