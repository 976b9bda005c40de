#pragma once

#include <vector>

#include "cluster/jobs/job_checkpoint.h"

// The file of a checkpoint, in the encodings of this wire version:
//
//   file = count, the ids of the objects that a resumption replaces, the archive of the checkpoint
//
// Both functions take time linear in the size, and may run on any thread.

namespace alate {

/// Throws SchemeError, whose message is the obstacle, if the process reaches a pid of this node.
Bytes encode_checkpoint_file(const JobCheckpoint& checkpoint,
                             const std::vector<GlobalId>& replaced_objects);
/// Puts each of `replacements` where the element of `replaced_objects` with its index was. Throws
/// DecodeError.
JobCheckpoint decode_checkpoint_file(ByteView file,
                                     const std::vector<BoundReference>& replacements);

}  // namespace alate
