#pragma once

#include "loops/loop_site.h"

// The LoopSites of each Code. Code that differs only in source positions and literals shares
// them, so a lambda that is typed again finds its loops compiled. All functions are thread-safe.
namespace alate::loops {

/// Returns nullptr if instruction `head` starts no loop, or the loop compiler is off. The site
/// lives at least as long as `code`.
LoopSite* find_site(const Code& code, int head);
/// See LoopSite::has_lost_trials.
bool has_lost_trials(const Code& code, int head);

class CompiledFormula;
/// The cache of CompiledFormula::obtain.
std::atomic<const CompiledFormula*>& get_formula_slot(const Code& code);

/// Records which loops the running process is in. Call it at polls.
void sample_loops(Machine& machine);

struct ScalarLoop {
  size_t instruction_index;
  std::string reason;  ///< Completes "the loop stayed scalar because it ...".
};
/// The hot loops of `code` that are not vectorized.
std::vector<ScalarLoop> list_scalar_loops(const Code& code);

}  // namespace alate::loops
