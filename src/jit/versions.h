#pragma once

#include "jit/frame_state.h"
#include "jit/scope.h"

namespace alate::jit {

struct SelectedVersion {
  Version& version;
  bool is_new;
};

/// Returns a version of `block` that `state` can transition to.
///
/// Until `block` has `precise_count` versions, a state that knows more than each of them gets its
/// own. After that, new versions keep fewer facts, which bounds their number. For a new version,
/// this changes `state` to equal it, which may emit code.
SelectedVersion select_version(Block& block, FrameState& state, size_t precise_count);

}  // namespace alate::jit
