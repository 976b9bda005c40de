#pragma once

#include "base/payload.h"

namespace alate {

class ModelNode;
struct ModelWorld;

/// Models the tasks of one map that only read `cell`, through the production ReplicaPolicy. Checks
/// that they use no version that a reply has refuted, and that validations keep pace with the
/// reads.
void start_replica_reader(ModelWorld& world, ModelNode& node, const BoundReference& cell);

}  // namespace alate
