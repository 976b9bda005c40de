#pragma once

#include <cstdint>
#include <optional>

#include "vm/native_tier.h"

// A *trial* times the iterations that follow a batch in the scalar tier. A thread has one at a
// time. If the loop ends meanwhile, the trial includes the time until its next entry, so it can
// only understate the speed of the scalar tier.
namespace alate::loops {

inline constexpr int64_t kMinTrialLength = 32;  ///< In iterations.

/// The batch has run `iteration_count` iterations of the loop of `site` in `nanoseconds`.
void start_trial(LoopCountdown& countdown, const void* site, int64_t iteration_count,
                 double nanoseconds);

/// Call it whenever native code leaves the head of the loop of `countdown.site`. At the end of the
/// trial, returns the time of a scalar iteration divided by that of an iteration of the batch.
std::optional<double> advance_trial(LoopCountdown& countdown);

/// Lets this thread run the loop of `site` in the scalar tier, untimed, until end_pause. The first
/// few calls during the trial of another loop do nothing.
void pause_batches(LoopCountdown& countdown, const void* site);
/// Does nothing if `countdown` belongs to a trial.
void end_pause(LoopCountdown& countdown);

}  // namespace alate::loops
