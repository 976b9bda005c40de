#pragma once

#include <memory>

#include "node/profiling/profile.h"
#include "value/node_object.h"

namespace alate {

class Account;
class Code;
class Machine;

/// Such as "price at model.scm:12".
std::string format_code_location(const Code& code, size_t instruction_index);

/// Measures one account on this node while it exists. At each poll of a process, the CPU time that
/// the account has used since the last goes to the innermost frame that has a source file.
/// Thread-safe.
class Sampler {
 public:
  /// Unless `is_detailed`, it measures only Profile::cpu_time, at no cost.
  Sampler(std::shared_ptr<Account> account, bool is_detailed);
  Sampler(const Sampler&) = delete;
  Sampler& operator=(const Sampler&) = delete;
  ~Sampler();

  Profile compute_profile() const;

  static bool is_any_active();
  /// Counts the time until the result is released as a wait of the running process for `subject`.
  static std::shared_ptr<void> measure_wait(std::string subject);
  /// The same until its request ends. It uses set_request_state.
  static void measure_request(std::string subject);

 private:
  struct CodeSamples {
    Pinned code;
    std::map<size_t, Duration> times;  ///< By instruction index.
  };

  static void record_sample(Machine& machine);

  const std::shared_ptr<Account> account_;
  const Duration start_cpu_time_;
  Duration sampled_cpu_time_ = start_cpu_time_;
  std::map<const Code*, CodeSamples> samples_;
  Profile waits_;
};

}  // namespace alate
