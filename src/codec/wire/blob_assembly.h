#pragma once

#include <memory>

#include "base/blob_store.h"

namespace alate {

/// Implements BlobStore::begin_blob for code and segments.
std::unique_ptr<BlobAssembler> make_blob_assembler(const ContentHash& hash,
                                                   const BlobManifest& manifest);

}  // namespace alate
