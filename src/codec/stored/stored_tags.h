#pragma once

#include <cstdint>
#include <string_view>

#include "data/hash_table.h"
#include "value/error.h"
#include "value/header.h"

// The stored format of a value. Numbers are LEB128 varints, zigzag-encoded if signed, and a text is
// its byte count and its bytes.
//
//   file        = kStoredMagic, version, definition..., kRoot, reference
//   definition  = StoredDefinition, operands
//   reference   = StoredReference, operands
//
// Each definition, and each object of a kGraph, takes the next index from zero. A reference names
// an earlier definition or an object of the graph that contains it.
//
// Invariants, which tests/golden checks:
// 1. No number or name in this header changes its meaning. A new one needs a new version.
// 2. An opcode keeps its name, operands and meaning, and a built-in or library procedure (private
//    ones too) its name and behavior, unless the reader translates the old one.
// 3. `hash` keeps its results, because a table with its own hash procedure stores them.

namespace alate {

inline constexpr std::string_view kStoredMagic = "ALATEVAL";
inline constexpr uint64_t kStoredVersion = 1;
/// Zero bytes precede a raw array, so that its offset in the file is a multiple of this.
inline constexpr size_t kStoredAlignment = 8;
/// A kSymbol whose key is this, which is not UTF-8, and a little-endian SegmentInstance::id is an
/// annotation that nothing refers to: the kGraph after it is the whole of that dataset segment.
inline constexpr std::string_view kDatasetAnnotation = "\xFF-dataset";
/// Likewise, but the kGraph has only some objects of datasets. The key continues with the
/// ObjectName of each: a little-endian segment id and a unit index. A name that no longer matches
/// is harmless.
inline constexpr std::string_view kExcerptAnnotation = "\xFF-excerpt";
/// In a job's thunk, it precedes a kCode whose environments have a stamp. Its closures have one
/// even if it names no variable.
inline constexpr std::string_view kStampAnnotation = "\xFF-stamp";
/// In a job's thunk, it precedes a kGraph with environments of stamped code. The key continues with
/// the generation of each of those, and the key of its StampRef as a text, which is empty for #f.
inline constexpr std::string_view kGenerationAnnotation = "\xFF-generations";
/// In a job's thunk, it precedes a frozen kGraph with stamped code that is no result of `freeze`,
/// and so follows later definitions once it is in a shared cell.
inline constexpr std::string_view kSnapshotAnnotation = "\xFF-snapshot";
/// In a job's thunk, it precedes a kGraph with parts of a cell's content, whose stubs stay active.
inline constexpr std::string_view kContentAnnotation = "\xFF-content";
/// The first definition of a job's thunk that reaches a part of a cell's content. The key continues
/// with a wire version and an archive of the thunk (codec/wire/payload_archive.h), in which those
/// parts keep their identity. A release with that wire version reads only the archive. Any other
/// ignores it, since no cell of the writer's cluster can exist in its own.
inline constexpr std::string_view kArchiveAnnotation = "\xFF-archive";

enum class StoredDefinition : uint8_t {
  kRoot = 0,
  kSymbol = 1,          ///< Symbol::get_key as a text.
  kRecordType = 2,      ///< A text that holds the texts of the scope, the name and each field.
  kNamedProcedure = 3,  ///< The name.
  /// The counts of required arguments, registers and free variables; whether it has a rest
  /// argument, and is a `case-lambda`; counted lists of instructions (the index of the opcode's
  /// name as a symbol, and three signed operands), lines, constants, top-level names, free names
  /// and nested lambdas; its name and file.
  kCode = 4,
  kBoundValue = 5,  ///< Index in kStoredBoundTypes, flags, name, node, serial.
  /// A StoredAccess and an object count; each object's index in kStoredTypes and, but for a pair,
  /// its length; each object's contents.
  kGraph = 6,
};

enum class StoredReference : uint8_t {
  // 0 to 6 are indexes in kStoredConstants.
  kInteger = 16,
  kFloat = 17,  ///< IEEE binary64, little-endian. Any float may also be an object.
  kCharacter = 18,
  kPid = 19,  ///< Node, serial.
  kRef = 20,
  kDefined = 21,  ///< The index.
  /// The object after the last that this tag named in this graph, or else its second object.
  kNextObject = 22,
};

inline constexpr Value kStoredConstants[] = {kFalse, kTrue,    kNull,  kUnspecified,
                                             kEof,   kUnbound, kAbsent};

enum class StoredAccess : uint8_t { kDefault = 0, kFrozen = 1, kLiteral = 2 };

/// What the length of an object counts, and what its contents are.
enum class StoredContents : uint8_t {
  kPair,        ///< The car and the cdr.
  kReferences,  ///< As the comments of ObjectType list them.
  kRawBytes,    ///< Little-endian elements or 64-bit limbs.
  kNegativeLimbs,
  kCodePoints,
  /// Per entry its key, its value and, if the table has its own hash procedure, its hash. Before
  /// those come an index in kStoredEquivalences and the two procedures.
  kHashEntries,
  kEnvironment,  ///< The code, then as many top-level values and nested environments as the length.
  kCondition,    ///< Index in kStoredErrorKinds, then the other fields of ConditionRef.
  kGenerator,    ///< Seed, stream and position. The length is zero.
};

struct StoredType {
  ObjectType type;
  StoredContents contents;
};

inline constexpr StoredType kStoredTypes[] = {
    {ObjectType::kHandle, StoredContents::kPair},  // A pair has no ObjectType.
    {ObjectType::kVector, StoredContents::kReferences},
    {ObjectType::kRecord, StoredContents::kReferences},
    {ObjectType::kF64Vector, StoredContents::kRawBytes},
    {ObjectType::kString, StoredContents::kCodePoints},
    {ObjectType::kHashTable, StoredContents::kHashEntries},
    {ObjectType::kFloat, StoredContents::kRawBytes},
    {ObjectType::kBignum, StoredContents::kRawBytes},
    {ObjectType::kBignum, StoredContents::kNegativeLimbs},
    {ObjectType::kRatio, StoredContents::kReferences},
    {ObjectType::kBytevector, StoredContents::kRawBytes},
    {ObjectType::kS8Vector, StoredContents::kRawBytes},
    {ObjectType::kU16Vector, StoredContents::kRawBytes},
    {ObjectType::kS16Vector, StoredContents::kRawBytes},
    {ObjectType::kU32Vector, StoredContents::kRawBytes},
    {ObjectType::kS32Vector, StoredContents::kRawBytes},
    {ObjectType::kU64Vector, StoredContents::kRawBytes},
    {ObjectType::kS64Vector, StoredContents::kRawBytes},
    {ObjectType::kF32Vector, StoredContents::kRawBytes},
    {ObjectType::kClosure, StoredContents::kReferences},
    {ObjectType::kEnvironment, StoredContents::kEnvironment},
    {ObjectType::kFrames, StoredContents::kReferences},
    {ObjectType::kMultipleValues, StoredContents::kReferences},
    {ObjectType::kCondition, StoredContents::kCondition},
    {ObjectType::kPromise, StoredContents::kReferences},
    {ObjectType::kParameter, StoredContents::kReferences},
    {ObjectType::kRng, StoredContents::kGenerator},
};

inline constexpr ObjectType kStoredBoundTypes[] = {ObjectType::kSharedBox,
                                                   ObjectType::kSharedVariable, ObjectType::kPort,
                                                   ObjectType::kWeakTable, ObjectType::kTask};

inline constexpr KeyEquivalence kStoredEquivalences[] = {
    KeyEquivalence::kEqv, KeyEquivalence::kEqual, KeyEquivalence::kCustom};

inline constexpr ErrorKind kStoredErrorKinds[] = {
    ErrorKind::kGeneral,   ErrorKind::kFile,       ErrorKind::kRead,     ErrorKind::kNodeDown,
    ErrorKind::kNoProcess, ErrorKind::kTimeout,    ErrorKind::kReadOnly, ErrorKind::kLimit,
    ErrorKind::kDataset,   ErrorKind::kDatasetLost};

}  // namespace alate
