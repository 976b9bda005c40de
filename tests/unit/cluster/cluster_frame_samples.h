#pragma once

#include "unit/frame_samples.h"

namespace alate {

/// A sample of every frame, request and reply of src/cluster. The frames of a service that have no
/// first byte for their type have the index 0.
FrameSamples make_cluster_frame_samples();

}  // namespace alate
