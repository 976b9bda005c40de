#pragma once

#include <cstdint>

// The compact encoding of a graph. Numbers are LEB128 varints.
//
//   graph  = word count, object..., root value
//   object = [a new-object token, if no earlier slot has introduced it], contents
//
// Objects appear in the order of a FlatGraph, so the first reference to one needs no offset. The
// contents are a value per slot, a varint per character of a string, or raw bytes. A value is a
// Token and its operands.

namespace alate {

enum class Token : uint8_t {
  kLastConstant = 6,  ///< Tokens up to this are #f, #t, (), unspecified, eof, unbound and absent.
  kFixnum,            ///< Zigzag varint.
  kFloat,             ///< The 8 bytes of the Value.
  kCharacter,
  kNewPair,
  kNewObject,       ///< ObjectType, then 2 * length + sign.
  kBackReference,   ///< The offset of an introduced object, in units of two words.
  kRepeat,          ///< The index of an earlier value among those with the following tokens.
  kSymbol,          ///< Key.
  kPid,             ///< NodeId, serial.
  kRef,             ///< NodeId, serial.
  kRecordType,      ///< Key.
  kNamedProcedure,  ///< Name.
  kCode,            ///< Index in Dependencies::blobs.
  kSharedClosure,   ///< Index in Dependencies::blobs; see get_shared_closure.
  kBoundObject,     ///< Index in Dependencies::references.
  /// The number of a segment instance; at its first use, an index in Dependencies::blobs and a
  /// SegmentKind, possibly with kContentMarkBit; then an offset in units of two words.
  kSegmentObject,
  /// In place of the contents of a hash table's entries and of its buckets, which are the next
  /// object: an entry count, each key and value, and padding up to one byte per word of the two.
  kTableStorage,
  kBundledObject,  ///< The index of a bundle in Dependencies::blobs, and an index in its vector.
  kFirstSmallFixnum = 32,  ///< This and higher tokens are the fixnums from zero.
};

inline constexpr int64_t kSmallFixnumCount = 256 - static_cast<int>(Token::kFirstSmallFixnum);

/// The low bits of the first byte of a blob's head. The others have the SegmentInstance::Naming of
/// a compact segment or an image.
enum class BlobFormat : uint8_t {
  kCode,
  kCompactSegment,  ///< The head continues with a graph that has no root.
  kSegmentImage,    ///< The head continues with a word count; see segment_image.h.
  kSegmentCopy,     ///< The head continues with an id. The only dependency has the content.
  kSegmentBundle,   ///< See segment_bundle.h.
  kReceiptCopy,     ///< See receipt_copy.h.
};
inline constexpr int kBlobFormatBitCount = 6;

constexpr BlobFormat get_blob_format(uint8_t first_byte) {
  return static_cast<BlobFormat>(first_byte % (1 << kBlobFormatBitCount));
}

/// In the SegmentKind of a reference: the segment has a mark; see segments/content_marks.h.
inline constexpr uint8_t kContentMarkBit = 0x80;

}  // namespace alate
