// The functions of process/scheduler.h that refer to the running process.

#include "base/mix_bits.h"
#include "process/workers/worker.h"
#include "value/identity.h"

namespace alate {
namespace {

Process& get_process() { return Worker::get_current().get_process(); }

}  // namespace

Value get_current_pid() { return get_process().get_pid(); }

Owner& get_current_owner() { return *get_process().owner; }

void set_current_owner(const OwnerPtr& owner) {
  Process& process = get_process();
  process.change_owner(*owner);
  Worker::get_current().switch_account();
  if (owner->is_killed()) get_scheduler().kill_process(process.get_pid());
}

void* get_current_attachment() {
  const ProcessExtension* extension = get_process().find_extension();
  return extension != nullptr ? extension->attachment.get() : nullptr;
}

uint64_t get_current_lineage() {
  Process& process = get_process();
  if (process.lineage == 0)
    process.lineage = mix_bits(hash_value(get_global_id(process.get_pid())));
  return process.lineage;
}

uint64_t peek_child_lineage() {
  return mix_bits(get_current_lineage() + (get_process().child_count + 1) * kGoldenRatio);
}

uint64_t take_child_lineage() {
  const uint64_t lineage = peek_child_lineage();
  ++get_process().child_count;
  return lineage;
}

void add_exit_handler(std::function<void()> handler) {
  const std::lock_guard guard(get_process().lock);
  get_process().get_extension().exit_handlers.push_back(std::move(handler));
}

void set_critical_section(std::shared_ptr<void> guard) {
  Process& process = get_process();
  const std::lock_guard lock(process.lock);
  process.get_extension().critical_section.swap(guard);
  // A pause may be waiting for the end of the section.
  if (process.has_interrupt) process.flags.is_ready = true;
}

bool is_in_critical_section() { return get_process().is_in_critical_section(); }

bool acquire_effect_permission() {
  Owner& owner = get_current_owner();
  if (owner.may_cause_effects()) [[likely]]
    return true;
  if (owner.record_claim_request()) get_runtime().request_claim(owner.shared_from_this());
  return owner.may_cause_effects();
}

}  // namespace alate
