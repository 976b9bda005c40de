#pragma once

#include <map>

#include "base/ids.h"
#include "base/payload.h"

// An archive is a payload together with all that it depends on, in the encodings of this wire
// version. Each entry follows its dependencies. Both functions may run on any mutator thread.
//
//   archive = entry..., dependency indexes, an empty head, the payload's bytes
//   entry   = dependency indexes, head, body
//
// Each of those fields is a byte count and its bytes. An entry is a blob or a node-bound object.

namespace alate {

/// The result names each node-bound object by its id, and does not keep it alive.
Bytes write_archive(const Payload& payload);
void append_archive(Bytes& output, const Payload& payload);

enum class ArchivedBlobs : uint8_t {
  kReuse,    ///< Takes the node's blob with the same hash, if there is one, as a transfer does.
  kRebuild,  ///< Decodes every blob, as a node that has none of them would.
};

/// By the id of the node-bound object that each one replaces.
using ReferenceReplacements = std::map<GlobalId, BoundReference>;

/// A blob that reaches a replaced object gets another hash. Throws DecodeError.
Payload read_archive(ByteView archive, ArchivedBlobs mode = ArchivedBlobs::kRebuild,
                     const ReferenceReplacements& replacements = {});

}  // namespace alate
