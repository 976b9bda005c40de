#pragma once

#include <boost/smart_ptr/intrusive_ptr.hpp>
#include <cstdint>
#include <vector>

#include "base/bytes.h"
#include "base/content_hash.h"

// The view that the protocols have of Scheme values: bytes, plus handles that keep what the bytes
// refer to alive. src/codec creates and interprets them, and src/cluster moves them.

namespace alate {

/// An object that stays alive while an intrusive_ptr refers to it. Thread-safe.
class Retainable {
 public:
  virtual void add_reference() const = 0;
  virtual void remove_reference() const = 0;

  friend void intrusive_ptr_add_ref(const Retainable* object) { object->add_reference(); }
  friend void intrusive_ptr_release(const Retainable* object) { object->remove_reference(); }

 protected:
  ~Retainable() = default;
};

/// A reference to a node-bound object: a shared cell, port or weak table, or a proxy of one.
using BoundReference = boost::intrusive_ptr<const Retainable>;

class Blob;
using BlobPtr = boost::intrusive_ptr<const Blob>;

/// What encoded bytes refer to by index.
struct Dependencies {
  std::vector<BlobPtr> blobs;
  std::vector<BoundReference> references;
  /// This node had no memory for one of the blobs, so the bytes cannot be decoded or forwarded.
  bool is_refused = false;

  bool is_empty() const { return blobs.empty() && references.empty() && !is_refused; }
};

/// An encoded value. It is independent of any destination or channel, so it may be kept, sent to
/// several nodes, forwarded by a receiver, and decoded any number of times.
struct Payload {
  Bytes bytes;
  Dependencies dependencies;
};

/// The part of a blob that its hash covers directly.
struct BlobManifest {
  static constexpr size_t kChunkSize = 64 * 1024;

  std::vector<ContentHash> dependency_hashes;
  Bytes head;  ///< All of a small blob's content.
  uint64_t body_size = 0;
  std::vector<ContentHash> chunk_hashes;  ///< One per kChunkSize bytes of the body.

  uint64_t get_size() const { return head.size() + body_size; }
  size_t get_chunk_size(size_t chunk_index) const;
  ContentHash compute_hash() const;
  void write(ByteWriter& writer) const;
  /// Throws DecodeError.
  static BlobManifest read(ByteReader& reader);
};

/// Immutable content that is named by its hash and crosses to a node once: code or a segment.
/// Thread-safe.
class Blob : public Retainable {
 public:
  virtual const ContentHash& get_hash() const = 0;
  virtual const BlobManifest& get_manifest() const = 0;
  /// `blobs` is in the order of the manifest's dependency_hashes.
  virtual Dependencies get_dependencies() const = 0;
  /// Appends one chunk of the body to `output`.
  virtual void read_chunk(size_t chunk_index, Bytes& output) const = 0;
  /// The memory that it occupies, without its dependencies. Constant.
  virtual int64_t get_memory_size() const { return get_manifest().get_size(); }
  /// While the calls with true outnumber those with false, a StorageQuota is charged for the blob
  /// and no process is. Needs the node's lock.
  virtual void set_stored(bool /*is_stored*/) const {}

 protected:
  ~Blob() = default;
};

struct ContentHashHasher {
  size_t operator()(const ContentHash& hash) const {
    size_t prefix;
    std::memcpy(&prefix, hash.data(), sizeof(prefix));
    return prefix;
  }
};

}  // namespace alate
