// Runs a range of simulation seeds, and prints each one that breaks a promise.
#include <charconv>
#include <cstring>
#include <iostream>

#include "base/log.h"
#include "unit/cluster/simulation/random_scenario.h"

namespace {

bool parse_number(const char* text, uint64_t& number) {
  const char* end = text + std::strlen(text);
  const auto result = std::from_chars(text, end, number);
  return result.ec == std::errc() && result.ptr == end;
}

}  // namespace

int main(int argument_count, char** arguments) {
  const bool uses_services = argument_count > 1 && std::strcmp(arguments[1], "--services") == 0;
  if (uses_services) {
    --argument_count;
    ++arguments;
  }
  uint64_t first_seed = 0;
  uint64_t seed_count = 0;
  uint64_t node_count = 0;
  if (argument_count < 3 || argument_count > 4 || !parse_number(arguments[1], first_seed) ||
      !parse_number(arguments[2], seed_count) ||
      (argument_count == 4 && (!parse_number(arguments[3], node_count) || node_count < 3))) {
    std::cerr << "usage: simulator [--services] FIRST_SEED SEED_COUNT [SERVER_COUNT, at least 3]\n";
    return 2;
  }
  alate::configure_logging("simulator", alate::LogLevel::kError);
  std::map<std::string, uint64_t> event_counts;
  uint64_t failure_count = 0;
  for (uint64_t seed = first_seed; seed < first_seed + seed_count; ++seed) {
    const alate::ScenarioResult result = alate::run_random_scenario(
        {.seed = seed, .node_count = node_count, .uses_services = uses_services});
    for (const auto& [name, count] : result.event_counts) event_counts[name] += count;
    if (result.violation.empty()) continue;
    ++failure_count;
    std::cout << "seed " << seed << ": " << result.violation << std::endl;
  }
  std::cout << failure_count << " of " << seed_count << " seeds failed";
  for (const auto& [name, count] : event_counts) std::cout << "; " << count << ' ' << name;
  std::cout << '\n';
  return failure_count == 0 ? 0 : 1;
}
