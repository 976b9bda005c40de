#pragma once

#include <functional>

#include "builtins/helpers/helper_pool.h"
#include "helper/protocol.h"

namespace alate {

/// The exchange of one built-in call with a helper process:
///
///     HelperCall helper(operation, label);
///     if (!helper.await_reply(write_request)) return call.suspend();
///
/// The worker waits for a prompt reply, and otherwise the process suspends. Its kill or migration
/// then kills the helper, so a request must have no effect.
class HelperCall {
 public:
  /// `get_label` returns the text that begins an error message. kCallForeign needs `library_hash`.
  HelperCall(HelperOperation operation, std::function<std::string()> get_label,
             const ContentHash& library_hash = {})
      : operation_(operation),
        kind_{.is_sql = operation > HelperOperation::kCallForeign, .library_hash = library_hash},
        get_label_(std::move(get_label)) {}
  HelperCall(const HelperCall&) = delete;
  HelperCall& operator=(const HelperCall&) = delete;
  ~HelperCall();

  /// `write_request` appends what follows the operation, in one of the executions of the built-in
  /// procedure. Throws a SchemeError if the helper has ended.
  bool await_reply(const std::function<void(HelperChannel&)>& write_request);

  /// For `write_request`, and once await_reply has returned true, as are the rest.
  bool has_library() const { return lease_->has_library(); }
  /// Ends the helper with this call.
  void discard_helper() { lease_->is_reusable = false; }
  void mark_library_loaded() { lease_->mark_library_loaded(); }
  HelperStatus get_status() const { return get_channel().get_status(); }
  /// As the helper has left it.
  ByteView get_request() const { return get_channel().get_content().substr(0, get_request_size()); }
  /// Throws a SchemeError if the request has failed.
  ByteView get_reply() const;

  /// Returns `decode()`. A DecodeError of it ends the helper, and becomes a SchemeError.
  auto decode_reply(auto&& decode) {
    try {
      return decode();
    } catch (const DecodeError& error) {
      throw_damage_error(error.what());
    }
  }

 private:
  HelperChannel& get_channel() const { return lease_->obtain_process().get_channel(); }
  size_t get_request_size() const { return lease_->request_size.value(); }
  /// These return false if the process must suspend.
  bool await_lease();
  bool await_channel();
  bool poll_channel(Duration timeout);
  [[noreturn]] void throw_damage_error(std::string_view reason);

  HelperOperation operation_;
  HelperKind kind_;
  std::function<std::string()> get_label_;
  HelperLeasePtr lease_;
};

}  // namespace alate
