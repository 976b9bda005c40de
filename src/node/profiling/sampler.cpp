#include "node/profiling/sampler.h"

#include <fmt/format.h>

#include <mutex>

#include "bytecode/code.h"
#include "loops/site_table.h"
#include "process/accounting/account.h"
#include "process/messaging/request.h"
#include "process/scheduler.h"
#include "value/symbol.h"
#include "vm/machine.h"

namespace alate {
namespace {

using enum Profile::Section;

/// Guards the list and the samples of its members.
std::mutex sampler_mutex;

std::vector<Sampler*>& get_detailed_samplers() {
  static auto* samplers = new std::vector<Sampler*>;
  return *samplers;
}

/// The innermost frame with a source file, or else an outer frame of the built-in library.
std::pair<const Code*, size_t> find_sampled_frame(Machine& machine) {
  constexpr size_t kMaxFrameCount = 64;
  std::pair<const Code*, size_t> frame;
  size_t frame_count = 0;
  machine.get_stack().visit_frames([&](const Code& code, size_t instruction_index) {
    frame = {&code, instruction_index};
    return code.get_definition().file.is_false() && ++frame_count < kMaxFrameCount;
  });
  return frame;
}

}  // namespace

std::string format_code_location(const Code& code, size_t instruction_index) {
  const CodeDefinition& definition = code.get_definition();
  const std::string_view name =
      is_symbol(definition.name) ? get_symbol_name(definition.name) : "lambda";
  if (!is_symbol(definition.file) || definition.lines.empty()) return std::string(name);
  return fmt::format("{} at {}:{}", name, get_symbol_name(definition.file),
                     definition.lines[instruction_index]);
}

Sampler::Sampler(std::shared_ptr<Account> account, bool is_detailed)
    : account_(std::move(account)), start_cpu_time_(account_->get_cpu_time()) {
  if (!is_detailed) return;
  const std::lock_guard lock(sampler_mutex);
  get_detailed_samplers().push_back(this);
  Machine::poll_listener = record_sample;
}

Sampler::~Sampler() {
  const std::lock_guard lock(sampler_mutex);
  std::erase(get_detailed_samplers(), this);
  if (get_detailed_samplers().empty()) Machine::poll_listener = nullptr;
}

bool Sampler::is_any_active() { return Machine::poll_listener != nullptr; }

void Sampler::record_sample(Machine& machine) {
  const Account& account = get_current_owner().get_account();
  const std::lock_guard lock(sampler_mutex);
  for (Sampler* sampler : get_detailed_samplers()) {
    const Duration cpu_time = account.get_cpu_time();
    if (sampler->account_.get() != &account || cpu_time == sampler->sampled_cpu_time_) continue;
    const auto [code, instruction_index] = find_sampled_frame(machine);
    const auto [entry, is_new] = sampler->samples_.try_emplace(code);
    if (is_new) entry->second.code = Pinned(*code);
    entry->second.times[instruction_index] +=
        cpu_time - std::exchange(sampler->sampled_cpu_time_, cpu_time);
  }
}

std::shared_ptr<void> Sampler::measure_wait(std::string subject) {
  return {nullptr, [account = &get_current_owner().get_account(), subject = std::move(subject),
                    start_time = Clock::now()](void*) {
            const std::lock_guard lock(sampler_mutex);
            for (Sampler* sampler : get_detailed_samplers()) {
              if (sampler->account_.get() == account)
                sampler->waits_.add_row(kWait, subject, {Clock::now() - start_time, 1});
            }
          }};
}

void Sampler::measure_request(std::string subject) {
  set_request_state(measure_wait(std::move(subject)));
}

Profile Sampler::compute_profile() const {
  const std::lock_guard lock(sampler_mutex);
  Profile profile = waits_;
  profile.cpu_time = account_->get_cpu_time() - start_cpu_time_;
  for (const auto& [code, samples] : samples_) {
    Duration procedure_time{};
    for (const auto& [instruction_index, time] : samples.times) {
      profile.add_row(kLine, format_code_location(*code, instruction_index), {time});
      procedure_time += time;
    }
    profile.add_row(kProcedure, format_code_location(*code, 0), {procedure_time});
    for (const auto& [instruction_index, reason] : loops::list_scalar_loops(*code)) {
      profile.add_row(kScalarLoop,
                      format_code_location(*code, instruction_index) + ": it " + reason,
                      {procedure_time});
    }
  }
  return profile;
}

}  // namespace alate
